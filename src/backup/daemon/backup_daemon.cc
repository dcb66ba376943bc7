#include "backup/daemon/backup_daemon.h"

#include "backup/bucket/interruptible_sleep.h"
#include "backup/daemon/catalog_scan.h"
#include "common/logging/log.h"

namespace keel::backup {
namespace {

constexpr Duration kProbeInterval = 5s;
constexpr Duration kHeartbeatRetryDelay = 500ms;

// Logs an error once, and not with each repetition.
void log_new_error(const char* message, const Error& error, std::string& last_error) {
  if (std::exchange(last_error, error.what()) != error.what())
    logging::log_warning(message, {{"error", error.what()}});
}

}  // namespace

void BackupDaemon::send_heartbeats(const std::stop_token& stop) {
  api::ControlClientOptions options = api::make_client_options(config_.access);
  options.retry_timeout = 0s;
  api::ControlClient control_client{options};
  api::BackupClient client{control_client};
  for (std::string last_error; !stop.stop_requested();) {
    try {
      apply_assignments(client.send_heartbeat(build_heartbeat()));
      last_error.clear();
    } catch (const Error& error) {
      log_new_error("cannot send a heartbeat", error, last_error);
      sleep_unless_stopped(kHeartbeatRetryDelay, stop);
    }
  }
  api::BackupHeartbeat heartbeat = build_heartbeat();
  heartbeat.is_stopping = true;
  apply_assignments({});
  stopping_attempts_.clear();
  try {
    client.send_heartbeat(heartbeat);
  } catch (const Error& error) {
    logging::log_warning("cannot report the stop", {{"error", error.what()}});
  }
}

api::BackupHeartbeat BackupDaemon::build_heartbeat() {
  BucketMonitor::Problem problem = monitor_.get_worst_problem(BootClock::now());
  api::BackupHeartbeat heartbeat{{.name = config_.name,
                                  .bytes_per_second_max = config_.bucket.bytes_per_second_max,
                                  .job_count_max = config_.job_count_max,
                                  .bucket_state = problem.state,
                                  .bucket_error = std::move(problem.error)},
                                 instance_id_,
                                 ++heartbeat_number_};
  for (const JobAttempt& attempt : attempts_) heartbeat.jobs.push_back(attempt.get_progress());
  return heartbeat;
}

void BackupDaemon::apply_assignments(std::vector<api::BackupAssignment> assignments) {
  for (auto next = attempts_.begin(); next != attempts_.end();) {
    const auto attempt = next++;
    const api::BackupProgress progress = attempt->get_progress();
    if (std::ranges::any_of(assignments, [&](const api::BackupAssignment& assignment) {
          return assignment.job.job_id == progress.job_id &&
                 assignment.job.attempt_number == progress.attempt_number;
        }))
      continue;
    attempt->request_stop();
    stopping_attempts_.splice(stopping_attempts_.end(), attempts_, attempt);
  }
  stopping_attempts_.remove_if(std::mem_fn(&JobAttempt::is_finished));
  for (api::BackupAssignment& assignment : assignments)
    if (assignment.backup) attempts_.emplace_back(config_, store_, std::move(assignment));
}

void BackupDaemon::watch_bucket(const std::stop_token& stop) {
  api::ControlClient control_client{api::make_client_options(config_.access)};
  const std::stop_callback cancel_calls{stop, [&] { control_client.cancel_calls(); }};
  api::BackupClient client{control_client};
  const Bucket bucket{store_, config_.cipher, stop, config_.transfer_count_max};
  TimePoint scan_time = kImmediately;
  std::string last_error;
  do {
    try {
      bucket.has_object("probe");
      if (BootClock::now() < scan_time) continue;
      monitor_.set_unreadable_error(scan_catalog(bucket, client));
      scan_time = BootClock::now() + config_.scan_interval;
      last_error.clear();
    } catch (const Error& error) {
      if (!stop.stop_requested()) log_new_error("cannot scan the bucket", error, last_error);
    }
  } while (sleep_unless_stopped(std::min(kProbeInterval, config_.scan_interval), stop));
}

}  // namespace keel::backup
