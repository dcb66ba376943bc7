#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control_plane/api/snapshot.h"

// Backups of volumes in an S3 bucket. See docs/design/volume-backups.md. Times are milliseconds
// since the Unix epoch, and the identifiers of backups and jobs are 16 hexadecimal digits.

namespace keel::api {

inline constexpr char kBackupsPath[] = "/v1/backups";
inline constexpr char kBackupPath[] = "/v1/backup";
inline constexpr char kBackupRestorePath[] = "/v1/backup/restore";
inline constexpr char kBackupVerifyPath[] = "/v1/backup/verify";
inline constexpr char kBackupDeletePath[] = "/v1/backup/delete";
inline constexpr char kBackupJobsPath[] = "/v1/backup-jobs";
inline constexpr char kBackupJobPath[] = "/v1/backup-job";
inline constexpr char kBackupCancelPath[] = "/v1/backup-job/cancel";
inline constexpr char kBackupSchedulesPath[] = "/v1/backup-schedules";
inline constexpr char kBackupSchedulePath[] = "/v1/backup-schedule";
inline constexpr char kBackupStatusPath[] = "/v1/backup-status";
inline constexpr char kBackupDaemonPath[] = "/v1/backup-daemon";
inline constexpr char kBackupHeartbeatPath[] = "/v1/backup-daemon/heartbeat";
inline constexpr char kBackupReportPath[] = "/v1/backup-daemon/report";
inline constexpr char kBackupCatalogPath[] = "/v1/backup-daemon/catalog";

// Bounds a BackupCatalogUpdate, which is one transaction.
inline constexpr std::size_t kCatalogUpdateCountMax = 50;
inline constexpr std::uint32_t kDaemonJobCountMax = 64;

enum class BackupState : std::uint8_t {
  kCreating,
  kComplete,
  kMissing,  // It was complete, and the bucket no longer has it.
  kDeleting,
};

// One volume of a backup.
struct BackupMember {
  std::string volume_name;  // When the backup was taken.
  VolumeId lineage_id{};
  std::string tier;
  std::uint32_t copy_count = 0;
  std::uint32_t stripe_count = 0;
  // These four describe the snapshot, once it is taken.
  VolumeId snapshot_volume_id{};
  SnapshotId snapshot_id{};
  std::uint64_t snapshot_time_ms = 0;
  std::uint64_t size_bytes = 0;
  std::string index_id;              // Empty until all of the volume's data is in the bucket.
  std::uint64_t stored_bytes = 0;    // What a restore reads. Other backups may share it.
  std::uint64_t uploaded_bytes = 0;  // The part of it that this backup has added.

  bool operator==(const BackupMember&) const = default;
};

struct BackupInfo {
  std::string backup_id;
  std::string tenant;
  BackupState state = BackupState::kCreating;
  std::uint64_t creation_time_ms = 0;  // That of the snapshots, or until then of the request.
  std::string snapshot_name;
  std::optional<std::string> schedule_name;
  std::vector<BackupMember> members;

  bool operator==(const BackupInfo&) const = default;
};

// Backups in the byte order of their tenants and identifiers.
struct BackupPage {
  std::vector<BackupInfo> backups;
  std::optional<std::string> next_start_after;  // Absent on the last page.
};

struct CreateBackupRequest {
  std::vector<std::string> volume_names;
  // The snapshot of each volume. Without it, the job takes one, or a group of several volumes.
  std::optional<std::string> snapshot_name;
  bool is_full = false;  // Shares no data with earlier backups.
  // A repeated request with the same value returns the same job. BackupClient chooses one.
  std::optional<std::string> request_id;
};

struct RestoreBackupRequest {
  std::string backup_id;
  // Of the new volumes, in the order of the members. Empty for the members' names.
  std::vector<std::string> volume_names;
  std::optional<std::string> tier;
  std::optional<std::string> request_id;
};

// Starts a verification or a deletion.
struct BackupRequest {
  std::string backup_id;
  std::optional<std::string> request_id;
};

enum class BackupJobKind : std::uint8_t { kCreate, kRestore, kVerify, kDelete };
enum class BackupJobState : std::uint8_t { kQueued, kRunning, kSucceeded, kFailed };

struct BackupJobInfo {
  std::string job_id;  // That of a creation is its backup_id.
  std::string tenant;
  BackupJobKind kind = BackupJobKind::kCreate;
  std::string backup_id;
  std::vector<std::string> volume_names;
  BackupJobState state = BackupJobState::kQueued;
  std::uint64_t creation_time_ms = 0;
  std::uint32_t attempt_number = 0;  // Rises whenever a daemon gets the job.
  std::optional<std::string> daemon_name;
  std::uint64_t done_bytes = 0;
  std::uint64_t total_bytes = 0;  // For a creation, an estimate.
  // Why the job has failed, or why it is queued for another attempt.
  std::optional<std::string> error;

  bool is_finished() const { return state >= BackupJobState::kSucceeded; }
};

struct BackupJobSelector {
  std::string job_id;
};

// Creates a schedule, or replaces its settings.
struct BackupSchedule {
  std::string name;
  std::vector<std::string> volume_names;
  std::uint64_t interval_seconds = 0;
  // Backups are due at this time plus multiples of the interval. Without it, the first is due now.
  std::optional<std::uint64_t> start_time_ms;
  // The retention keeps the newest keep_count backups, and those younger than keep_seconds.
  std::uint32_t keep_count = 0;
  std::optional<std::uint64_t> keep_seconds;

  bool operator==(const BackupSchedule&) const = default;
};

struct BackupScheduleInfo {
  std::string tenant;
  BackupSchedule schedule;
  std::uint64_t due_time_ms = 0;  // Of the oldest backup that is not complete yet.
  std::optional<std::uint64_t> last_backup_time_ms;
  bool is_missed = false;
  std::optional<std::string> error;  // Why the last backup has failed.
};

// The values are ordered from the best to the worst.
enum class BucketState : std::uint8_t { kHealthy, kSlow, kUnreadable, kFull, kUnreachable };

struct BackupDaemonInfo {
  std::string name;
  bool is_up = false;
  std::uint64_t bytes_per_second_max = 0;
  std::uint32_t job_count_max = 0;
  BucketState bucket_state = BucketState::kHealthy;
  std::string bucket_error;
};

struct BackupStatus {
  std::vector<BackupDaemonInfo> daemons;
  std::uint64_t backup_count = 0;
  std::uint64_t missing_backup_count = 0;
  std::uint64_t queued_job_count = 0;
  std::uint64_t running_job_count = 0;
  std::uint64_t schedule_count = 0;
  std::uint64_t missed_schedule_count = 0;
  std::vector<std::string> problems;  // As sentences. It may be incomplete.
};

struct BackupProgress {
  std::string job_id;
  std::uint32_t attempt_number = 0;
  // A restore resumes from here, so the volumes must have stored that much.
  std::uint64_t done_bytes = 0;
  std::uint64_t total_bytes = 0;
};

struct BackupHeartbeat {
  BackupDaemonInfo daemon;
  std::string instance_id;  // Random for each process.
  std::uint64_t heartbeat_number = 0;
  std::vector<BackupProgress> jobs;  // Those that the process is running.
  bool is_stopping = false;          // Other daemons get its jobs at once.
};

// What a daemon needs for one attempt of a job.
struct BackupAssignment {
  BackupJobInfo job;
  // The fields below are set only if the heartbeat lacks the attempt.
  std::optional<BackupInfo> backup;
  // For a creation: the members of earlier backups whose snapshots still exist.
  std::vector<BackupMember> bases;
};

// The end of an attempt, or with kRunning a change of its backup.
struct BackupReport {
  BackupProgress progress;
  BackupJobState state = BackupJobState::kRunning;  // kQueued asks for a later attempt.
  std::optional<std::string> error;
  std::optional<BackupInfo> backup;
};

// How the bucket differs from the controllers' catalog.
struct BackupCatalogUpdate {
  std::vector<BackupInfo> found_backups;
  std::vector<std::string> missing_backup_ids;
};

std::string_view to_string(BackupState state);
std::string_view to_string(BackupJobKind kind);
std::string_view to_string(BackupJobState state);
std::string_view to_string(BucketState state);

bool is_backup_id(std::string_view text);
// Both throw Error with kInvalidArgument.
void validate_backup_id(std::string_view parameter, std::string_view text);
void validate_backup(const BackupInfo& backup);

void record_snapshot(const SnapshotInfo& snapshot, BackupMember& member);

// Returns the name of the snapshots that a creation takes itself.
std::string format_backup_snapshot_name(std::string_view backup_id);
bool is_backup_snapshot_name(std::string_view name);
// Returns the holder of the job's current attempt. Controllers recognize its attaches by it.
std::string format_backup_holder(const BackupJobInfo& job);
// Returns the job_id in such a name, or an empty string.
std::string parse_backup_holder(std::string_view holder);

}  // namespace keel::api
