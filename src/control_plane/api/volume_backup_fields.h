#pragma once

#include "control_plane/api/json_codec.h"
#include "control_plane/api/volume_backup.h"

// The JSON form of the types that appear both in the API and in the controller's records. That of
// BackupInfo is also a part of the bucket format: see docs/reference/bucket-format.md.

namespace keel::api {

KEEL_JSON_ENUMERATORS(BackupState, "creating", "complete", "missing", "deleting");
KEEL_JSON_ENUMERATORS(BackupJobKind, "create", "restore", "verify", "delete");
KEEL_JSON_ENUMERATORS(BackupJobState, "queued", "running", "succeeded", "failed");
KEEL_JSON_ENUMERATORS(BucketState, "healthy", "slow", "unreadable", "full", "unreachable");

KEEL_JSON_FIELDS(BackupMember, volume_name, lineage_id, tier, copy_count, stripe_count,
                 snapshot_volume_id, snapshot_id, snapshot_time_ms, size_bytes, index_id,
                 stored_bytes, uploaded_bytes);
KEEL_JSON_FIELDS(BackupInfo, backup_id, tenant, state, creation_time_ms, snapshot_name,
                 schedule_name, members);
KEEL_JSON_FIELDS(BackupJobInfo, job_id, tenant, kind, backup_id, volume_names, state,
                 creation_time_ms, attempt_number, daemon_name, done_bytes, total_bytes, error);
KEEL_JSON_FIELDS(BackupSchedule, name, volume_names, interval_seconds, start_time_ms, keep_count,
                 keep_seconds);
KEEL_JSON_FIELDS(BackupScheduleInfo, tenant, schedule, due_time_ms, last_backup_time_ms, is_missed,
                 error);
KEEL_JSON_FIELDS(BackupDaemonInfo, name, is_up, bytes_per_second_max, job_count_max, bucket_state,
                 bucket_error);

// A mistyped key would delete backups early.
template <>
inline constexpr bool kRejectsUnknownKeys<BackupSchedule> = true;

}  // namespace keel::api
