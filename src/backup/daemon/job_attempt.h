#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "backup/bucket/bucket.h"
#include "backup/daemon/backup_config.h"
#include "control_plane/api/backup_client.h"

namespace keel::backup {

// Runs one attempt of a job on a thread of its own, and reports its result to the controllers.
class JobAttempt {
 public:
  // `assignment` has a backup. `config` and `store` must outlive this object.
  JobAttempt(const BackupConfig& config, ObjectStore& store, api::BackupAssignment assignment);

  api::BackupProgress get_progress() const;
  bool is_finished() const { return is_finished_; }
  // Ends the attempt without a report.
  void request_stop() { thread_.request_stop(); }

 private:
  void run_attempt(const std::stop_token& stop);
  void run_job(const Bucket& bucket);
  void create_backup(const Bucket& bucket);
  bool is_in_catalog(const std::string& backup_id);
  void take_snapshots();
  void download_backup(const Bucket& bucket);
  void report_backup();

  const BackupConfig& config_;
  ObjectStore& store_;
  const api::BackupJobInfo job_;
  api::BackupInfo backup_;
  const std::vector<api::BackupMember> bases_;
  const config::ClientConfig access_;  // For the job's tenant.
  api::ControlClient control_client_{api::make_client_options(access_)};
  std::atomic<std::uint64_t> done_bytes_{job_.done_bytes};
  std::atomic<std::uint64_t> total_bytes_{job_.total_bytes};
  std::atomic<bool> is_finished_ = false;
  std::jthread thread_{std::bind_front(&JobAttempt::run_attempt, this)};
};

}  // namespace keel::backup
