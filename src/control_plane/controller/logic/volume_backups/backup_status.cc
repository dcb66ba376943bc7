#include "control_plane/controller/logic/volume_backups/backup_status.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volume_backups/backup_schedules.h"

namespace keel::controller {
namespace {

constexpr std::uint64_t kNamedScheduleCountMax = 10;

void add_daemons(const Context& context, api::BackupStatus& status) {
  for (const auto& [name, entry] : context.state.get_backup_table().daemons) {
    api::BackupDaemonInfo& daemon = status.daemons.emplace_back(entry.record.info);
    daemon.is_up = is_up(context, entry);
    if (!daemon.is_up) {
      status.problems.push_back(fmt::format("backup daemon \"{}\" is down", name));
    } else if (daemon.bucket_state != api::BucketState::kHealthy) {
      status.problems.push_back(fmt::format("the bucket is {} for backup daemon \"{}\": {}",
                                            to_string(daemon.bucket_state), name,
                                            daemon.bucket_error));
    }
  }
}

void add_schedules(const ClusterState& state, std::uint64_t time_ms, api::BackupStatus& status) {
  for (const auto& [name, record] : state.get_backup_table().schedules) {
    ++status.schedule_count;
    const api::BackupScheduleInfo info = describe_schedule(state, record, time_ms);
    if (!info.is_missed || ++status.missed_schedule_count > kNamedScheduleCountMax) continue;
    status.problems.push_back(fmt::format("backup schedule {} is missed: {}",
                                          api::format_volume_name(info.tenant, info.schedule.name),
                                          info.error.value_or("its backup is not complete yet")));
  }
}

}  // namespace

api::BackupStatus get_backup_status(const Context& context, std::uint64_t time_ms) {
  const BackupTable& table = context.state.get_backup_table();
  api::BackupStatus status{.backup_count = table.backups.size(),
                           .missing_backup_count = table.missing_backup_count};
  add_daemons(context, status);
  if (table.missing_backup_count > 0) {
    status.problems.push_back(
        fmt::format("{} backups are missing from the bucket", table.missing_backup_count));
  }
  add_schedules(context.state, time_ms, status);
  for (const auto& [creation_time_ms, job_id] : table.active_jobs) {
    const bool is_queued = table.find_job(job_id)->info.state == api::BackupJobState::kQueued;
    ++(is_queued ? status.queued_job_count : status.running_job_count);
  }
  return status;
}

}  // namespace keel::controller
