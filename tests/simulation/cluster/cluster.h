#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "simulation/cluster/simulated_client.h"

namespace keel::simulation {

struct ClusterOptions {
  // The options of a small, fast cluster that admits every volume.
  ClusterOptions();

  std::uint32_t node_count = 3;
  QuorumLayout layout = kTwoCopies;  // The default of volumes, which also limits the faults.
  std::uint32_t client_count = 3;
  std::uint64_t disk_bytes = std::uint64_t{1} << 20;
  std::uint64_t disk_limit_bytes = std::uint64_t{1} << 30;
  NodeOptions node;
  ClientOptions client;
  controller::Policy policy;
};

// Nodes, clients, the controller with its repair client, and volumes. Node i is HostId{i}.
class Cluster {
 public:
  // Returns when every node serves, or after reporting a violation.
  Cluster(Context& context, const ClusterOptions& options);

  Context& get_context() const { return context_; }
  const ClusterOptions& get_options() const { return options_; }
  ControlPlane& get_control_plane() { return control_plane_; }
  std::deque<SimulatedNode>& get_nodes() { return nodes_; }
  std::deque<SimulatedClient>& get_clients() { return clients_; }
  std::list<TrackedVolume>& get_volumes() { return volumes_; }
  TrackedVolume& draw_volume();
  // Includes the volumes that rollbacks have replaced.
  std::size_t get_created_volume_count() const { return volumes_.size() + predecessors_.size(); }
  std::vector<HostId> list_hosts() const;

  // The size defaults to that of `layout`.
  TrackedVolume& create_volume(api::CreateVolumeRequest request, RegisterLayout layout);
  // Returns the volume through which a session attaches a snapshot. It has a record only while it
  // is attached, and get_volumes() omits it.
  TrackedVolume& add_reader(const TrackedVolume& parent, std::string_view snapshot_name);
  // Returns the successor, which takes the name of `volume` and its position in get_volumes().
  // `volume` keeps a record only while it has snapshots. Throws Error if the controller refuses.
  TrackedVolume& roll_back_volume(TrackedVolume& volume,
                                  const controller::SnapshotRecord& snapshot);
  // Does nothing if the controller refuses.
  void update_volume(const TrackedVolume& volume, api::UpdateVolumeRequest request);
  const controller::VolumeRecord& get_record(const TrackedVolume& volume) const;
  const controller::VolumeRecord* find_record(const TrackedVolume& volume) const;
  // Returns the node that has or had `store_id`.
  SimulatedNode& get_store_node(StoreId store_id);
  // Returns the clients' sessions of `volume` that hold a lease, current or not.
  std::vector<LeaseSession*> list_holders(const TrackedVolume& volume) const;

  void set_node_state(const SimulatedNode& node, api::NodeState state);
  // Drains or activates the node's only shard. Returns false if the controller refuses.
  bool set_shard_state(const SimulatedNode& node, api::NodeState state);
  // A controller that goes down loses its repair leases.
  void set_controller_available(bool is_available);

  // While this is set, expect_progress also allows for replacement_timeout if a takeover reports
  // that it waits for an absent member, and another member has restarted or never accepted a view.
  void set_abandonment_allowed(bool is_allowed) { is_abandonment_allowed_ = is_allowed; }

  // Runs the loop. Returns false after a violation, or if `condition` stays false for `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  bool run_for(Duration duration);
  // Like run_until, but a timeout is a violation, which names `expectation`. It evaluates
  // `condition` less and less often.
  bool expect_progress(std::string_view expectation, const std::function<bool()>& condition);

 private:
  bool has_waiting_takeover();
  void plan_repairs();
  void hold_repair_leases(const std::vector<wire::Lease>& leases);

  Context& context_;
  const ClusterOptions options_;
  ControlPlane control_plane_;
  std::list<TrackedVolume> volumes_;
  std::list<TrackedVolume> predecessors_;
  std::deque<TrackedVolume> readers_;
  std::deque<SimulatedNode> nodes_;
  std::deque<SimulatedClient> clients_;
  SimulatedClient repair_client_;
  bool is_abandonment_allowed_ = false;
  std::optional<controller::RepairPlanner> repair_planner_;
  std::map<VolumeId, LeaseEpoch> repair_epochs_;  // The latest that the repair client has held.
};

}  // namespace keel::simulation
