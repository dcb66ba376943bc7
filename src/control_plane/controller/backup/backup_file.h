#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "common/base/ids.h"

namespace keel::controller {

// Records at one revision, or an increment: the changes up to that revision.
struct Backup {
  Revision revision{};
  std::uint64_t time_us = 0;  // Since the Unix epoch.
  // The records are encoded as in etcd, and their keys lack etcd_prefix. In an increment, an empty
  // value is a deletion.
  std::map<std::string, std::string> records;

  void apply_increment(const Backup& increment);
  // Returns false for an empty database, and for one that is being restored.
  bool has_complete_cluster() const;
  // Returns whether the database has never had a volume, while that of the backup at `path` has.
  // It has then replaced a lost one.
  bool lacks_history_of_file(const std::filesystem::path& path) const;
};

// A file has a Backup and any number of increments. Each is two lines of JSON: a header with the
// SHA-256 hash of the second, and the records in Base64. All three functions throw Error.

// Both are durable when they return, and return the number of bytes written.
std::uint64_t save_backup_file(const Backup& backup, const std::filesystem::path& path);
std::uint64_t append_backup_increment(const Backup& increment, const std::filesystem::path& path);
// Applies the increments, except an incomplete last one, which a crash can leave. Omits the
// records that `known` has with the same value.
Backup load_backup_file(const std::filesystem::path& path, const Backup& known = {});

}  // namespace keel::controller
