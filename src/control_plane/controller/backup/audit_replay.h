#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <map>
#include <span>

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// Applies to a backup's `records` the later changes that nodes cannot report, and whose loss would
// be unsafe: revocations of tokens, and the growth, rollbacks and hosts of volumes. Throws Error
// unless each of `paths` is an audit log.
void replay_audit_logs(std::span<const std::filesystem::path> paths, absl::Time backup_time,
                       std::map<std::string, Record>& records);

}  // namespace keel::controller
