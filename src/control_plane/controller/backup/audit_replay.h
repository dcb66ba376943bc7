#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <span>

#include "control_plane/controller/logic/restore/restored_records.h"

namespace keel::controller {

struct AuditReplayResult {
  // Why the records may lack a confirmed change.
  std::vector<std::string> problems;
  // The time of the last line. No log shows whether changes followed it.
  std::optional<absl::Time> end_time;
  Revision complete_revision{};                           // See EffectReplayResult.
  std::vector<std::uint64_t> request_log_end_times_us{};  // See RestoreRecord.
};

// Applies the later effects (logic/restore/effects.h) to a backup's `records`. Also reads the
// effect logs beside each of `paths`, and skips the lines of other databases. Throws Error unless
// each path is an audit log or an effect log.
AuditReplayResult replay_audit_logs(std::span<const std::filesystem::path> paths,
                                    absl::Time backup_time,
                                    const security::ClusterKeys& cluster_keys,
                                    RestoredRecords& records);

// Reads `audit_log`, which may be missing, and the effect logs beside it. Returns nothing if they
// have no line from the database with `database_id` before its restore. Throws like the above.
std::optional<LogEnd> read_log_end(const std::filesystem::path& audit_log,
                                   const std::string& database_id);

}  // namespace keel::controller
