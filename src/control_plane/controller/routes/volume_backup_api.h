#pragma once

#include <vector>

#include "control_plane/controller/server/request_executor.h"
#include "control_plane/metrics/metric_set.h"

namespace keel::controller {

// The requests about backups of volumes. No thread of a controller drives jobs and schedules: each
// request that changes them does, and the daemons' heartbeats.
class VolumeBackupApi : RequestExecutor {
 public:
  // `database` must outlive this object.
  explicit VolumeBackupApi(Database& database) : RequestExecutor(database) {}

  std::vector<Route> get_routes();
  // Adds nothing unless `controller_name` is the leader's.
  void collect_metrics(const std::string& controller_name, metrics::MetricSet& metrics);

 private:
  template <typename Request>
  std::string queue_job(Transaction (*plan)(const Context&, const Request&, std::uint64_t),
                        const ApiRequest& request);
  std::string show_backups(const ApiRequest& request);
  std::string show_backup(const ApiRequest& request);
  std::string show_jobs(const ApiRequest& request);
  std::string show_job(const ApiRequest& request);
  std::string cancel_job(const ApiRequest& request);
  std::string set_schedule(const ApiRequest& request);
  std::string show_schedules(const ApiRequest& request);
  std::string delete_schedule(const ApiRequest& request);
  std::string show_status(const ApiRequest& request);
  std::string remove_daemon(const ApiRequest& request);
  std::string exchange_heartbeat(const ApiRequest& request);
  std::string record_report(const ApiRequest& request);
  std::string update_catalog(const ApiRequest& request);
  // Commits cleanups, scheduled jobs and assignments, for a bounded time.
  void advance_jobs();
};

}  // namespace keel::controller
