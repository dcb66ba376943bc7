#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "control_plane/api/heartbeat.h"
#include "control_plane/api/upgrade.h"

namespace keel::api {

enum class NodeState : std::uint8_t {
  kActive,
  // The node receives no new members, and its members are replaced.
  kDraining,
  // Like kDraining, but it does not count toward the cluster's health. Once it has no members, its
  // heartbeats fail with kConflict until it returns with empty devices.
  kRemoved,
  // Holders leave it out of their pairs, and its members are not replaced while it is silent.
  kMaintenance,
};

// Returns the value in snake case, such as "draining".
std::string_view to_string(NodeState state);

struct StoreInfo {
  StoreHeartbeat heartbeat;  // The latest one.
  std::uint64_t replica_count = 0;
  std::uint64_t witness_count = 0;
  std::uint64_t booked_iops = 0;  // What admission compares with heartbeat.capacity_iops.
  std::uint64_t booked_bytes = 0;
  std::uint32_t shard_index = 0;   // The position of its [[shard]] table, from 0.
  std::uint64_t member_count = 0;  // Zero ends a drain.
  bool is_draining = false;        // Whatever the state of its node.
  bool is_hung = false;            // Its node is up, and has no new report of it.
};

struct NodeInfo {
  std::string name;
  std::string failure_domain;
  NodeState state = NodeState::kActive;
  bool is_up = false;
  std::uint64_t instance_id = 0;   // The instance_id of the latest heartbeat.
  std::uint64_t member_count = 0;  // On its current and former stores. Zero ends a drain.
  std::vector<StoreInfo> stores;
  // For a node in maintenance, this counts the stripes that its stop would stall or leave without
  // two members.
  std::optional<std::uint64_t> dependent_stripe_count;
  std::vector<OfflineShard> offline_shards;
  Release release;
};

// The combined progress of resyncs, rebuilds, drains and moves.
struct RecoveryProgress {
  std::uint64_t remaining_bytes = 0;  // An estimate.
  std::uint64_t bytes_per_second = 0;
  std::optional<std::uint64_t> remaining_seconds;  // Absent while nothing is being copied.
};

enum class RestorePhase : std::uint8_t {
  kWriting,     // `keel controller restore` has not written all records. Controllers do not serve.
  kCollecting,  // Nodes and holders report what they have. Volumes cannot be changed or attached.
  kVerifying,   // The operator has confirmed that all nodes are present.
  kFinished,
};

std::string_view to_string(RestorePhase phase);

struct RestoreStatus {
  RestorePhase phase = RestorePhase::kFinished;
  std::uint64_t unreported_node_count = 0;
  std::uint64_t unverified_volume_count = 0;
  std::uint64_t claimed_volume_count = 0;  // The unverified ones whose holder has reported.
  // Members that belong to no volume once the restore has finished. They are kept until discarded.
  std::uint64_t orphan_member_count = 0;
  std::uint64_t orphan_bytes = 0;
};

struct ClusterStatus {
  // Every etcd member, controller and node is up, there is at least one node, none is draining or
  // in maintenance, no store is full, and every volume is clean.
  bool is_healthy = false;
  std::vector<std::string> problems;  // Why it is not healthy, as sentences. It may be incomplete.
  std::optional<std::string> leader;  // The controller that repairs.
  Revision revision{};
  // Every node and controller has sent a heartbeat at this revision or later.
  Revision heartbeat_revision{};

  std::uint64_t node_count = 0;  // The count excludes removed nodes.
  std::uint64_t up_node_count = 0;
  std::uint64_t volume_count = 0;
  std::uint64_t attached_volume_count = 0;
  std::uint64_t stripe_count = 0;
  std::uint64_t unconfirmed_stripe_count = 0;
  std::uint64_t degraded_stripe_count = 0;
  std::uint64_t unavailable_stripe_count = 0;
  std::uint64_t replacement_count = 0;  // Stripes that have a candidate, other than for a move.
  // These members move for the rebalancer or for a volume's increase, or are third copies that are
  // being added.
  std::uint64_t moving_member_count = 0;
  // Shards whose reserved demand was above their capacity at their last heartbeat.
  std::uint64_t overloaded_shard_count = 0;
  RecoveryProgress recovery;
  RestoreStatus restore;
  FeatureLevel feature_level = kFirstFeatureLevel;
  std::vector<ReleaseCount> releases;
  // Those of BackupStatus. They affect no volume, and so not is_healthy.
  std::vector<std::string> backup_problems;

  // Capacities are sums over the active nodes that are up.
  std::uint64_t capacity_iops = 0;
  std::uint64_t overcommitted_iops = 0;  // The part of it that comes from capacity_iops_min.
  std::uint64_t reserved_iops = 0;       // The sum of all volumes' reservations.
  // reserved_iops plus what admission would still accept in evenly spread volumes.
  std::uint64_t reservable_iops = 0;
  // The same if those volumes have three copies.
  std::uint64_t three_copy_reservable_iops = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t booked_bytes = 0;  // All replicas count, as in used_bytes.
  std::uint64_t used_bytes = 0;
};

}  // namespace keel::api
