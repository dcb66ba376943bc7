#pragma once

#include <map>
#include <set>

#include "common/base/time.h"
#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// The records below kVolumeBackupKeyPrefix, with indexes. Only apply_record changes the fields.
struct BackupTable {
  struct DaemonEntry {
    BackupDaemonRecord record;
    std::optional<TimePoint> heartbeat_time;  // Absent if none was applied since the snapshot.
  };

  void apply_record(std::string_view key, const Record& record, std::optional<TimePoint> now);

  const BackupRecord* find_backup(const std::string& backup_id) const;
  const BackupJobRecord* find_job(const std::string& job_id) const;

  // The keys of these three are results of qualify_name.
  std::map<std::string, BackupRecord> backups;
  std::map<std::string, BackupJobRecord> jobs;
  std::map<std::string, BackupScheduleRecord> schedules;
  std::map<std::string, DaemonEntry> daemons;

  std::map<std::string, std::string> backup_tenants;  // By backup_id.
  std::map<std::string, std::string> job_tenants;     // By job_id.
  // The jobs that are unfinished or need a cleanup, by creation_time_ms and job_id.
  std::set<std::pair<std::uint64_t, std::string>> active_jobs;
  std::uint64_t missing_backup_count = 0;
};

// Returns the values of `tenant`, or of all tenants, in a map whose keys qualify_name has built.
template <typename T>
std::vector<const T*> list_tenant_values(const std::map<std::string, T>& map,
                                         std::optional<std::string_view> tenant) {
  const std::string prefix = tenant ? qualify_name(*tenant, "") : "";
  std::vector<const T*> values;
  for (auto entry = map.lower_bound(prefix); entry != map.end() && entry->first.starts_with(prefix);
       ++entry)
    values.push_back(&entry->second);
  return values;
}

}  // namespace keel::controller
