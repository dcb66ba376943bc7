#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/time.h"
#include "common/config/table.h"
#include "tools/bench/load/volume_load.h"

// A scenario file. docs/reference/bench.md describes the keys, their defaults and their limits.

namespace keel::bench {

enum class Role : std::uint8_t {
  kVictim,     // Offers at most its reservation, and is judged against its p99 budget.
  kAggressor,  // Offers any load.
};

std::string_view to_string(Role role);

// Volumes with the same settings and the same kind of load.
struct Group {
  std::string name;
  Role role = Role::kVictim;
  std::uint32_t volume_count = 1;
  std::vector<unsigned> worker_indexes;  // The volumes are assigned to these in turn.

  // The volumes' sizes are distributed log-uniformly between these two.
  std::uint64_t size_bytes = 0;
  std::uint64_t size_bytes_max = 0;
  std::string tier;
  std::optional<std::uint64_t> reservation_iops;
  std::optional<std::uint64_t> limit_iops;
  std::optional<std::uint64_t> limit_bytes_per_second;
  std::optional<std::uint64_t> weight;
  std::optional<std::uint32_t> stripe_count;
  std::optional<std::uint32_t> copy_count;

  // The prefix of each volume, to which all requests go unless they fit an extent of sparse_range.
  std::uint64_t working_set_bytes = 0;
  SparseRange sparse_range;
  bool is_prefilled = true;
  std::uint32_t overwrite_count = 0;  // Random single-block writes per block, before the phases.
  std::uint64_t request_bytes = kBlockBytes;  // The smallest size.
  SizeMix size_mix;
  std::optional<Operation> metadata_operation;
  // The Poisson rate of the busiest volume. At most one is positive; neither in a closed loop.
  double rate_iops = 0;
  double reservation_share = 0;
  std::optional<std::uint32_t> depth;  // Always set in a closed loop.
  std::optional<double> read_share;    // Overrides Phase::read_share.
  double volume_skew = 0;              // Zipf exponents.
  double block_skew = 0;
  bool is_sequential = false;
  HotSpot hot_spot;
  // The first hot stripe has a replica on this node. By default, it is the volume's index.
  std::optional<unsigned> hot_node_number;
  Duration burst_interval{};
  Duration burst_jitter{};
  PeriodicAction action = PeriodicAction::kNone;
  Duration action_interval{};

  // Each volume is assigned to a compute host, which stands for its part or its client.
  bool is_assigned = false;
  // Each volume has a native client of its own, whatever the interface. Its workers serve no other
  // kind of group.
  bool has_own_client = false;
  bool skips_backoff = false;       // That client reconnects without a delay.
  bool skips_pacing = false;        // That client has no cap gates.
  bool falsifies_counters = false;  // That client tells each shard that no other serves it.

  bool has_own_context = false;        // Native API: an IoContext for each volume.
  std::uint32_t connection_count = 1;  // NBD: for each volume.
  bool sends_flushes = false;          // NBD: one after each write.

  // Returns the unit in which the volume's contents are generated and checked.
  std::uint32_t get_block_bytes() const {
    return std::min<std::uint64_t>(request_bytes, kBlockBytes);
  }
  std::uint64_t get_sparse_data_bytes() const {
    return sparse_range.get_block_count() * kBlockBytes;
  }
  std::uint64_t get_data_bytes() const { return working_set_bytes + get_sparse_data_bytes(); }
  // Returns the size of the data that the smallest requests go to.
  std::uint64_t get_addressed_bytes() const {
    return sparse_range.extent_count > 0 ? get_sparse_data_bytes() : working_set_bytes;
  }
  bool is_open_loop() const { return rate_iops > 0 || reservation_share > 0; }
};

enum class FaultAction : std::uint8_t {
  kKill,
  kPause,
  kResume,
  kStart,
  kWipe,
  kIsolate,
  kReconnect
};

std::string_view to_string(FaultAction action);

struct Fault {
  Duration time{};  // After the warm-up.
  FaultAction action = FaultAction::kKill;
  unsigned node_number = 0;

  bool restores_node() const;
  bool needs_partition_command() const;
};

struct Phase {
  std::string name;
  // How long to wait for a healthy cluster before the phase starts. Zero does not wait.
  Duration health_timeout{};
  Duration warm_up{};
  Duration duration{};
  Duration drain_time{};  // With several parts: from the phase's end to the next one's warm-up.
  std::vector<std::string> group_names;
  double read_share = 0;
  double rate_share = 1;  // Of the rate that an open-loop group states.
  // Closed-loop volumes run an open loop at load_share of their rate in this earlier phase, if any.
  std::string load_phase;
  double load_share = 0;
  bool has_windows = false;   // Whether the victims' p99 is reported for each window of 1 s.
  std::string baseline;       // An earlier phase to compare p99 with, or empty.
  std::vector<Fault> faults;  // In the order of time.
};

struct Scenario {
  std::vector<Group> groups;
  std::vector<Phase> phases;
  std::uint32_t checksum = 0;  // Of the file, without its whitespace.

  // Returns one more than the highest worker index.
  unsigned get_worker_count() const;
  std::vector<Fault> list_faults() const;
};

// Both throw Error with kInvalidArgument.
Scenario read_scenario(const config::Table& root);
Scenario load_scenario(const std::filesystem::path& path);

}  // namespace keel::bench
