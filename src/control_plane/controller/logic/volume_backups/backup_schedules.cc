#include "control_plane/controller/logic/volume_backups/backup_schedules.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volume_backups/backup_requests.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

constexpr std::uint64_t kDurationSecondsMax = std::uint64_t{100} * 365 * 24 * 3600;
constexpr std::uint64_t kRetryDelayMaxMs = 300'000;
// A backup may wait for its interval, within these bounds, before its schedule counts as missed.
constexpr std::uint64_t kStartDelayMinMs = 10'000;
constexpr std::uint64_t kStartDelayMaxMs = 3'600'000;

std::string get_schedule_key(std::string_view tenant, std::string_view name) {
  return std::string{kBackupScheduleKeyPrefix} + qualify_name(tenant, name);
}

Write make_write(const ClusterState& state, BackupScheduleRecord record) {
  const std::string key = get_schedule_key(record.info.tenant, record.info.schedule.name);
  return state.make_write(key, std::move(record));
}

// Returns the schedule's first time at or after `time_ms`.
std::uint64_t get_due_time_ms(const api::BackupSchedule& schedule, std::uint64_t time_ms) {
  const std::uint64_t start_time_ms = schedule.start_time_ms.value_or(time_ms);
  if (time_ms <= start_time_ms) return start_time_ms;
  const std::uint64_t interval_ms = schedule.interval_seconds * 1000;
  return start_time_ms + divide_rounding_up(time_ms - start_time_ms, interval_ms) * interval_ms;
}

void record_failure(BackupScheduleRecord& record, std::string error, std::uint64_t time_ms) {
  record.info.error = std::move(error);
  record.retry_time_ms =
      time_ms + std::min(record.info.schedule.interval_seconds * 1000, kRetryDelayMaxMs);
}

Transaction plan_due_backup(const Context& context, BackupScheduleRecord record,
                            std::uint64_t time_ms) {
  const api::BackupSchedule& schedule = record.info.schedule;
  const std::string request_id = fmt::format("{:016x}", context.generate_random());
  Transaction transaction;
  try {
    transaction = plan_backup_creation(
        context, {.volume_names = schedule.volume_names, .request_id = request_id}, time_ms,
        schedule.name);
    record.job_id = get_job_id(context, request_id);
  } catch (const Error& error) {
    record_failure(record, error.what(), time_ms);
  }
  transaction.push_back(make_write(context.state, std::move(record)));
  return transaction;
}

// A schedule's name may be used again for other volumes, or in another cluster. Its retention
// therefore covers only the backups of the volumes that its newest backup has.
std::vector<const BackupRecord*> list_retained_backups(const ClusterState& state,
                                                       const api::BackupScheduleInfo& info) {
  auto backups = list_tenant_values(state.get_backup_table().backups, info.tenant);
  std::erase_if(backups, [&](const BackupRecord* backup) {
    return backup->info.schedule_name != info.schedule.name ||
           backup->info.state != api::BackupState::kComplete;
  });
  const auto get_time = [](const BackupRecord* backup) { return backup->info.creation_time_ms; };
  std::ranges::sort(backups, std::greater{}, get_time);
  const auto last = std::ranges::find(backups, info.last_backup_time_ms, get_time);
  if (last == backups.end()) return {};
  const std::vector<api::BackupMember>& members = (*last)->info.members;
  std::erase_if(backups, [&](const BackupRecord* backup) {
    return !std::ranges::all_of(backup->info.members, [&](const api::BackupMember& member) {
      return std::ranges::count(members, member.lineage_id, &api::BackupMember::lineage_id) > 0;
    });
  });
  return backups;
}

Transaction plan_pruning(const Context& context, BackupScheduleRecord record,
                         std::uint64_t time_ms) {
  const api::BackupSchedule& schedule = record.info.schedule;
  for (auto backups = list_retained_backups(context.state, record.info);
       backups.size() > schedule.keep_count; backups.pop_back()) {
    const api::BackupInfo& oldest = backups.back()->info;
    if (schedule.keep_seconds && oldest.creation_time_ms + *schedule.keep_seconds * 1000 > time_ms)
      break;
    // A backup that is being restored stays until the next pruning.
    if (find_active_job(context.state, oldest.backup_id) != nullptr) continue;
    return make_backup_deletion(context.state, *backups.back(),
                                get_job_id(context, "expired " + oldest.backup_id), time_ms);
  }
  record.needs_pruning = false;
  return {make_write(context.state, std::move(record))};
}

}  // namespace

Transaction plan_schedule_update(const Context& context, const api::BackupSchedule& schedule,
                                 std::uint64_t time_ms) {
  api::validate_new_name("schedule name", schedule.name);
  check_backup_volumes(context, schedule.volume_names);
  validate_range("interval_seconds", schedule.interval_seconds, 1, kDurationSecondsMax);
  validate_range("keep_count", schedule.keep_count, 1, kKeepCountMax);
  validate_range("keep_seconds", schedule.keep_seconds.value_or(0), 0, kDurationSecondsMax);
  validate_range("start_time_ms", schedule.start_time_ms.value_or(0), 0,
                 time_ms + kDurationSecondsMax * 1000);
  const auto& schedules = context.state.get_backup_table().schedules;
  BackupScheduleRecord record{{.tenant = std::string{context.tenant}}};
  if (const auto entry = schedules.find(qualify_name(context.tenant, schedule.name));
      entry != schedules.end()) {
    record = entry->second;
  } else if (schedules.size() >= kClusterScheduleCountMax ||
             list_tenant_values(schedules, context.tenant).size() >= kTenantScheduleCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("a tenant has at most {} backup schedules, and the cluster {}",
                            kTenantScheduleCountMax, kClusterScheduleCountMax));
  }
  const api::BackupSchedule previous = std::exchange(record.info.schedule, schedule);
  std::optional<std::uint64_t>& start_time_ms = record.info.schedule.start_time_ms;
  if (!start_time_ms) start_time_ms = previous.start_time_ms.value_or(time_ms);
  if (record.info.schedule == previous) return {};
  if (start_time_ms != previous.start_time_ms ||
      schedule.interval_seconds != previous.interval_seconds)
    record.info.due_time_ms = get_due_time_ms(record.info.schedule, time_ms);
  record.retry_time_ms = 0;
  return {make_write(context.state, std::move(record))};
}

Transaction plan_schedule_deletion(const Context& context, const std::string& name) {
  api::validate_name("schedule name", name);
  const std::string key = get_schedule_key(context.tenant, name);
  if (context.state.get_key_revision(key) == Revision{}) return {};
  return {context.state.make_write(key, std::monostate{})};
}

Transaction plan_schedule_step(const Context& context, std::uint64_t time_ms) {
  const BackupTable& table = context.state.get_backup_table();
  const BackupScheduleRecord* most_overdue = nullptr;
  const auto get_start_time_ms = [](const BackupScheduleRecord& record) {
    return std::max(record.info.due_time_ms, record.retry_time_ms);
  };
  for (const auto& [name, record] : table.schedules) {
    if (record.needs_pruning)
      return plan_pruning(context.with_tenant(record.info.tenant), record, time_ms);
    if (get_start_time_ms(record) > time_ms || table.find_job(record.job_id) != nullptr) continue;
    if (most_overdue == nullptr || get_start_time_ms(record) < get_start_time_ms(*most_overdue))
      most_overdue = &record;
  }
  if (most_overdue == nullptr) return {};
  return plan_due_backup(context.with_tenant(most_overdue->info.tenant), *most_overdue, time_ms);
}

void add_schedule_result(const ClusterState& state, const BackupJobRecord& job,
                         const api::BackupInfo& backup, std::uint64_t time_ms,
                         Transaction& transaction) {
  const auto& schedules = state.get_backup_table().schedules;
  const auto entry = schedules.find(qualify_name(backup.tenant, backup.schedule_name.value_or("")));
  if (entry == schedules.end() || entry->second.job_id != job.info.job_id) return;
  BackupScheduleRecord record = entry->second;
  record.job_id.clear();
  if (job.info.error) {
    record_failure(record, *job.info.error, time_ms);
  } else {
    record.info.error.reset();
    record.info.last_backup_time_ms = backup.creation_time_ms;
    // Another controller's clock may have dated the snapshot.
    record.info.due_time_ms = get_due_time_ms(
        record.info.schedule, std::max(backup.creation_time_ms, job.info.creation_time_ms) + 1);
    record.needs_pruning = true;
  }
  transaction.push_back(make_write(state, std::move(record)));
}

api::BackupScheduleInfo describe_schedule(const ClusterState& state,
                                          const BackupScheduleRecord& schedule,
                                          std::uint64_t time_ms) {
  api::BackupScheduleInfo info = schedule.info;
  const BackupJobRecord* job = state.get_backup_table().find_job(schedule.job_id);
  if (job != nullptr && job->info.error) info.error = job->info.error;
  std::uint64_t delay_max_ms = std::max(info.schedule.interval_seconds * 1000, kStartDelayMinMs);
  if (job == nullptr || job->info.state == api::BackupJobState::kQueued)
    delay_max_ms = std::min(delay_max_ms, kStartDelayMaxMs);
  info.is_missed = schedule.info.error || time_ms > info.due_time_ms + delay_max_ms;
  return info;
}

}  // namespace keel::controller
