#pragma once

#include "control_plane/api/volume_backup.h"

// The records about backups of volumes. See docs/design/volume-backups.md.

namespace keel::controller {

// A reader or a new volume that belongs to a job, which alone may attach it.
struct BackupAccess {
  std::string job_id;
  std::uint64_t bytes_per_second_max = 0;  // The daemon's budget, which replaces lower caps.
};

// An entry of the catalog, which caches what the bucket has.
struct BackupRecord {
  api::BackupInfo info;
  bool is_imported = false;  // A scan of the bucket has found it.
  bool may_be_base = false;  // Its snapshots, if they exist, still have the backup's contents.
};

struct BackupJobRecord {
  api::BackupJobInfo info;
  std::vector<VolumeId> volume_ids;  // Those of info.volume_names, for a creation or a restore.
  bool is_full = false;
  std::string instance_id;          // The process of the last attempt.
  std::uint64_t retry_time_ms = 0;  // No attempt starts earlier.
  // The job has finished, and its volumes, its backup and its schedule do not reflect that yet.
  bool needs_cleanup = false;
  std::uint64_t end_time_ms = 0;
};

struct BackupScheduleRecord {
  api::BackupScheduleInfo info;  // is_missed is not stored.
  std::string job_id;            // Of the backup that is being created.
  std::uint64_t retry_time_ms = 0;
  bool needs_pruning = false;
};

struct BackupDaemonRecord {
  api::BackupDaemonInfo info;  // is_up is false after an orderly stop.
  std::string instance_id;
  std::uint64_t heartbeat_number = 0;
};

// Each key continues with a backup_id, a job_id, a schedule's qualify_name or a daemon's name.
inline constexpr std::string_view kVolumeBackupKeyPrefix = "volume-backups/";
inline constexpr std::string_view kBackupKeyPrefix = "volume-backups/catalog/";
inline constexpr std::string_view kBackupJobKeyPrefix = "volume-backups/jobs/";
inline constexpr std::string_view kBackupScheduleKeyPrefix = "volume-backups/schedules/";
inline constexpr std::string_view kBackupDaemonKeyPrefix = "volume-backups/daemons/";

}  // namespace keel::controller
