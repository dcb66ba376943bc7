#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>
#include <set>

#include "control_plane/controller/logic/repair/repair_planner.h"
#include "fleet/model/fleet_options.h"

namespace keel::fleet {

// The lowest and the highest node, as ratios to the mean.
struct Spread {
  double minimum = 0;
  double maximum = 0;
};

struct Balance {
  Spread iops;
  Spread bytes;
};

// The compute hosts that have a member on one store, which is its connection count for each core
// of a host.
struct FanIn {
  double mean = 0;
  std::size_t maximum = 0;
};

struct CopySummary {
  Duration duration{};  // From the first candidate to the last swap.
  std::uint64_t member_count = 0;
  std::uint64_t copied_bytes = 0;
  std::set<std::string> source_nodes;
  std::set<std::string> target_nodes;
  std::vector<Duration> copy_times;  // Of each replica, from the start of the run to its swap.
};

// The controller's placement, admission, repair and rebalancing on virtual time. Nodes are only
// heartbeats. Every volume has a holder, whose copies share the recovery limit of their two stores.
class Fleet {
 public:
  explicit Fleet(const FleetOptions& options);

  void add_nodes(std::uint32_t node_count);
  void stop_nodes(std::uint32_t first_index, std::uint32_t node_count);
  // The node reports that the device of its last shard has failed.
  void fail_disk(std::uint32_t node_index);
  // Stops at the first refusal, and returns whether there was none.
  bool create_volumes(std::uint32_t volume_count);

  // Runs until no member has to move or to be replaced. `written_fraction` of each stripe has data.
  CopySummary run_until_settled(double written_fraction);

  api::ClusterStatus get_status();
  Balance measure_balance();
  FanIn measure_fan_in() const;
  // Counts the stripes that do not have members in three failure domains on running nodes.
  std::uint64_t count_exposed_stripes();

 private:
  controller::Context get_context();
  void commit_transaction(const controller::Transaction& transaction);
  void send_heartbeats();
  void plan_repairs();
  // Returns whether any copy is in progress.
  bool advance_copies(double written_fraction, TimePoint start_time, CopySummary& summary);
  void report_swaps(const controller::VolumeRecord& volume,
                    const std::vector<std::size_t>& stripe_indexes);

  const FleetOptions options_;
  // The holders send no periodic reports.
  const controller::Policy policy_{.space_overcommit = kSpaceOvercommit,
                                   .stores_per_host = options_.stores_per_host,
                                   .holder_timeout = 10'000h};
  const wire::ClusterSecret secret_{};
  const std::shared_ptr<security::ClusterKeys> cluster_keys_ =
      std::make_shared<security::ClusterKeys>(std::vector<std::string>{"key"});
  std::mt19937_64 random_;
  TimePoint now_{1h};
  controller::ClusterState state_;
  controller::RepairPlanner planner_{"leader"};
  std::vector<api::Heartbeat> nodes_;
  std::set<std::uint32_t> stopped_node_indexes_;
  absl::flat_hash_map<MemberId, double> copied_bytes_;  // By candidate.
};

}  // namespace keel::fleet
