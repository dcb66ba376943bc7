#pragma once

#include <filesystem>
#include <vector>

#include "control_plane/controller/controller_daemon.h"

// Copies the control plane's records between etcd and a file, without a running controller. The
// functions show their progress on standard error, and throw Error.

namespace keel::controller {

struct BackupSummary {
  Revision revision{};
  std::uint64_t record_count = 0;
  std::uint64_t volume_count = 0;
  std::vector<std::string> warnings;  // What the operator must check after a restore.
};

// Replaces the file atomically with the records of one revision.
BackupSummary write_backup(const ControllerConfig& config, const std::filesystem::path& path);

struct RestoreOptions {
  std::vector<std::filesystem::path> audit_logs;  // See replay_audit_logs.
  bool is_forced = false;                         // Replaces a database that has volumes.
  // Otherwise logs that may lack a confirmed change are refused, unless they are "/dev/null".
  bool allows_incomplete_logs = false;
  // Stores of this cluster that neither the backup, the logs nor a node names.
  std::vector<StoreId> accepted_store_ids;
};

// Starts the restore that logic/restore.h describes. No controller may be running.
BackupSummary restore_backup(const ControllerConfig& config, const std::filesystem::path& path,
                             const RestoreOptions& options);

}  // namespace keel::controller
