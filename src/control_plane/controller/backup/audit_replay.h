#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <map>

#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// Applies to a backup's `records` the later changes that nodes cannot report, and whose loss would
// be unsafe: revocations of tokens, and growth of volumes. Throws Error unless `path` is an audit
// log.
void replay_audit_log(const std::filesystem::path& path, absl::Time backup_time,
                      std::map<std::string, Record>& records);

}  // namespace keel::controller
