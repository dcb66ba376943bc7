#include "control_plane/controller/logic/volume_backups/backup_jobs.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/volume_backups/backup_catalog.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using api::BackupJobKind;
using api::BackupJobState;
using DaemonEntry = BackupTable::DaemonEntry;

constexpr std::uint64_t kRetryDelayMs = 5'000;

std::string get_daemon_key(const std::string& name) {
  return std::string{kBackupDaemonKeyPrefix} + name;
}

// The oldest comes first.
std::vector<const BackupJobRecord*> list_jobs_in_state(const BackupTable& table,
                                                       BackupJobState state) {
  std::vector<const BackupJobRecord*> jobs;
  for (const auto& [time_ms, job_id] : table.active_jobs)
    if (const BackupJobRecord* job = table.find_job(job_id); job->info.state == state)
      jobs.push_back(job);
  return jobs;
}

std::vector<const BackupJobRecord*> list_instance_jobs(const ClusterState& state,
                                                       const std::string& instance_id) {
  auto jobs = list_jobs_in_state(state.get_backup_table(), BackupJobState::kRunning);
  std::erase_if(jobs, [&](const BackupJobRecord* job) { return job->instance_id != instance_id; });
  return jobs;
}

const api::BackupProgress* find_progress(const api::BackupHeartbeat& heartbeat,
                                         const BackupJobRecord& job) {
  for (const api::BackupProgress& progress : heartbeat.jobs) {
    if (progress.job_id == job.info.job_id && progress.attempt_number == job.info.attempt_number)
      return &progress;
  }
  return nullptr;
}

void record_progress(const api::BackupProgress& progress, BackupJobRecord& job) {
  job.info.done_bytes = progress.done_bytes;
  job.info.total_bytes = progress.total_bytes;
}

bool has_live_daemon(const Context& context, const BackupJobRecord& job) {
  const auto& daemons = context.state.get_backup_table().daemons;
  const auto entry = daemons.find(job.info.daemon_name.value_or(""));
  return entry != daemons.end() && is_up(context, entry->second) &&
         entry->second.record.instance_id == job.instance_id;
}

// Returns the least loaded daemon that can take a job, preferably one that reaches the bucket.
const BackupDaemonRecord* choose_daemon(const Context& context,
                                        const std::vector<const BackupJobRecord*>& running_jobs) {
  const BackupDaemonRecord* chosen = nullptr;
  std::tuple<bool, bool, double> lowest_rank;
  for (const auto& [name, entry] : context.state.get_backup_table().daemons) {
    if (!is_up(context, entry)) continue;
    const api::BackupDaemonInfo& daemon = entry.record.info;
    const auto job_count =
        std::ranges::count(running_jobs, entry.record.instance_id, &BackupJobRecord::instance_id);
    const std::tuple rank{daemon.bucket_state == api::BucketState::kUnreachable,
                          job_count >= daemon.job_count_max,
                          1.0 * job_count / daemon.job_count_max};
    if (chosen != nullptr && rank >= lowest_rank) continue;
    chosen = &entry.record;
    lowest_rank = rank;
  }
  return std::get<1>(lowest_rank) ? nullptr : chosen;
}

// Restores go first, and then the tenant with the fewest running jobs. The creations of a volume
// run in order, so that each has the previous one as its base.
const BackupJobRecord* choose_job(const BackupTable& table,
                                  const std::vector<const BackupJobRecord*>& running_jobs,
                                  std::uint64_t time_ms) {
  std::set<VolumeId> busy_volume_ids;
  const auto occupy_volumes = [&](const BackupJobRecord& job) {
    bool were_free = true;
    if (job.info.kind != BackupJobKind::kCreate) return were_free;
    for (const VolumeId volume_id : job.volume_ids)
      were_free &= busy_volume_ids.insert(volume_id).second;
    return were_free;
  };
  std::map<std::string_view, std::size_t> running_counts;
  for (const BackupJobRecord* job : running_jobs) {
    occupy_volumes(*job);
    ++running_counts[job->info.tenant];
  }
  const auto get_rank = [&](const BackupJobRecord* job) {
    return std::pair{job->info.kind != BackupJobKind::kRestore, running_counts[job->info.tenant]};
  };
  const BackupJobRecord* chosen = nullptr;
  for (const BackupJobRecord* job : list_jobs_in_state(table, BackupJobState::kQueued)) {
    if (!occupy_volumes(*job) || job->retry_time_ms > time_ms) continue;
    if (chosen == nullptr || get_rank(job) < get_rank(chosen)) chosen = job;
  }
  return chosen;
}

bool is_job_snapshot(const ClusterState& state, const BackupJobRecord& job,
                     const VolumeRecord& volume) {
  const BackupRecord* backup = state.get_backup_table().find_backup(job.info.backup_id);
  if (!volume.is_reader || backup == nullptr) return false;
  return std::ranges::any_of(backup->info.members, [&](const api::BackupMember& member) {
    return member.snapshot_volume_id == volume.origin->volume_id &&
           member.snapshot_id == volume.origin->snapshot_id &&
           member.lineage_id == state.find_volume(volume.origin->volume_id)->get_lineage_id();
  });
}

// Returns an error if `job` is a restore that has lost a volume. An attempt does not notice the
// deletion of one that it has finished.
std::optional<std::string> find_deleted_target(const ClusterState& state,
                                               const BackupJobRecord& job) {
  if (job.info.kind != BackupJobKind::kRestore) return std::nullopt;
  for (std::size_t index = 0; index < job.volume_ids.size(); ++index) {
    if (state.find_volume(job.volume_ids[index]) == nullptr)
      return fmt::format("volume \"{}\" has been deleted", job.info.volume_names[index]);
  }
  return std::nullopt;
}

// Returns whether a restore of the control plane has dropped the job that was filling `volume`.
bool has_lost_job(const ClusterState& state, const VolumeRecord& volume) {
  return volume.backup_access &&
         state.get_backup_table().find_job(volume.backup_access->job_id) == nullptr;
}

void check_no_lost_job(const ClusterState& state, const VolumeRecord& volume) {
  if (!has_lost_job(state, volume)) return;
  throw Error(StatusCode::kConflict,
              fmt::format("volume \"{}\" may be incomplete, because a restore of the control plane "
                          "has ended backup job {}; delete it and repeat `keel backup restore`, or "
                          "attach it with --force if that job had succeeded",
                          volume.name, volume.backup_access->job_id));
}

}  // namespace

Write make_write(const ClusterState& state, BackupJobRecord job) {
  const std::string key = std::string{kBackupJobKeyPrefix} + job.info.job_id;
  return state.make_write(key, std::move(job));
}

Write make_job_removal(const ClusterState& state, const BackupJobRecord& job) {
  return state.make_write(std::string{kBackupJobKeyPrefix} + job.info.job_id, std::monostate{});
}

const BackupJobRecord& get_job(const Context& context, const std::string& job_id) {
  api::validate_backup_id("job_id", job_id);
  const BackupJobRecord* job = context.state.get_backup_table().find_job(job_id);
  if (job != nullptr && job->info.tenant == context.tenant) return *job;
  throw Error(StatusCode::kNotFound,
              fmt::format("job {} does not exist; see `keel backup jobs`", job_id));
}

const BackupJobRecord* find_active_job(const ClusterState& state, const std::string& backup_id) {
  const BackupTable& table = state.get_backup_table();
  for (const auto& [time_ms, job_id] : table.active_jobs)
    if (const BackupJobRecord* job = table.find_job(job_id); job->info.backup_id == backup_id)
      return job;
  return nullptr;
}

api::BackupJobInfo describe_job(const BackupJobRecord& job) {
  api::BackupJobInfo info = job.info;
  if (job.needs_cleanup) info.state = BackupJobState::kRunning;
  return info;
}

void finish_job(BackupJobRecord& job, std::optional<std::string> error, std::uint64_t time_ms) {
  job.info.state = error ? BackupJobState::kFailed : BackupJobState::kSucceeded;
  job.info.error = std::move(error);
  job.needs_cleanup = true;
  job.end_time_ms = time_ms;
}

bool is_up(const Context& context, const DaemonEntry& daemon) {
  return daemon.record.info.is_up &&
         context.get_observed_time(daemon.heartbeat_time) < context.policy.node_timeout;
}

Transaction plan_daemon_removal(const Context& context, const std::string& name) {
  api::validate_name("name", name);
  const auto& daemons = context.state.get_backup_table().daemons;
  if (!daemons.contains(name)) return {};
  if (is_up(context, daemons.at(name))) {
    throw Error(StatusCode::kConflict,
                fmt::format("backup daemon \"{}\" is running; stop it first", name));
  }
  return {context.state.make_write(get_daemon_key(name), std::monostate{})};
}

Transaction plan_backup_heartbeat(const Context& context, const api::BackupHeartbeat& heartbeat) {
  const std::string& name = heartbeat.daemon.name;
  api::validate_new_name("name", name);
  api::validate_name("instance_id", heartbeat.instance_id);
  validate_range("job_count_max", heartbeat.daemon.job_count_max, 1, api::kDaemonJobCountMax);
  validate_range("bytes_per_second_max", heartbeat.daemon.bytes_per_second_max, kBlockBytes,
                 qos::kLimitBytesPerSecondMax);
  const ClusterState& state = context.state;
  const auto& daemons = state.get_backup_table().daemons;
  if (const auto entry = daemons.find(name); entry == daemons.end()) {
    validate_range("the number of backup daemons", daemons.size() + 1, 1, kBackupDaemonCountMax);
  } else if (entry->second.record.instance_id == heartbeat.instance_id) {
    if (entry->second.record.heartbeat_number >= heartbeat.heartbeat_number) return {};
  } else if (is_up(context, entry->second)) {
    // Two processes with one name would take each other's jobs with every heartbeat.
    throw Error(
        StatusCode::kConflict,
        fmt::format("another backup daemon has the name \"{}\", or has just crashed", name));
  }
  BackupDaemonRecord daemon{heartbeat.daemon, heartbeat.instance_id, heartbeat.heartbeat_number};
  daemon.info.is_up = !heartbeat.is_stopping;
  Transaction transaction{state.make_write(get_daemon_key(name), std::move(daemon))};
  for (const BackupJobRecord* current : list_instance_jobs(state, heartbeat.instance_id)) {
    const api::BackupProgress* progress = find_progress(heartbeat, *current);
    if (progress == nullptr || (progress->done_bytes == current->info.done_bytes &&
                                progress->total_bytes == current->info.total_bytes))
      continue;
    BackupJobRecord job = *current;
    record_progress(*progress, job);
    transaction.push_back(make_write(state, std::move(job)));
  }
  return transaction;
}

bool has_new_assignments(const ClusterState& state, const api::BackupHeartbeat& heartbeat) {
  const auto jobs = list_instance_jobs(state, heartbeat.instance_id);
  return jobs.size() != heartbeat.jobs.size() ||
         std::ranges::any_of(jobs, [&](const BackupJobRecord* job) {
           return find_progress(heartbeat, *job) == nullptr;
         });
}

std::vector<api::BackupAssignment> list_assignments(const ClusterState& state,
                                                    const api::BackupHeartbeat& heartbeat) {
  std::vector<api::BackupAssignment> assignments;
  for (const BackupJobRecord* job : list_instance_jobs(state, heartbeat.instance_id)) {
    api::BackupAssignment& assignment = assignments.emplace_back(api::BackupAssignment{job->info});
    const BackupRecord* backup = state.get_backup_table().find_backup(job->info.backup_id);
    if (find_progress(heartbeat, *job) != nullptr || backup == nullptr) continue;
    assignment.backup = backup->info;
    if (job->info.kind == BackupJobKind::kCreate && !job->is_full)
      assignment.bases = list_bases(state, backup->info);
    for (std::size_t index = 0; index < job->volume_ids.size(); ++index) {
      if (const VolumeRecord* volume = state.find_volume(job->volume_ids[index]))
        assignment.job.volume_names[index] = state.get_current_volume(*volume).name;
    }
  }
  return assignments;
}

Transaction plan_backup_report(const Context& context, const api::BackupReport& report,
                               std::uint64_t time_ms) {
  const ClusterState& state = context.state;
  const BackupJobRecord* current = state.get_backup_table().find_job(report.progress.job_id);
  if (current == nullptr || current->info.attempt_number != report.progress.attempt_number ||
      (current->info.state != BackupJobState::kRunning && current->info.state != report.state)) {
    throw Error(StatusCode::kConflict,
                fmt::format("attempt {} of the job has ended", report.progress.attempt_number));
  }
  if (current->info.state != BackupJobState::kRunning) return {};
  BackupJobRecord job = *current;
  Transaction transaction;
  if (job.info.kind == BackupJobKind::kCreate) {
    BackupRecord backup = get_backup(context.with_tenant(job.info.tenant), job.info.backup_id);
    const api::BackupInfo previous = backup.info;
    if (report.backup) {
      api::validate_backup(*report.backup);
      backup.info.members = report.backup->members;
      backup.info.creation_time_ms = report.backup->creation_time_ms;
    }
    if (report.state == BackupJobState::kSucceeded) backup.info.state = api::BackupState::kComplete;
    if (backup.info != previous) transaction.push_back(make_write(state, std::move(backup)));
  }
  if (report.state == BackupJobState::kRunning && transaction.empty()) return {};
  record_progress(report.progress, job);
  if (report.state == BackupJobState::kQueued) {
    job.info.state = BackupJobState::kQueued;
    job.info.error = report.error;
    job.retry_time_ms = time_ms + kRetryDelayMs;
  } else if (report.state == BackupJobState::kFailed) {
    finish_job(job, report.error.value_or(""), time_ms);
  } else if (report.state == BackupJobState::kSucceeded) {
    finish_job(job, find_deleted_target(state, job), time_ms);
  }
  transaction.push_back(make_write(state, std::move(job)));
  return transaction;
}

Transaction plan_job_dispatch(const Context& context, std::uint64_t time_ms) {
  const BackupTable& table = context.state.get_backup_table();
  const auto running_jobs = list_jobs_in_state(table, BackupJobState::kRunning);
  for (const BackupJobRecord* current : running_jobs) {
    if (has_live_daemon(context, *current)) continue;
    BackupJobRecord job = *current;
    job.info.state = BackupJobState::kQueued;
    return {make_write(context.state, std::move(job))};
  }
  const BackupDaemonRecord* daemon = choose_daemon(context, running_jobs);
  const BackupJobRecord* queued =
      daemon == nullptr ? nullptr : choose_job(table, running_jobs, time_ms);
  if (queued == nullptr) return {};
  BackupJobRecord job = *queued;
  job.info.state = BackupJobState::kRunning;
  job.info.daemon_name = daemon->info.name;
  job.info.error.reset();
  ++job.info.attempt_number;
  job.instance_id = daemon->instance_id;
  return {make_write(context.state, std::move(job))};
}

api::AttachRequest admit_backup_attach(const Context& context, api::AttachRequest request,
                                       VolumeRecord& volume) {
  const BackupTable& table = context.state.get_backup_table();
  const std::string job_id = api::parse_backup_holder(request.holder);
  if (job_id.empty() || context.host_name) {
    if (request.is_forced && has_lost_job(context.state, volume)) volume.backup_access.reset();
    if (!volume.backup_access) return request;
    check_no_lost_job(context.state, volume);
    throw Error(StatusCode::kConflict,
                fmt::format("cannot attach \"{}\": backup job {} uses it; see `keel backup jobs`",
                            volume.name, volume.backup_access->job_id));
  }
  const BackupJobRecord* job = table.find_job(job_id);
  if (job == nullptr || job->info.state != BackupJobState::kRunning ||
      api::format_backup_holder(job->info) != request.holder || !has_live_daemon(context, *job))
    throw Error(StatusCode::kConflict, "the attempt of the backup job has ended");
  request.is_forced = volume.backup_access && volume.backup_access->job_id == job_id;
  if (!request.is_forced && !is_job_snapshot(context.state, *job, volume)) {
    throw Error(StatusCode::kNotFound,
                fmt::format("\"{}\" has been replaced since the job started", volume.name));
  }
  volume.backup_access = {
      job_id, table.daemons.at(job->info.daemon_name.value()).record.info.bytes_per_second_max};
  return request;
}

void check_not_being_backed_up(const ClusterState& state, const VolumeRecord& volume) {
  for (const BackupJobRecord* job :
       list_tenant_values(state.get_backup_table().jobs, volume.tenant)) {
    if (job->info.kind != BackupJobKind::kCreate || job->info.is_finished() ||
        std::ranges::count(job->volume_ids, volume.volume_id) == 0)
      continue;
    throw Error(
        StatusCode::kConflict,
        fmt::format(
            "backup {} of volume \"{}\" is unfinished; wait for it, or run `keel backup cancel`",
            job->info.job_id, volume.name));
  }
}

void check_not_being_restored(const ClusterState& state, const VolumeRecord& volume) {
  if (!volume.backup_access) return;
  check_no_lost_job(state, volume);
  throw Error(StatusCode::kConflict,
              fmt::format("backup job {} is restoring volume \"{}\"; see `keel backup jobs`",
                          volume.backup_access->job_id, volume.name));
}

}  // namespace keel::controller
