#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/model/volume_activity.h"
#include "data_plane/qos/settings.h"

// What volumes are doing, and where their requests spend their time. See docs/design/qos.md.

namespace keel::api {

inline constexpr std::uint32_t kActivityCountMax = 100'000;

// What contributes the most to a volume's latency.
enum class Bottleneck : std::uint8_t {
  kIopsCap,
  kBandwidthCap,
  kClientQueue,
  kNetwork,
  kShardQueue,
  kMedia,
  kFailover,
  kStalled,  // The volume has requests, has completed none, and is not at its cap.
};

// Returns the value in snake case, such as "iops_cap".
std::string_view to_string(Bottleneck bottleneck);

// What a volume is promised. controller::PromiseMonitor decides when one is missed.
enum class Promise : std::uint8_t { kAvailability, kCap, kReservation, kLatency };

inline constexpr std::array kPromises{Promise::kAvailability, Promise::kCap, Promise::kReservation,
                                      Promise::kLatency};

std::string_view to_string(Promise promise);

// Why a shard, and with it a node's disk, is taken to delay a volume.
enum class FaultCause : std::uint8_t {
  // The largest part of its round trips above the budget.
  kNetwork,
  kShardQueue,
  kMedia,
  kExcluded,     // The holder has failed over from it.
  kUnreachable,  // Its store is down, or has lost a member of the volume.
};

std::string_view to_string(FaultCause cause);

struct ShardFault {
  std::string node_name;
  std::uint32_t shard_index = 0;
  FaultCause cause = FaultCause::kMedia;
  // The shard's round trips above the budget, and their mean. Both are zero for kExcluded and
  // kUnreachable.
  std::uint64_t slow_round_trip_count = 0;
  std::uint64_t mean_round_trip_us = 0;

  bool operator==(const ShardFault&) const = default;
};

// One interval of about a second.
struct IntervalSummary {
  std::uint64_t age_ms = 0;  // The time since the controller received the interval.
  std::uint64_t iops = 0;
  std::uint64_t bytes_per_second = 0;
  std::uint64_t busy_per_second = 0;
  std::uint64_t pending_request_count = 0;
  std::uint64_t read_p99_us = 0;
  std::uint64_t write_p99_us = 0;
  StageTimes mean_latency;
  Bottleneck bottleneck = Bottleneck::kStalled;
  std::uint64_t slow_round_trip_count = 0;  // See VolumeActivity.
  std::vector<ShardFault> faults;

  // Returns the higher p99, and for a stalled volume, the length of an interval.
  std::uint64_t get_p99_us() const;
};

IntervalSummary summarize_interval(const VolumeActivity& activity, const qos::Settings& qos);

struct ActivityInfo {
  std::string name;
  std::string tenant;
  std::optional<std::string> holder;
  qos::Settings qos;
  std::uint64_t p99_budget_us = 0;
  std::optional<IntervalSummary> current;  // Absent if the volume is idle.
  // The interval with the highest p99. It is forgotten after ten minutes.
  std::optional<IntervalSummary> worst;
  std::vector<Promise> missed_promises;  // The list covers about the last 30 s.
};

enum class ActivityOrder : std::uint8_t {
  kIops,
  kBandwidth,
  kP99,     // Relative to the budget.
  kMissed,  // By the number of missed promises.
};

// Throws Error with kInvalidArgument unless `text` is "iops", "bandwidth", "p99" or "missed".
ActivityOrder parse_activity_order(std::string_view text);
std::string_view to_string(ActivityOrder order);

// The volumes that a ClusterActivity covers.
struct ActivityFilter {
  bool is_one_tenant = false;            // That of the request. A tenant's token implies it.
  std::optional<std::string> node_name;  // Only those with a replica there.
};

struct ClusterActivity {
  // Over all volumes that are not idle, including those that `volumes` omits.
  std::uint64_t active_volume_count = 0;
  std::uint64_t iops = 0;
  std::uint64_t bytes_per_second = 0;
  std::vector<ActivityInfo> volumes;  // Each has a current interval.
};

// Keeps the `count_max` highest of `volumes`, the highest first. Each must have a current interval.
void keep_highest(std::vector<ActivityInfo>& volumes, ActivityOrder order, std::size_t count_max);

// A holder reports to one controller at a time, so these combine the answers of all controllers.
// There must be at least one.
ActivityInfo merge_activity(std::vector<ActivityInfo> answers);
ClusterActivity merge_activity(std::vector<ClusterActivity> answers);

}  // namespace keel::api
