#pragma once

#include <list>

#include "backup/daemon/job_attempt.h"

namespace keel::backup {

// Runs the jobs that the controllers assign, from construction to destruction. It keeps no state,
// and starts without controllers or a bucket.
class BackupDaemon {
 public:
  // `config` must outlive this object.
  explicit BackupDaemon(const BackupConfig& config) : config_(config) {}

 private:
  void send_heartbeats(const std::stop_token& stop);
  api::BackupHeartbeat build_heartbeat();
  void apply_assignments(std::vector<api::BackupAssignment> assignments);
  // Probes the bucket, and scans it after each scan_interval.
  void watch_bucket(const std::stop_token& stop);

  const BackupConfig& config_;
  const std::string instance_id_ = security::generate_random_hex(8);
  BucketMonitor monitor_;
  S3Client store_{config_.bucket, monitor_};
  // Only heartbeat_thread_ uses these three.
  std::uint64_t heartbeat_number_ = 0;
  std::list<JobAttempt> attempts_;
  std::list<JobAttempt> stopping_attempts_;
  std::jthread bucket_thread_{std::bind_front(&BackupDaemon::watch_bucket, this)};
  std::jthread heartbeat_thread_{std::bind_front(&BackupDaemon::send_heartbeats, this)};
};

}  // namespace keel::backup
