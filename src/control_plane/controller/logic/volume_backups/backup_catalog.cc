#include "control_plane/controller/logic/volume_backups/backup_catalog.h"

#include <fmt/format.h>

#include "control_plane/api/snapshot_group.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volume_backups/backup_requests.h"
#include "control_plane/controller/logic/volumes/volume_settings.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using api::BackupState;

constexpr std::size_t kPageMemberCountMax = 2000;

bool has_lineage(const api::BackupInfo& backup, VolumeId lineage_id) {
  return std::ranges::count(backup.members, lineage_id, &api::BackupMember::lineage_id) > 0;
}

// A scan may have read the descriptor before such a job has deleted it.
bool has_deletion_job(const BackupTable& table, const api::BackupInfo& backup) {
  return std::ranges::any_of(list_tenant_values(table.jobs, backup.tenant), [&](const auto* job) {
    return job->info.kind == api::BackupJobKind::kDelete && job->info.backup_id == backup.backup_id;
  });
}

std::optional<BackupRecord> import_backup(const BackupTable& table, api::BackupInfo backup) {
  api::validate_backup(backup);
  backup.state = BackupState::kComplete;
  if (const BackupRecord* known = table.find_backup(backup.backup_id)) {
    if (known->info.state != BackupState::kMissing) return std::nullopt;
    return BackupRecord{std::move(backup), known->is_imported};
  }
  if (table.backups.size() >= kClusterBackupCountMax || has_deletion_job(table, backup))
    return std::nullopt;
  return BackupRecord{std::move(backup), /*is_imported=*/true};
}

}  // namespace

Write make_write(const ClusterState& state, BackupRecord backup) {
  const std::string key = std::string{kBackupKeyPrefix} + backup.info.backup_id;
  return state.make_write(key, std::move(backup));
}

Write make_backup_removal(const ClusterState& state, const std::string& backup_id) {
  return state.make_write(std::string{kBackupKeyPrefix} + backup_id, std::monostate{});
}

const BackupRecord& get_backup(const Context& context, const std::string& backup_id) {
  api::validate_backup_id("backup_id", backup_id);
  const BackupRecord* backup = context.state.get_backup_table().find_backup(backup_id);
  if (backup != nullptr && backup->info.tenant == context.tenant) return *backup;
  if (backup != nullptr && context.may_know_other_tenants) {
    throw Error(StatusCode::kNotFound,
                fmt::format("backup {} belongs to tenant \"{}\"; select it with --tenant, after "
                            "`keel tenant create` in a new cluster",
                            backup_id, backup->info.tenant));
  }
  throw Error(StatusCode::kNotFound,
              fmt::format("backup {} does not exist; see `keel backup list`", backup_id));
}

api::BackupPage list_backup_page(const ClusterState& state, std::optional<std::string_view> tenant,
                                 const std::string& start_after) {
  const std::map<std::string, BackupRecord>& backups = state.get_backup_table().backups;
  const std::string prefix = tenant ? qualify_name(*tenant, "") : "";
  api::BackupPage page;
  std::size_t member_count = 0;
  for (auto entry = backups.upper_bound(prefix + start_after);
       entry != backups.end() && entry->first.starts_with(prefix); ++entry) {
    page.backups.push_back(entry->second.info);
    member_count += entry->second.info.members.size();
    if (member_count < kPageMemberCountMax) continue;
    page.next_start_after = entry->first.substr(prefix.size());
    break;
  }
  return page;
}

const SnapshotRecord* find_member_snapshot(const ClusterState& state,
                                           const api::BackupMember& member) {
  const ClusterState::SnapshotMap& snapshots = state.get_snapshots(member.snapshot_volume_id);
  const auto entry = snapshots.find(member.snapshot_id);
  // A restore of the control plane may give an identifier to another snapshot.
  return entry != snapshots.end() && entry->second.creation_time_ms == member.snapshot_time_ms
             ? &entry->second
             : nullptr;
}

std::vector<api::BackupMember> list_bases(const ClusterState& state,
                                          const api::BackupInfo& backup) {
  std::vector<api::BackupMember> bases;
  for (const BackupRecord* other :
       list_tenant_values(state.get_backup_table().backups, backup.tenant)) {
    if (other->info.state != BackupState::kComplete || !other->may_be_base) continue;
    for (const api::BackupMember& member : other->info.members) {
      if (has_lineage(backup, member.lineage_id) && find_member_snapshot(state, member) != nullptr)
        bases.push_back(member);
    }
  }
  return bases;
}

Transaction plan_base_invalidation(const ClusterState& state, const std::string& tenant,
                                   VolumeId lineage_id) {
  Transaction transaction;
  for (const BackupRecord* backup : list_tenant_values(state.get_backup_table().backups, tenant)) {
    const auto is_affected = [&](const api::BackupMember& member) {
      return member.lineage_id == lineage_id && (backup->info.state == BackupState::kCreating ||
                                                 find_member_snapshot(state, member) != nullptr);
    };
    if (!backup->may_be_base || std::ranges::none_of(backup->info.members, is_affected)) continue;
    transaction.push_back(make_write(state, BackupRecord{backup->info, backup->is_imported}));
    if (transaction.size() == kTransactionVolumeCountMax) break;
  }
  return transaction;
}

Transaction plan_catalog_update(const ClusterState& state, const api::BackupCatalogUpdate& update) {
  validate_range("the number of backups",
                 update.found_backups.size() + update.missing_backup_ids.size(), 0,
                 api::kCatalogUpdateCountMax);
  const BackupTable& table = state.get_backup_table();
  std::set<std::string> backup_ids;
  Transaction transaction;
  for (const api::BackupInfo& backup : update.found_backups) {
    if (!backup_ids.insert(backup.backup_id).second) continue;
    if (std::optional<BackupRecord> record = import_backup(table, backup))
      transaction.push_back(make_write(state, std::move(*record)));
  }
  for (const std::string& backup_id : update.missing_backup_ids) {
    const BackupRecord* backup = table.find_backup(backup_id);
    if (!backup_ids.insert(backup_id).second || backup == nullptr ||
        backup->info.state != BackupState::kComplete)
      continue;
    // The cluster that has created an imported backup may delete it.
    BackupRecord missing{backup->info};
    missing.info.state = BackupState::kMissing;
    transaction.push_back(backup->is_imported ? make_backup_removal(state, backup_id)
                                              : make_write(state, std::move(missing)));
  }
  return transaction;
}

Transaction plan_tenant_job_removal(const ClusterState& state, const std::string& tenant) {
  const BackupTable& table = state.get_backup_table();
  const std::size_t backup_count = list_tenant_values(table.backups, tenant).size();
  const std::size_t schedule_count = list_tenant_values(table.schedules, tenant).size();
  if (backup_count + schedule_count > 0) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("tenant \"{}\" has {} backups and {} backup schedules; delete them first",
                    tenant, backup_count, schedule_count));
  }
  Transaction transaction;
  for (const BackupJobRecord* job : list_tenant_values(table.jobs, tenant))
    if (transaction.size() < kTransactionVolumeCountMax)
      transaction.push_back(make_job_removal(state, *job));
  return transaction;
}

}  // namespace keel::controller
