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
  Revision complete_revision{};  // See EffectReplayResult.
};

// Applies the later effects (logic/restore/effects.h) to a backup's `records`. Also reads the
// effect logs beside each of `paths`, and skips the lines of other databases. Throws Error unless
// each path is an audit log or an effect log.
AuditReplayResult replay_audit_logs(std::span<const std::filesystem::path> paths,
                                    absl::Time backup_time,
                                    const security::ClusterKeys& cluster_keys,
                                    RestoredRecords& records);

}  // namespace keel::controller
