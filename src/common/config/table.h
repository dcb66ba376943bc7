#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/base/endpoint.h"
#include "common/base/time.h"

namespace keel::config {

// A table of a TOML file. A getter returns `fallback` if the key is absent; without a `fallback`
// the key is required. Errors are Error with kInvalidArgument and name the file, line and key.
//
//   const Table root = Table::load_file(path);
//   config.name = root.get_string("name");
//   config.timeout = root.get_duration("timeout", config.timeout);
//   for (const Table& shard : root.get_tables("shard")) ...
//   root.reject_unknown_keys();
class Table {
 public:
  static Table load_file(const std::filesystem::path& path);
  // Parses `text` as if it had been read from `path`.
  static Table parse_text(std::string_view text, const std::filesystem::path& path);

  bool has_key(std::string_view key) const;

  std::string get_string(std::string_view key, std::optional<std::string> fallback = {}) const;
  bool get_boolean(std::string_view key, std::optional<bool> fallback = {}) const;
  // The bounds are inclusive.
  std::uint64_t get_integer(std::string_view key, std::uint64_t minimum, std::uint64_t maximum,
                            std::optional<std::uint64_t> fallback = {}) const;
  double get_number(std::string_view key, double minimum, double maximum,
                    std::optional<double> fallback = {}) const;

  // These take the text forms of config/units.h. Sizes and bandwidths may also be integers.
  std::uint64_t get_size(std::string_view key, std::optional<std::uint64_t> fallback = {}) const;
  std::uint64_t get_bandwidth(std::string_view key,
                              std::optional<std::uint64_t> fallback = {}) const;
  Duration get_duration(std::string_view key, std::optional<Duration> fallback = {}) const;
  // Takes "0-3,8", an integer or an array of either.
  std::vector<unsigned> get_cpu_list(std::string_view key,
                                     std::optional<std::vector<unsigned>> fallback = {}) const;
  Endpoint get_endpoint(std::string_view key, std::optional<Endpoint> fallback = {}) const;

  // Resolves a relative path against the directory of the file. The result is absolute.
  std::filesystem::path get_path(std::string_view key,
                                 std::optional<std::filesystem::path> fallback = {}) const;
  // Returns the value of `key`, or the contents of the file that `key`_file names.
  std::string get_secret(std::string_view key) const;

  // Takes an array of strings, or one string.
  std::vector<std::string> get_strings(std::string_view key,
                                       std::optional<std::vector<std::string>> fallback = {}) const;

  // Returns the value that `choices` pairs with the key's string.
  template <typename T>
  T get_choice(std::string_view key, std::initializer_list<std::pair<std::string_view, T>> choices,
               std::optional<T> fallback = {}) const {
    if (fallback && !has_key(key)) return *fallback;
    std::vector<std::string_view> names;
    for (const auto& choice : choices) names.push_back(choice.first);
    return choices.begin()[find_choice(key, names)].second;
  }

  // Return [key], or an empty table; and every [[key]], or none.
  Table get_table(std::string_view key) const;
  std::vector<Table> get_tables(std::string_view key) const;

  // Throws "<file>:<line>: <key>: <reason>", for the caller's own validation.
  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const;

  // Throws if this table or one below it has a key that no getter has read. Call it last.
  void reject_unknown_keys() const;

 private:
  struct Document;
  struct Scope;

  explicit Table(std::shared_ptr<const Scope> scope) : scope_(std::move(scope)) {}
  std::size_t find_choice(std::string_view key, const std::vector<std::string_view>& names) const;

  std::shared_ptr<const Scope> scope_;
};

}  // namespace keel::config
