#pragma once

#include <absl/time/time.h>

#include "control_plane/controller/logic/restore/restored_records.h"

// The replay of audit logs that have no effect log, such as those of earlier releases. The status
// 200 does not show that a request's body took effect, nor does 503 show that it did not.

namespace keel::controller {

// The largest difference between the clocks of control machines that a replay tolerates.
inline constexpr absl::Duration kClockDifferenceMax = absl::Minutes(1);

struct LoggedRequest {
  absl::Time time;
  std::string path;
  std::string body;
  std::string tenant;
  std::optional<VolumeId> object_id;
  bool is_confirmed = false;    // Otherwise the request timed out, and may have been applied.
  bool has_effect_log = false;  // Its controller kept one.
};

// Applies the resizes, rollbacks, assignments and key rotations that follow the backup. Returns why
// the records may differ from the lost database.
std::vector<std::string> replay_requests(std::vector<LoggedRequest> requests,
                                         absl::Time backup_time,
                                         const security::ClusterKeys& cluster_keys,
                                         RestoredRecords& records);

}  // namespace keel::controller
