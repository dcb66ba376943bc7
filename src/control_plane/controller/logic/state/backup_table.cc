#include "control_plane/controller/logic/state/backup_table.h"

namespace keel::controller {
namespace {

template <typename T>
const T* find_by_id(const std::map<std::string, T>& records,
                    const std::map<std::string, std::string>& tenants, const std::string& id) {
  const auto entry = tenants.find(id);
  return entry == tenants.end() ? nullptr : &records.at(qualify_name(entry->second, id));
}

void apply_backup(BackupTable& table, const std::string& backup_id, const BackupRecord* next) {
  if (const BackupRecord* previous = table.find_backup(backup_id)) {
    table.missing_backup_count -= previous->info.state == api::BackupState::kMissing;
    table.backups.erase(qualify_name(previous->info.tenant, backup_id));
    table.backup_tenants.erase(backup_id);
  }
  if (next == nullptr) return;
  table.missing_backup_count += next->info.state == api::BackupState::kMissing;
  table.backups[qualify_name(next->info.tenant, backup_id)] = *next;
  table.backup_tenants[backup_id] = next->info.tenant;
}

void apply_job(BackupTable& table, const std::string& job_id, const BackupJobRecord* next) {
  if (const BackupJobRecord* previous = table.find_job(job_id)) {
    table.active_jobs.erase({previous->info.creation_time_ms, job_id});
    table.jobs.erase(qualify_name(previous->info.tenant, job_id));
    table.job_tenants.erase(job_id);
  }
  if (next == nullptr) return;
  if (!next->info.is_finished() || next->needs_cleanup)
    table.active_jobs.emplace(next->info.creation_time_ms, job_id);
  table.jobs[qualify_name(next->info.tenant, job_id)] = *next;
  table.job_tenants[job_id] = next->info.tenant;
}

}  // namespace

void BackupTable::apply_record(std::string_view key, const Record& record,
                               std::optional<TimePoint> now) {
  const std::string name{key.substr(key.find('/', kVolumeBackupKeyPrefix.size()) + 1)};
  if (key.starts_with(kBackupKeyPrefix)) {
    apply_backup(*this, name, std::get_if<BackupRecord>(&record));
  } else if (key.starts_with(kBackupJobKeyPrefix)) {
    apply_job(*this, name, std::get_if<BackupJobRecord>(&record));
  } else if (const auto* schedule = std::get_if<BackupScheduleRecord>(&record)) {
    schedules[name] = *schedule;
  } else if (key.starts_with(kBackupScheduleKeyPrefix)) {
    schedules.erase(name);
  } else if (const auto* daemon = std::get_if<BackupDaemonRecord>(&record)) {
    daemons[name] = {*daemon, now};
  } else if (key.starts_with(kBackupDaemonKeyPrefix)) {
    daemons.erase(name);
  }
}

const BackupRecord* BackupTable::find_backup(const std::string& backup_id) const {
  return find_by_id(backups, backup_tenants, backup_id);
}

const BackupJobRecord* BackupTable::find_job(const std::string& job_id) const {
  return find_by_id(jobs, job_tenants, job_id);
}

}  // namespace keel::controller
