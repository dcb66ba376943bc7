#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "control_plane/controller/logic/metering/usage_queue.h"
#include "control_plane/controller/logic/monitoring/activity_table.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "control_plane/controller/server/request_executor.h"
#include "data_plane/qos/usage_auditor.h"

namespace keel::controller {

// The requests about volumes, leases and nodes. Each decodes its input, and runs a plan and a reply
// on the database.
class Api : RequestExecutor {
 public:
  // The arguments must outlive this object, which must outlive its routes.
  Api(Database& database, const Policy& policy) : RequestExecutor(database), policy_(policy) {}

  std::vector<Route> get_routes();
  const ActivityTable& get_activity() const { return activity_; }
  UsageQueue& get_usage_queue() { return usage_queue_; }
  std::uint64_t get_confinement_count() const { return confinement_count_; }

 private:
  std::string create_volume(const ApiRequest& request);
  void run_creations(const std::vector<Creation*>& creations);
  static bool try_merge_creations(std::vector<Creation*>& batch, std::vector<Creation*>& creations);
  std::string show_creation_preview(const ApiRequest& request);
  std::string update_volume(const ApiRequest& request);
  std::string show_volume(const ApiRequest& request);
  std::string delete_volume(const ApiRequest& request);
  std::string attach_volume(const ApiRequest& request);
  std::string report_leases(const ApiRequest& request);
  std::string show_lease_digest(const ApiRequest& request);
  std::string detach_volume(const ApiRequest& request);
  std::string show_lost_stripes(const ApiRequest& request);
  std::string salvage_volume(const ApiRequest& request);
  std::string show_host_volumes(const ApiRequest& request);
  std::string release_host(const ApiRequest& request);
  std::string show_volume_activity(const ApiRequest& request);
  std::string show_cluster_activity(const ApiRequest& request);
  std::string update_recovery_settings(const ApiRequest& request);
  std::string upgrade_cluster(const ApiRequest& request);
  std::string record_heartbeat(const ApiRequest& request);
  std::string exchange_heartbeat(const ApiRequest& request, api::Heartbeat& heartbeat);
  std::string audit_usage(const ApiRequest& request);
  void record_confinement(VolumeId volume_id, LeaseEpoch lease_epoch);
  std::string change_node_state(api::NodeState state, const ApiRequest& request);

  const Policy& policy_;
  ActivityTable activity_;
  UsageQueue usage_queue_;
  std::mutex auditor_mutex_;
  qos::UsageAuditor auditor_{std::bind_front(&Api::record_confinement, this)};
  std::atomic<std::uint64_t> confinement_count_{0};
  // Concurrent creations conflict on the admission record, so those of one controller share a
  // transaction.
  Batcher<std::vector<Creation*>, void> creations_{std::bind_front(&Api::run_creations, this),
                                                   try_merge_creations};
};

}  // namespace keel::controller
