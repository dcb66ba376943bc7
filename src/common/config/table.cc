#include "common/config/table.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "common/config/files.h"
#include "common/config/key_depth.h"
#include "common/config/units.h"
#include "keel/status.h"

namespace keel::config {
namespace {

[[noreturn]] void reject_node(const toml::node& node, std::string_view expectation) {
  std::ostringstream type;
  type << node.type();
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("expected {}, but the value has type {}", expectation, type.str()));
}

std::string convert_to_string(const toml::node& node) {
  if (!node.is_string()) reject_node(node, "a quoted string");
  return node.as_string()->get();
}

// Returns the text of a quantity, which may be written without quotes if it has no unit.
std::string convert_to_quantity(const toml::node& node) {
  return node.is_integer() ? fmt::to_string(node.as_integer()->get()) : convert_to_string(node);
}

template <typename Convert>
std::vector<std::string> convert_elements(const toml::node& node, Convert convert) {
  if (!node.is_array()) return {convert(node)};
  std::vector<std::string> elements;
  for (const toml::node& element : *node.as_array()) elements.push_back(convert(element));
  return elements;
}

template <typename Value, typename Bound>
void check_range(Value value, Bound minimum, Bound maximum) {
  const auto converted = static_cast<Bound>(value);
  if ((value < 0 && minimum >= 0) || !(converted >= minimum && converted <= maximum)) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is outside the range {} to {}", value, minimum, maximum));
  }
}

}  // namespace

struct Table::Document {
  std::filesystem::path path;
  toml::table root;
  // The keys that the loader asked for, whether or not they are present.
  std::map<const toml::table*, std::set<std::string, std::less<>>> known_keys;
};

struct Table::Scope {
  std::shared_ptr<Document> document;
  const toml::table* table;
  std::string key_prefix;  // Such as "shard[1].".

  const toml::node* find_node(std::string_view key) const {
    document->known_keys[table].emplace(key);
    return table->get(key);
  }

  [[noreturn]] void reject_value(std::string_view key, std::string_view reason) const {
    const toml::node* node = table->get(key);
    const auto line = (node != nullptr ? node : table)->source().begin.line;
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{}:{}: {}{}: {}", document->path.string(), std::max(line, 1U),
                            key_prefix, key, reason));
  }

  // Returns convert(node), and adds the key's location to any Error from it.
  template <typename T, typename Convert>
  T get_value(std::string_view key, std::optional<T> fallback, Convert convert) const {
    const toml::node* node = find_node(key);
    if (node == nullptr) {
      if (!fallback) reject_value(key, "this required key is missing");
      return *std::move(fallback);
    }
    try {
      return convert(*node);
    } catch (const Error& error) {
      reject_value(key, error.what());
    }
  }

  Table make_child(const toml::node& node, std::string_view name) const {
    if (!node.is_table()) reject_node(node, "a table");
    return Table{std::make_shared<Scope>(
        Scope{document, node.as_table(), fmt::format("{}{}.", key_prefix, name)})};
  }
};

Table Table::load_file(const std::filesystem::path& path) {
  return parse_text(read_text_file(path), path);
}

Table Table::parse_text(std::string_view text, const std::filesystem::path& path) {
  check_key_depth(text, path);
  try {
    auto document = std::make_shared<Document>(Document{path, toml::parse(text)});
    return Table{std::make_shared<Scope>(Scope{document, &document->root})};
  } catch (const toml::parse_error& error) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{}:{}:{}: {} (the file must be TOML in UTF-8, with text and units in "
                            "quotes, such as size = \"50GiB\")",
                            path.string(), error.source().begin.line, error.source().begin.column,
                            error.description()));
  }
}

bool Table::has_key(std::string_view key) const { return scope_->find_node(key) != nullptr; }

std::string Table::get_string(std::string_view key, std::optional<std::string> fallback) const {
  return scope_->get_value(key, std::move(fallback), convert_to_string);
}

bool Table::get_boolean(std::string_view key, std::optional<bool> fallback) const {
  return scope_->get_value(key, fallback, [](const toml::node& node) {
    if (!node.is_boolean()) reject_node(node, "true or false");
    return node.as_boolean()->get();
  });
}

std::uint64_t Table::get_integer(std::string_view key, std::uint64_t minimum, std::uint64_t maximum,
                                 std::optional<std::uint64_t> fallback) const {
  return scope_->get_value(key, fallback, [&](const toml::node& node) {
    if (!node.is_integer()) reject_node(node, "an integer");
    check_range(node.as_integer()->get(), minimum, maximum);
    return node.as_integer()->get();
  });
}

double Table::get_number(std::string_view key, double minimum, double maximum,
                         std::optional<double> fallback) const {
  return scope_->get_value(key, fallback, [&](const toml::node& node) {
    const std::optional<double> number = node.value<double>();
    if (!number) reject_node(node, "a number");
    check_range(*number, minimum, maximum);
    return *number;
  });
}

std::uint64_t Table::get_size(std::string_view key, std::optional<std::uint64_t> fallback) const {
  return scope_->get_value(
      key, fallback, [](const toml::node& node) { return parse_size(convert_to_quantity(node)); });
}

std::uint64_t Table::get_bandwidth(std::string_view key,
                                   std::optional<std::uint64_t> fallback) const {
  return scope_->get_value(key, fallback, [](const toml::node& node) {
    return parse_bandwidth(convert_to_quantity(node));
  });
}

Duration Table::get_duration(std::string_view key, std::optional<Duration> fallback) const {
  return scope_->get_value(key, fallback, [](const toml::node& node) {
    return parse_duration(convert_to_quantity(node));
  });
}

std::vector<unsigned> Table::get_cpu_list(std::string_view key,
                                          std::optional<std::vector<unsigned>> fallback) const {
  return scope_->get_value(key, std::move(fallback), [](const toml::node& node) {
    const std::vector<std::string> ranges = convert_elements(node, convert_to_quantity);
    return parse_cpu_list(fmt::format("{}", fmt::join(ranges, ",")));
  });
}

Endpoint Table::get_endpoint(std::string_view key, std::optional<Endpoint> fallback) const {
  return scope_->get_value(key, fallback, [](const toml::node& node) {
    return parse_endpoint(convert_to_string(node));
  });
}

std::filesystem::path Table::get_path(std::string_view key,
                                      std::optional<std::filesystem::path> fallback) const {
  return scope_->get_value(key, std::move(fallback), [this](const toml::node& node) {
    const std::string path = convert_to_string(node);
    if (path.empty()) throw Error(StatusCode::kInvalidArgument, "the path is empty");
    return std::filesystem::absolute(scope_->document->path).parent_path() / path;
  });
}

std::string Table::get_secret(std::string_view key) const {
  const std::string file_key = fmt::format("{}_file", key);
  if (has_key(key) == has_key(file_key)) {
    reject_value(key, fmt::format("set exactly one of {} and {}", key, file_key));
  }
  if (has_key(file_key)) return read_secret_file(get_path(file_key));
  std::string secret = get_string(key);
  if (!is_valid_secret(secret)) reject_value(key, "expected one word of printable ASCII");
  return secret;
}

std::vector<std::string> Table::get_strings(
    std::string_view key, std::optional<std::vector<std::string>> fallback) const {
  return scope_->get_value(key, std::move(fallback), [](const toml::node& node) {
    return convert_elements(node, convert_to_string);
  });
}

std::size_t Table::find_choice(std::string_view key,
                               const std::vector<std::string_view>& names) const {
  const std::string name = get_string(key);
  const auto choice = std::ranges::find(names, name);
  if (choice == names.end()) {
    reject_value(key, fmt::format("\"{}\" is not one of: {}", name, fmt::join(names, ", ")));
  }
  return choice - names.begin();
}

Table Table::get_table(std::string_view key) const {
  static const auto& kEmptyTable = *new toml::table;
  return scope_->get_value<Table>(
      key, scope_->make_child(kEmptyTable, key),
      [&](const toml::node& node) { return scope_->make_child(node, key); });
}

std::vector<Table> Table::get_tables(std::string_view key) const {
  return scope_->get_value<std::vector<Table>>(
      key, std::vector<Table>{}, [&](const toml::node& node) {
        if (!node.is_array()) reject_node(node, fmt::format("[[{}]] tables", key));
        std::vector<Table> tables;
        for (const toml::node& element : *node.as_array()) {
          tables.push_back(scope_->make_child(element, fmt::format("{}[{}]", key, tables.size())));
        }
        return tables;
      });
}

void Table::reject_value(std::string_view key, std::string_view reason) const {
  scope_->reject_value(key, reason);
}

void Table::reject_unknown_keys() const {
  const auto& known_keys = scope_->document->known_keys[scope_->table];
  for (const auto& [key, node] : *scope_->table) {
    if (!known_keys.contains(key.str())) {
      reject_value(key, fmt::format("unknown key; the keys of this table are: {}",
                                    fmt::join(known_keys, ", ")));
    }
    if (node.is_table()) get_table(key).reject_unknown_keys();
    if (node.is_array_of_tables()) {
      for (const Table& table : get_tables(key)) table.reject_unknown_keys();
    }
  }
}

}  // namespace keel::config
