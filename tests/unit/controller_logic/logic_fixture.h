#pragma once

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/repair/nodes.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "support/control_messages.h"
#include "support/error_matchers.h"

namespace keel::controller {

using test::kGiB;
using test::make_clean_report;

// Drives the decisions as the daemon does, with `state` as both the cache and the database.
class LogicTest : public testing::Test {
 protected:
  Context get_context() { return get_context(state); }
  Context get_context(const ClusterState& cache) {
    return {cache, policy, cluster_secret, cluster_keys, now, std::ref(random)};
  }

  // Returns whether the transaction's conditions held.
  bool commit_transaction(const Transaction& transaction);
  void execute_plan(const std::function<Transaction(const Context&)>& plan);

  void add_nodes(unsigned node_count);
  api::HeartbeatReply send_heartbeat(std::size_t node_index);
  // Sends a heartbeat with a higher generation of each store, as a node with working devices does.
  api::HeartbeatReply send_new_report(std::size_t node_index);
  void restart_node(std::size_t node_index);
  void wipe_node(std::size_t node_index);
  // Lets time pass in steps of at most 1 s, each with a heartbeat of every node that is not silent.
  void advance_time(Duration duration);
  std::size_t get_node_index(StoreId store_id) const;
  void set_node_state(std::size_t node_index, api::NodeState node_state);

  const VolumeRecord& create_volume(api::CreateVolumeRequest request);
  const VolumeRecord& create_small_volume(const std::string& name, std::uint32_t stripe_count = 1) {
    return create_volume({.name = name, .size_bytes = kGiB, .stripe_count = stripe_count});
  }
  // Creates volumes until admission refuses one, and returns the refusal.
  std::string fill_cluster(api::CreateVolumeRequest request);
  const StripeRecord& get_stripe(const std::string& name = "a") const {
    return state.get_volume(name).stripes.front();
  }

  wire::Lease attach_volume(api::AttachRequest request);
  wire::Lease attach_volume(const std::string& name = "a") {
    return attach_volume({.volume_name = name, .holder = "host"});
  }
  api::LeaseUpdate send_report(const wire::LeaseReport& report, Revision grants_revision = {});
  // Returns the volume's lease with its current grants.
  wire::Lease get_lease(const std::string& name = "a") {
    return build_lease(get_context(), state.get_volume(name));
  }
  void detach_volume(const wire::LeaseReport& report);

  api::ClusterStatus get_status() { return get_cluster_status(get_context()); }
  void expect_distinct_domains(const VolumeRecord& volume) const;

  Policy policy;
  wire::ClusterSecret cluster_secret{1, 2, 3};
  std::shared_ptr<security::ClusterKeys> cluster_keys =
      std::make_shared<security::ClusterKeys>(std::vector<std::string>{"key"});
  ClusterState state;
  TimePoint now{1h};
  std::mt19937_64 random{1};
  std::vector<api::Heartbeat> nodes;
  std::set<std::size_t> silent_nodes;
  std::set<std::size_t> hung_nodes;  // Their heartbeats repeat the last reports of their stores.
};

}  // namespace keel::controller
