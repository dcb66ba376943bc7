#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "common/base/bytes.h"

namespace keel::backup {

using Buffer = std::vector<std::byte>;

inline constexpr std::size_t kObjectBytesMax = std::size_t{1} << 30;

// Whole objects by key, with read-after-write consistency. Thread-safe. Calls block, and throw
// Error with kNoSpace if the store is full, and with kUnavailable otherwise or after `stop`.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual void put_object(const std::string& key, Bytes contents, const std::stop_token& stop) = 0;
  virtual std::optional<Buffer> get_object(const std::string& key, const std::stop_token& stop) = 0;
  // An object that does not exist counts as deleted.
  virtual void delete_object(const std::string& key, const std::stop_token& stop) = 0;
  virtual std::vector<std::string> list_keys(const std::string& prefix,
                                             const std::stop_token& stop) = 0;
};

}  // namespace keel::backup
