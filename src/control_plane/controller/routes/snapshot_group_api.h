#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "control_plane/api/snapshot_group.h"
#include "control_plane/controller/logic/leases/barrier_table.h"
#include "control_plane/controller/routes/snapshot_events.h"
#include "control_plane/controller/server/request_executor.h"
#include "control_plane/metrics/metric_set.h"

namespace keel::controller {

// The requests about snapshot groups, and the barriers of their holders.
class SnapshotGroupApi : RequestExecutor {
 public:
  // The arguments must outlive this object.
  SnapshotGroupApi(Database& database, SnapshotEvents& events)
      : RequestExecutor(database), events_(events) {}

  std::vector<Route> get_routes();
  void collect_metrics(metrics::MetricSet& metrics) const;

 private:
  std::string create_group(const ApiRequest& request);
  std::string show_group(const ApiRequest& request);
  std::string show_groups(const ApiRequest& request);
  std::string delete_group(const ApiRequest& request);
  std::string clone_group(const ApiRequest& request);
  std::string roll_back_group(const ApiRequest& request);
  std::string wait_at_barriers(const ApiRequest& request);

  std::vector<std::string> list_awaited_volumes(const ClusterState& state,
                                                const api::SnapshotGroupInfo& group);

  SnapshotEvents& events_;
  std::atomic<std::uint64_t> complete_group_count_ = 0;
  std::atomic<std::uint64_t> failed_group_count_ = 0;
  std::atomic<std::uint64_t> total_pause_us_ = 0;

  std::mutex mutex_;
  std::condition_variable barriers_changed_;
  BarrierTable barriers_;
  std::size_t waiting_request_count_ = 0;
};

}  // namespace keel::controller
