#include "control_plane/controller/logic/volume_backups/backup_requests.h"

#include <fmt/format.h>

#include "control_plane/api/snapshot_group.h"
#include "control_plane/controller/logic/volume_backups/backup_catalog.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "control_plane/controller/logic/volumes/volumes.h"

namespace keel::controller {
namespace {

using api::BackupJobKind;
using api::BackupState;

void check_count(std::string_view subject, std::size_t count, std::size_t count_max) {
  if (count < count_max) return;
  throw Error(StatusCode::kInsufficientCapacity,
              fmt::format("the maximum of {} {} is reached", count_max, subject));
}

// Returns the job_id of a request, or nothing if an earlier attempt has queued that job.
std::optional<std::string> admit_job(const Context& context,
                                     const std::optional<std::string>& request_id) {
  api::validate_name("request_id", request_id.value_or(""));
  const BackupTable& table = context.state.get_backup_table();
  std::string job_id = get_job_id(context, request_id.value_or(""));
  if (table.find_job(job_id) != nullptr) return std::nullopt;
  if (std::ranges::none_of(table.daemons,
                           [&](const auto& entry) { return is_up(context, entry.second); })) {
    throw Error(StatusCode::kConflict,
                "no backup daemon is running; an administrator starts `keel-backup`");
  }
  check_count("unfinished backup jobs in the cluster", table.active_jobs.size(),
              kClusterJobCountMax);
  check_count("unfinished backup jobs of a tenant",
              std::ranges::count_if(list_tenant_values(table.jobs, context.tenant),
                                    [](const auto* job) { return !job->info.is_finished(); }),
              kTenantJobCountMax);
  return job_id;
}

BackupJobRecord make_job(const std::string& job_id, BackupJobKind kind,
                         const api::BackupInfo& backup, std::uint64_t time_ms) {
  BackupJobRecord job{{.job_id = job_id,
                       .tenant = backup.tenant,
                       .kind = kind,
                       .backup_id = backup.backup_id,
                       .creation_time_ms = time_ms}};
  for (const api::BackupMember& member : backup.members) {
    job.info.volume_names.push_back(member.volume_name);
    if (kind != BackupJobKind::kDelete) job.info.total_bytes += member.stored_bytes;
  }
  return job;
}

void check_distinct_names(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::count(names, name) == 1) continue;
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("volume \"{}\" is named more than once", name));
  }
}

void record_existing_snapshots(const Context& context, api::BackupInfo& backup) {
  std::set<std::optional<SnapshotGroupId>> group_ids;
  for (api::BackupMember& member : backup.members) {
    const api::SnapshotInfo snapshot = describe_snapshot(
        context.state, get_complete_snapshot(context, {member.volume_name, backup.snapshot_name}));
    api::record_snapshot(snapshot, member);
    backup.creation_time_ms = snapshot.creation_time_ms;
    group_ids.insert(snapshot.group_id);
  }
  if (backup.members.size() == 1 || (group_ids.size() == 1 && *group_ids.begin())) return;
  throw Error(StatusCode::kConflict,
              fmt::format("the snapshots \"{}\" are not of one group; back up each by itself",
                          backup.snapshot_name));
}

const BackupRecord& get_complete_backup(const Context& context, const std::string& backup_id) {
  const BackupRecord& backup = get_backup(context, backup_id);
  if (backup.info.state == BackupState::kComplete) return backup;
  throw Error(StatusCode::kConflict, fmt::format("backup {} has state={}; expected complete",
                                                 backup_id, to_string(backup.info.state)));
}

}  // namespace

std::string get_job_id(const Context& context, std::string_view request_id) {
  const security::Sha256 digest = security::compute_sha256(
      fmt::format("{}/{}", to_integer(context.state.get_restore().base_revision),
                  qualify_name(context.tenant, request_id)));
  return security::format_hex(std::span{digest}.first(8));
}

void check_backup_volumes(const Context& context, const std::vector<std::string>& volume_names) {
  validate_range("the number of volumes", volume_names.size(), 1, api::kGroupMemberCountMax);
  check_distinct_names(volume_names);
  for (const std::string& name : volume_names) check_writable(context.get_volume(name));
}

Transaction plan_backup_creation(const Context& context, const api::CreateBackupRequest& request,
                                 std::uint64_t time_ms,
                                 const std::optional<std::string>& schedule_name) {
  const std::optional<std::string> job_id = admit_job(context, request.request_id);
  if (!job_id) return {};
  const BackupTable& table = context.state.get_backup_table();
  if (table.find_backup(*job_id) != nullptr) {
    throw Error(StatusCode::kConflict,
                fmt::format("this request_id has created backup {}; use a new one", *job_id));
  }
  check_count("backups in the cluster", table.backups.size(), kClusterBackupCountMax);
  check_count("backups of a tenant", list_tenant_values(table.backups, context.tenant).size(),
              kTenantBackupCountMax);
  check_backup_volumes(context, request.volume_names);
  api::BackupInfo backup{
      .backup_id = *job_id,
      .tenant = std::string{context.tenant},
      .creation_time_ms = time_ms,
      .snapshot_name = request.snapshot_name.value_or(api::format_backup_snapshot_name(*job_id)),
      .schedule_name = schedule_name};
  std::vector<VolumeId> volume_ids;
  for (const std::string& name : request.volume_names) {
    const VolumeRecord& volume = context.get_volume(name);
    check_not_being_restored(context.state, volume);
    volume_ids.push_back(volume.volume_id);
    backup.members.push_back({.volume_name = name,
                              .lineage_id = volume.get_lineage_id(),
                              .tier = volume.tier.name,
                              .copy_count = volume.get_target_copy_count(),
                              .stripe_count = static_cast<std::uint32_t>(volume.stripes.size())});
  }
  if (request.snapshot_name) record_existing_snapshots(context, backup);
  BackupJobRecord job = make_job(*job_id, BackupJobKind::kCreate, backup, time_ms);
  job.volume_ids = std::move(volume_ids);
  job.is_full = request.is_full;
  return {make_write(context.state, std::move(job)),
          make_write(context.state, BackupRecord{.info = std::move(backup), .may_be_base = true})};
}

Transaction plan_backup_restore(const Context& context, const api::RestoreBackupRequest& request,
                                std::uint64_t time_ms) {
  const std::optional<std::string> job_id = admit_job(context, request.request_id);
  if (!job_id) return {};
  const BackupRecord& backup = get_complete_backup(context, request.backup_id);
  const std::vector<api::BackupMember>& members = backup.info.members;
  BackupJobRecord job = make_job(*job_id, BackupJobKind::kRestore, backup.info, time_ms);
  if (!request.volume_names.empty() && request.volume_names.size() != members.size()) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("expected one name for each of these volumes: {}",
                            fmt::join(job.info.volume_names, " ")));
  }
  if (!request.volume_names.empty()) job.info.volume_names = request.volume_names;
  check_distinct_names(job.info.volume_names);
  std::vector<api::CreateVolumeRequest> creations;
  for (std::size_t index = 0; index < members.size(); ++index) {
    const api::BackupMember& member = members[index];
    creations.push_back({.name = job.info.volume_names[index],
                         .size_bytes = member.size_bytes,
                         .tier = request.tier.value_or(member.tier),
                         .request_id = fmt::format("{:016x}", context.generate_random())});
    if (request.tier) continue;
    creations.back().stripe_count = member.stripe_count;
    if (context.may_override_rates) creations.back().copy_count = member.copy_count;
  }
  Transaction transaction = plan_joint_creation(context, creations);
  for (Write& write : transaction) {
    if (auto* volume = std::get_if<VolumeRecord>(&write.record)) {
      volume->backup_access = {*job_id};
      job.volume_ids.push_back(volume->volume_id);
    }
  }
  transaction.push_back(make_write(context.state, std::move(job)));
  transaction.push_back(make_write(context.state, backup));  // Excludes a deletion.
  return transaction;
}

Transaction plan_backup_verification(const Context& context, const api::BackupRequest& request,
                                     std::uint64_t time_ms) {
  const std::optional<std::string> job_id = admit_job(context, request.request_id);
  if (!job_id) return {};
  const BackupRecord& backup = get_complete_backup(context, request.backup_id);
  return {
      make_write(context.state, make_job(*job_id, BackupJobKind::kVerify, backup.info, time_ms)),
      make_write(context.state, backup)};
}

Transaction plan_backup_deletion(const Context& context, const api::BackupRequest& request,
                                 std::uint64_t time_ms) {
  const std::optional<std::string> job_id = admit_job(context, request.request_id);
  if (!job_id) return {};
  const BackupRecord& backup = get_backup(context, request.backup_id);
  if (const BackupJobRecord* job = find_active_job(context.state, request.backup_id)) {
    throw Error(StatusCode::kConflict,
                fmt::format("job {} ({}) uses backup {}; wait for it, or run `keel backup cancel`",
                            job->info.job_id, to_string(job->info.kind), request.backup_id));
  }
  return make_backup_deletion(context.state, backup, *job_id, time_ms);
}

Transaction make_backup_deletion(const ClusterState& state, BackupRecord backup,
                                 const std::string& job_id, std::uint64_t time_ms) {
  backup.info.state = BackupState::kDeleting;
  return {make_write(state, make_job(job_id, BackupJobKind::kDelete, backup.info, time_ms)),
          make_write(state, backup)};
}

Transaction plan_job_cancellation(const Context& context, const std::string& job_id,
                                  std::uint64_t time_ms) {
  BackupJobRecord job = get_job(context, job_id);
  if (job.info.is_finished()) return {};
  if (job.info.kind == BackupJobKind::kDelete)
    throw Error(StatusCode::kConflict, "a deletion cannot be cancelled");
  finish_job(job, kCancellationError, time_ms);
  return {make_write(context.state, std::move(job))};
}

}  // namespace keel::controller
