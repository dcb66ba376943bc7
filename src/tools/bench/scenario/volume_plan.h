#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "data_plane/qos/settings.h"
#include "tools/bench/load/volume_load.h"
#include "tools/bench/scenario/part.h"
#include "tools/bench/scenario/scenario.h"

namespace keel::bench {

// One volume of a scenario, and what it is promised.
struct VolumePlan {
  const Group* group = nullptr;
  std::uint32_t index = 0;  // In its group. It is also the volume's rank for Group::volume_skew.

  std::string cluster_name;                       // Empty if the volume is another server's export.
  std::optional<std::string> host_name;           // For Group::is_assigned.
  std::string uri;                                // An NBD URI or a vhost-user socket, if any.
  qos::Settings qos;                              // A zero rate is not promised.
  Duration p99_budget{};                          // Zero if there is none.
  std::vector<std::string> replica_node_names;    // Sorted and distinct.
  std::optional<std::uint32_t> hot_stripe_index;  // For Group::hot_node_number.
  // The rate that Phase::load_share gives a closed-loop volume in the current phase, or zero.
  double scaled_rate_iops = 0;
  double rate_share = 1;  // That of the current phase.

  // Returns the name in reports: "<group>-<index>", or the group's name if it has one volume.
  std::string get_name() const;
  std::uint64_t get_size_bytes() const;
  // Returns the Poisson rate, or zero for a closed loop.
  double get_rate_iops() const;
  // Returns the reservation in requests of the group's size.
  double get_reserved_request_rate() const;
};

// Returns the volumes of `part`, with the rates that their groups override as `qos`. The scenario's
// volumes are assigned to the parts in turn.
std::vector<VolumePlan> plan_volumes(const Scenario& scenario, const Part& part = {});

// Throws Error with kInvalidArgument if the load contradicts the volume's role or reservation.
void validate_load(const VolumePlan& volume);
// The same if the volume's export is smaller than its working set and sparse range.
void check_export_size(const VolumePlan& volume, std::uint64_t size_bytes);

// `offsets` is the group's distribution, or null if the group is sequential.
Workload create_phase_workload(const VolumePlan& volume, const Phase& phase,
                               const ZipfDistribution* offsets, RandomEngine& random);

// Returns a workload that reads or writes the whole working set once.
Workload create_sweep_workload(const Group& group, Operation operation);
// The same for the extents of Group::sparse_range, which must not be empty.
Workload create_sparse_sweep_workload(const Group& group, Operation operation);
// Returns the workload of Group::overwrite_count. `offsets` has an index for each block.
Workload create_overwrite_workload(const Group& group, const ZipfDistribution& offsets);

}  // namespace keel::bench
