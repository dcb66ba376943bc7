#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/ids.h"

namespace keel::controller {

// The file has two lines of JSON: a header with the SHA-256 hash of the second, and the records in
// Base64.
struct Backup {
  Revision revision{};
  std::uint64_t time_us = 0;                   // Since the Unix epoch.
  std::map<std::string, std::string> records;  // As in etcd, without the prefix of their keys.
};

// Both throw Error.
void save_backup_file(const Backup& backup, const std::filesystem::path& path);
Backup load_backup_file(const std::filesystem::path& path);

}  // namespace keel::controller
