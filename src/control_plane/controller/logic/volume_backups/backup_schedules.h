#pragma once

#include "control_plane/controller/logic/state/context.h"

// A schedule has at most one unfinished backup, and skips the times that pass meanwhile. `time_ms`
// is the Unix time.

namespace keel::controller {

inline constexpr std::size_t kClusterScheduleCountMax = 50'000;
inline constexpr std::size_t kTenantScheduleCountMax = 10'000;
inline constexpr std::uint32_t kKeepCountMax = 10'000;

Transaction plan_schedule_update(const Context& context, const api::BackupSchedule& schedule,
                                 std::uint64_t time_ms);
// A schedule that does not exist counts as deleted. Its backups stay.
Transaction plan_schedule_deletion(const Context& context, const std::string& name);

// Queues one backup that is due, or the deletion of one that a retention no longer keeps.
Transaction plan_schedule_step(const Context& context, std::uint64_t time_ms);
// Adds the write of the schedule, if any, whose `job` has finished.
void add_schedule_result(const ClusterState& state, const BackupJobRecord& job,
                         const api::BackupInfo& backup, std::uint64_t time_ms,
                         Transaction& transaction);

api::BackupScheduleInfo describe_schedule(const ClusterState& state,
                                          const BackupScheduleRecord& schedule,
                                          std::uint64_t time_ms);

}  // namespace keel::controller
