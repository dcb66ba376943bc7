#include "control_plane/controller/logic/volume_backups/backup_cleanup.h"

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/volume_backups/backup_catalog.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volume_backups/backup_requests.h"
#include "control_plane/controller/logic/volume_backups/backup_schedules.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volumes.h"

namespace keel::controller {
namespace {

using api::BackupJobKind;

// A tenant keeps this many finished jobs, and those for which a client may still be waiting.
constexpr std::size_t kFinishedJobCountMax = 100;
constexpr std::uint64_t kResultLifetimeMs = 60'000;

bool has_succeeded(const BackupJobRecord& job) {
  return job.info.state == api::BackupJobState::kSucceeded;
}

bool belongs_to_job(const VolumeRecord* volume, const BackupJobRecord& job) {
  return volume != nullptr && volume->backup_access &&
         volume->backup_access->job_id == job.info.job_id;
}

Transaction plan_restore_cleanup(const Context& context, const BackupJobRecord& job) {
  Transaction transaction;
  for (const VolumeId volume_id : job.volume_ids) {
    const VolumeRecord* current = context.state.find_volume(volume_id);
    if (!belongs_to_job(current, job)) continue;
    const std::string holder{current->lease.get_attachment_holder()};
    if (!has_succeeded(job) && holder.empty()) return plan_delete(context, volume_id);
    VolumeRecord volume = *current;
    if (!holder.empty()) release_volume(volume, holder);
    if (has_succeeded(job)) volume.backup_access.reset();
    transaction.push_back(context.state.make_write(std::move(volume)));
  }
  return transaction;
}

Transaction plan_reader_deletion(const ClusterState& state, const BackupJobRecord& job,
                                 const api::BackupInfo& backup) {
  for (const api::BackupMember& member : backup.members) {
    for (const VolumeId clone_id : state.get_clone_ids(member.snapshot_volume_id))
      if (const VolumeRecord* clone = state.find_volume(clone_id); belongs_to_job(clone, job))
        return state.make_deletion(*clone);
  }
  return {};
}

// A complete backup replaces the snapshots of earlier ones as the next base. Any other backup needs
// its own snapshots no more.
Transaction plan_obsolete_snapshot_deletion(const Context& context, const api::BackupInfo& backup) {
  if (backup.snapshot_name != api::format_backup_snapshot_name(backup.backup_id)) return {};
  const bool is_complete = backup.state == api::BackupState::kComplete;
  for (const api::BackupMember& member : backup.members) {
    const VolumeRecord* volume = context.find_volume(member.snapshot_volume_id);
    if (volume == nullptr && !is_complete) volume = context.find_volume(member.volume_name);
    if (volume == nullptr) continue;
    for (const SnapshotRecord* snapshot :
         list_snapshot_records(context.state, context.state.get_current_volume(*volume))) {
      const bool is_obsolete =
          is_taken_by_backup(*snapshot) && (is_complete ? snapshot->snapshot_id < member.snapshot_id
                                                        : snapshot->name == backup.snapshot_name);
      // An attached snapshot stays until the next backup.
      if (is_obsolete && !describe_snapshot(context.state, *snapshot).holder)
        return plan_snapshot_deletion(context, snapshot->volume_id, snapshot->snapshot_id);
    }
  }
  return {};
}

void add_old_job_removals(const ClusterState& state, const std::string& tenant,
                          std::uint64_t time_ms, Transaction& transaction) {
  auto jobs = list_tenant_values(state.get_backup_table().jobs, tenant);
  std::erase_if(jobs, [](const BackupJobRecord* job) { return !describe_job(*job).is_finished(); });
  std::ranges::sort(jobs, std::greater{}, &BackupJobRecord::end_time_ms);
  for (; jobs.size() >= kFinishedJobCountMax && transaction.size() < kTransactionVolumeCountMax &&
         jobs.back()->end_time_ms + kResultLifetimeMs < time_ms;
       jobs.pop_back()) {
    transaction.push_back(make_job_removal(state, *jobs.back()));
  }
}

Transaction plan_cleanup(const Context& context, BackupJobRecord job, std::uint64_t time_ms) {
  const ClusterState& state = context.state;
  const BackupJobKind kind = job.info.kind;
  const BackupRecord* backup = state.get_backup_table().find_backup(job.info.backup_id);
  const bool changes_backup =
      backup != nullptr && (kind == BackupJobKind::kCreate || kind == BackupJobKind::kDelete);
  Transaction transaction;
  if (kind == BackupJobKind::kRestore) transaction = plan_restore_cleanup(context, job);
  // The next backup must not share a pack that may be damaged.
  if (backup != nullptr && !changes_backup && !has_succeeded(job) &&
      job.info.error != kCancellationError) {
    for (const api::BackupMember& member : backup->info.members)
      if (transaction.empty())
        transaction = plan_base_invalidation(state, job.info.tenant, member.lineage_id);
  }
  if (changes_backup) transaction = plan_reader_deletion(state, job, backup->info);
  if (changes_backup && transaction.empty())
    transaction = plan_obsolete_snapshot_deletion(context, backup->info);
  if (!transaction.empty()) return transaction;

  if (changes_backup && kind == BackupJobKind::kCreate) {
    if (!has_succeeded(job)) {
      transaction = make_backup_deletion(state, *backup,
                                         get_job_id(context, "failed " + job.info.job_id), time_ms);
    }
    add_schedule_result(state, job, backup->info, time_ms, transaction);
  } else if (changes_backup && has_succeeded(job)) {
    transaction.push_back(make_backup_removal(state, job.info.backup_id));
  }
  add_old_job_removals(state, job.info.tenant, time_ms, transaction);
  job.needs_cleanup = false;
  transaction.push_back(make_write(state, std::move(job)));
  return transaction;
}

}  // namespace

Transaction plan_job_cleanup(const Context& context, std::uint64_t time_ms) {
  const BackupTable& table = context.state.get_backup_table();
  for (const auto& [creation_time_ms, job_id] : table.active_jobs) {
    if (const BackupJobRecord& job = *table.find_job(job_id); job.needs_cleanup)
      return plan_cleanup(context.with_tenant(job.info.tenant), job, time_ms);
  }
  return {};
}

}  // namespace keel::controller
