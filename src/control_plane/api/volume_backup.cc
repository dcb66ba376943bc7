#include "control_plane/api/volume_backup.h"

#include "control_plane/api/snapshot_group.h"
#include "control_plane/api/volume.h"
#include "control_plane/api/volume_backup_fields.h"
#include "keel/status.h"

namespace keel::api {
namespace {

constexpr std::string_view kNamePrefix = "backup-";
constexpr std::size_t kIdDigitCount = 16;

template <typename T>
std::string_view get_enumerator_name(T value) {
  return JsonEnumerators<T>::kNames.at(to_integer(value));
}

}  // namespace

KEEL_JSON_FIELDS(BackupPage, backups, next_start_after);
KEEL_JSON_FIELDS(CreateBackupRequest, volume_names, snapshot_name, is_full, request_id);
KEEL_JSON_FIELDS(RestoreBackupRequest, backup_id, volume_names, tier, request_id);
KEEL_JSON_FIELDS(BackupRequest, backup_id, request_id);
KEEL_JSON_FIELDS(BackupJobSelector, job_id);
KEEL_JSON_FIELDS(BackupStatus, daemons, backup_count, missing_backup_count, queued_job_count,
                 running_job_count, schedule_count, missed_schedule_count, problems);
KEEL_JSON_FIELDS(BackupProgress, job_id, attempt_number, done_bytes, total_bytes);
KEEL_JSON_FIELDS(BackupHeartbeat, daemon, instance_id, heartbeat_number, jobs, is_stopping);
KEEL_JSON_FIELDS(BackupAssignment, job, backup, bases);
KEEL_JSON_FIELDS(BackupReport, progress, state, error, backup);
KEEL_JSON_FIELDS(BackupCatalogUpdate, found_backups, missing_backup_ids);

template <>
inline constexpr bool kRejectsUnknownKeys<CreateBackupRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<RestoreBackupRequest> = true;

KEEL_JSON_INSTANTIATE(BackupInfo);
KEEL_JSON_INSTANTIATE(std::vector<BackupInfo>);
KEEL_JSON_INSTANTIATE(BackupPage);
KEEL_JSON_INSTANTIATE(CreateBackupRequest);
KEEL_JSON_INSTANTIATE(RestoreBackupRequest);
KEEL_JSON_INSTANTIATE(BackupRequest);
KEEL_JSON_INSTANTIATE(BackupJobInfo);
KEEL_JSON_INSTANTIATE(std::vector<BackupJobInfo>);
KEEL_JSON_INSTANTIATE(BackupJobSelector);
KEEL_JSON_INSTANTIATE(BackupSchedule);
KEEL_JSON_INSTANTIATE(BackupScheduleInfo);
KEEL_JSON_INSTANTIATE(std::vector<BackupScheduleInfo>);
KEEL_JSON_INSTANTIATE(BackupStatus);
KEEL_JSON_INSTANTIATE(BackupHeartbeat);
KEEL_JSON_INSTANTIATE(std::vector<BackupAssignment>);
KEEL_JSON_INSTANTIATE(BackupReport);
KEEL_JSON_INSTANTIATE(BackupCatalogUpdate);

std::string_view to_string(BackupState state) { return get_enumerator_name(state); }
std::string_view to_string(BackupJobKind kind) { return get_enumerator_name(kind); }
std::string_view to_string(BackupJobState state) { return get_enumerator_name(state); }
std::string_view to_string(BucketState state) { return get_enumerator_name(state); }

bool is_backup_id(std::string_view text) {
  return text.size() == kIdDigitCount &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

void validate_backup_id(std::string_view parameter, std::string_view text) {
  if (is_backup_id(text)) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{} must be {} hexadecimal digits, as `keel backup` prints it", parameter,
                          kIdDigitCount));
}

void validate_backup(const BackupInfo& backup) {
  validate_backup_id("backup_id", backup.backup_id);
  validate_name("tenant name", backup.tenant);
  if (backup.members.empty() || backup.members.size() > kGroupMemberCountMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("backup {} has {} members; expected 1 to {}", backup.backup_id,
                            backup.members.size(), kGroupMemberCountMax));
  }
  for (const BackupMember& member : backup.members)
    validate_name("volume name", member.volume_name);
}

void record_snapshot(const SnapshotInfo& snapshot, BackupMember& member) {
  member.snapshot_volume_id = snapshot.volume_id;
  member.snapshot_id = snapshot.snapshot_id;
  member.snapshot_time_ms = snapshot.creation_time_ms;
  member.size_bytes = snapshot.size_bytes;
}

std::string format_backup_snapshot_name(std::string_view backup_id) {
  return std::string{kNamePrefix}.append(backup_id);
}

bool is_backup_snapshot_name(std::string_view name) {
  return name.starts_with(kNamePrefix) && is_backup_id(name.substr(kNamePrefix.size()));
}

std::string format_backup_holder(const BackupJobInfo& job) {
  return fmt::format("{}{}-{}@{}", kNamePrefix, job.job_id, job.attempt_number,
                     job.daemon_name.value_or(""));
}

std::string parse_backup_holder(std::string_view holder) {
  const std::string_view start = holder.substr(0, kNamePrefix.size() + kIdDigitCount);
  return is_backup_snapshot_name(start) ? std::string{start.substr(kNamePrefix.size())} : "";
}

}  // namespace keel::api
