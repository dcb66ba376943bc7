#pragma once

#include "control_plane/api/control_client.h"
#include "control_plane/api/volume_backup.h"

namespace keel::api {

// The calls about backups of volumes. They retry and throw as those of ControlClient do.
class BackupClient {
 public:
  // `client` must outlive this object.
  explicit BackupClient(ControlClient& client) : client_(client) {}

  // These four return at once, with the job that does the work.
  BackupJobInfo create_backup(CreateBackupRequest request);
  BackupJobInfo restore_backup(RestoreBackupRequest request);
  BackupJobInfo verify_backup(const std::string& backup_id);
  BackupJobInfo delete_backup(const std::string& backup_id);
  BackupInfo get_backup(const std::string& backup_id);
  // Reads every page. TenantScope::kAll needs the role admin.
  std::vector<BackupInfo> list_backups(TenantScope scope);

  // With `waits`, it returns once the job has finished, or after a second.
  BackupJobInfo get_job(const std::string& job_id, bool waits = false);
  std::vector<BackupJobInfo> list_jobs(TenantScope scope);
  BackupJobInfo cancel_job(const std::string& job_id);

  BackupScheduleInfo set_schedule(const BackupSchedule& schedule);
  std::vector<BackupScheduleInfo> list_schedules(TenantScope scope);
  void delete_schedule(const std::string& name);

  BackupStatus get_status();
  void remove_daemon(const std::string& name);

  // Returns the daemon's jobs once they differ from the heartbeat's, or after a second.
  std::vector<BackupAssignment> send_heartbeat(const BackupHeartbeat& heartbeat);
  // Throws kConflict if the attempt has ended.
  void send_report(const BackupReport& report);
  void update_catalog(const BackupCatalogUpdate& update);

 private:
  ControlClient& client_;
};

}  // namespace keel::api
