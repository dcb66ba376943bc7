#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tools/bench/load/volume_load.h"
#include "tools/bench/report/windows.h"
#include "tools/bench/scenario/scenario.h"
#include "tools/bench/scenario/volume_plan.h"

// The results of a run, and how measurements are reduced to them.

namespace keel::bench {

// A p99 of fewer samples is too noisy to judge, so slower volumes are pooled.
inline constexpr std::uint64_t kPoolSampleCountMin = 10'000;
// The most that a volume may complete in one second, as a multiple of its caps.
inline constexpr double kCapRatioMax = 1.05;

// The target for the requests that are in flight when a node is killed.
inline constexpr Duration kInFlightLatencyTarget = 10ms;

struct LatencySummary {
  std::uint64_t sample_count = 0;
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration maximum{};
};

// The result of one volume, or the total of several. Ratios and verdicts are those of the worst.
struct LoadReport {
  std::string name;
  double offered_iops = 0;  // Zero in a closed loop.
  double iops = 0;
  double bytes_per_second = 0;
  LatencySummary read_latency;
  LatencySummary write_latency;
  LatencySummary latency;       // Of both.
  LatencySummary busy_latency;  // Of the arrivals that an overload dropped.
  Duration longest_stall{};
  Duration longest_stall_start{};  // On the time scale of Fault::time.

  // The worst sliding 1 s window divided by the promised rate.
  std::optional<double> iops_cap_ratio;
  std::optional<double> bandwidth_cap_ratio;
  std::optional<double> backlogged_cap_ratio;  // Of the tighter cap, without the warm-up.
  std::optional<double> submission_cap_ratio;  // Of the tighter cap, in what the client sent.
  std::optional<double> reservation_ratio;     // Empty unless the volume was backlogged.
  // The higher p99 of the volume's read pool and write pool, divided by its budget.
  std::optional<double> p99_budget_ratio;

  std::uint64_t failover_count = 0;
  std::uint64_t action_count = 0;
  std::uint64_t busy_count = 0;
  std::uint64_t changed_bytes = 0;              // Of the distinct blocks that were written.
  std::vector<std::string> replica_node_names;  // Empty in a total.

  // Returns those of "p99", "cap" and "reservation" that were not met.
  std::vector<std::string_view> list_missed_promises() const;
};

// Victims of one group that share a p99 for one operation. A pool has kPoolSampleCountMin samples
// unless the whole group has fewer.
struct PoolReport {
  std::string group_name;
  Operation operation = Operation::kRead;
  std::vector<std::string> volume_names;
  LatencySummary latency;
  Duration p99_budget{};  // Zero if there is none.
  // Set for the group's worst pool: its p99 divided by that of the worst pool in the baseline.
  std::optional<double> baseline_ratio;

  std::optional<double> get_budget_ratio() const;
};

struct GroupReport {
  Role role = Role::kVictim;
  LoadReport total;
  std::vector<LoadReport> volumes;
  // For victims only, the highest p99 first.
  std::vector<PoolReport> read_pools;
  std::vector<PoolReport> write_pools;
  // For victims only, with Phase::has_windows.
  std::vector<WindowReport> read_windows;
  std::vector<WindowReport> write_windows;

  const PoolReport* find_worst_pool(Operation operation) const;
};

struct FaultReport {
  Fault fault;          // With the time at which it really started.
  Duration duration{};  // How long the action took.
};

// What happened after a fault that restores a node.
struct RecoveryReport {
  // From the start of the last fault until the cluster was healthy, if that was within the phase.
  std::optional<Duration> duration;
  // What nodes sent to each other since the previous RecoveryReport.
  std::uint64_t resync_bytes = 0;
};

// What one part of a merged run did in a phase.
struct PartReport {
  // The part died, has no file, or was late for the whole phase. It offered its load in vain.
  bool is_missing = false;
  Duration start_delay{};  // By how much it was late for the end of the warm-up.
  LoadReport total;
  LatencySummary generator_lateness;
  Counters counters;
};

struct PhaseReport {
  Phase phase;
  Duration health_wait{};
  TimePoint start_time;  // Of the measurement. It is zero in a report that is merged from parts.
  std::vector<FaultReport> faults;
  std::optional<RecoveryReport> recovery;
  // From the first fault to the completion of each request that was in flight then.
  LatencySummary in_flight_latency;
  std::uint64_t timely_in_flight_count = 0;  // Of those, the ones within kInFlightLatencyTarget.
  std::vector<GroupReport> groups;
  LoadReport total;
  LatencySummary generator_lateness;
  std::vector<double> worker_utilizations;  // Empty in a report that is merged from parts.
  Counters counters;                        // From the start of the warm-up to the last completion.
  std::vector<PartReport> parts;            // By Part::index. Only a merged report has them.

  // Returns the pool that is highest against its budget or, without budgets, in absolute terms.
  const PoolReport* find_worst_pool(Operation operation) const;
  // Returns null if the volume had no load in this phase.
  const LoadReport* find_volume(const VolumePlan& volume) const;
};

struct Report {
  std::string interface_name;
  std::uint64_t random_seed = 0;
  unsigned worker_count = 0;
  std::vector<unsigned> worker_cpus;  // Empty if the workers were not pinned.
  // Of the whole cluster, once the volumes exist.
  std::uint64_t reserved_iops = 0;
  std::uint64_t reservable_iops = 0;
  std::uint64_t storage_core_count = 0;  // Zero if unknown.
  std::uint64_t volume_count = 0;
  std::uint64_t refused_volume_count = 0;
  std::string first_refusal;
  std::uint64_t working_set_bytes = 0;
  std::vector<PhaseReport> phases;

  std::uint64_t checked_block_count = 0;
  std::uint64_t error_count = 0;  // Failed requests and wrong blocks.
  std::string first_error;

  const PhaseReport* find_phase(std::string_view name) const;
};

struct VolumeResult {
  const VolumePlan* plan = nullptr;
  const Measurement* measurement = nullptr;
  std::uint64_t failover_count = 0;
  const LatencyTimeline* timeline = nullptr;  // Volumes of one group may share it.
};

// `results` has the volumes of each group next to each other. `baseline` may be null.
PhaseReport summarize_phase(const Phase& phase, std::span<const VolumeResult> results,
                            const PhaseReport* baseline);

}  // namespace keel::bench
