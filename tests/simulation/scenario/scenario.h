#pragma once

#include <vector>

#include "simulation/cluster/cluster.h"

namespace keel::simulation {

struct VolumeScenario {
  api::CreateVolumeRequest request;
  RegisterLayout layout;
};

struct WorkloadScenario {
  std::uint32_t burst_count = 0;  // Beside the bursts that precede faults.
  std::uint32_t burst_request_count_max = 0;
  // Of one holder.
  std::uint32_t queue_depth_max = 0;
  std::uint32_t request_block_count_max = 0;
  // That a former holder joins a burst. One that stays idle keeps its view, and so can still read.
  double former_holder_probability = 0;
  double read_probability = 0;
  double trim_probability = 0;
  double unaligned_probability = 0;
};

// Everything that a seed decides before a run starts, except for the kinds of faults.
struct Scenario {
  ClusterOptions cluster;
  NetworkOptions network;
  ControlFaults control_faults;
  std::int64_t clock_drift_ppm = 0;
  std::vector<VolumeScenario> volumes;
  WorkloadScenario workload;
  std::uint32_t snapshot_action_count = 0;  // Creations, clones and deletions.

  Duration late_burst_delay{};  // From an attach to the last burst that follows it.
  Duration fault_period{};
  std::uint32_t fault_count = 0;
  Duration fault_duration_max{};
  // The stores are too small for the volumes.
  bool has_small_stores = false;
  // A shard reserves space for a full window of writes, but at most a quarter of its store. The
  // writes in flight may exceed that in a small store, which then runs out of space entirely.
  bool exceeds_space_reserve = false;
  bool has_read_interruptions = false;
  bool has_bit_rot = false;
  bool has_old_data = false;
  // Volumes change between two and three copies. The faults are those that two must survive.
  bool converts_volumes = false;
  // Of the acknowledgements that are checked against recovered disks.
  double durability_check_probability = 0;
};

// The volumes of a run.
enum class CopyMode : std::uint8_t { kTwo, kThree, kConverting };

Scenario draw_scenario(Random& random, CopyMode mode);

}  // namespace keel::simulation
