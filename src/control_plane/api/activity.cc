#include "control_plane/api/activity.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/base/ids.h"
#include "keel/status.h"

namespace keel::api {
namespace {

constexpr std::uint64_t kSecondUs = 1'000'000;
constexpr auto kOrderNames =
    std::to_array<std::string_view>({"iops", "bandwidth", "p99", "missed"});

double get_ratio(std::uint64_t value, std::uint64_t reference) {
  return reference == 0 ? 0 : static_cast<double>(value) / static_cast<double>(reference);
}

Bottleneck find_bottleneck(const IntervalSummary& summary, const qos::Settings& qos) {
  using enum Bottleneck;
  const StageTimes& times = summary.mean_latency;
  const Bottleneck cap = get_ratio(summary.iops, qos.limit_iops) >=
                                 get_ratio(summary.bytes_per_second, qos.limit_bytes_per_second)
                             ? kIopsCap
                             : kBandwidthCap;
  using Part = std::pair<std::uint64_t, Bottleneck>;
  const Part remote = std::max<Part>({{times.network_us, kNetwork},
                                      {times.shard_queue_us, kShardQueue},
                                      {times.media_us, kMedia}});
  // A shard queues one credit window of a volume, and the rest of that queue is in the client.
  if (remote.second == kShardQueue) {
    return std::max<Part>({{times.own_cap_us, cap},
                           {times.failover_us, kFailover},
                           {remote.first + times.client_queue_us, kShardQueue}})
        .second;
  }
  return std::max<Part>({{times.own_cap_us, cap},
                         {times.failover_us, kFailover},
                         {times.client_queue_us, kClientQueue},
                         remote})
      .second;
}

double get_rank(const ActivityInfo& volume, ActivityOrder order) {
  const IntervalSummary& interval = volume.current.value();
  if (order == ActivityOrder::kMissed) return volume.missed_promises.size();
  if (order == ActivityOrder::kP99) return get_ratio(interval.get_p99_us(), volume.p99_budget_us);
  return static_cast<double>(order == ActivityOrder::kIops ? interval.iops
                                                           : interval.bytes_per_second);
}

}  // namespace

std::uint64_t IntervalSummary::get_p99_us() const {
  return bottleneck == Bottleneck::kStalled ? kSecondUs : std::max(read_p99_us, write_p99_us);
}

IntervalSummary summarize_interval(const VolumeActivity& activity, const qos::Settings& qos) {
  const std::uint64_t duration_us = std::max<std::uint64_t>(activity.duration_us, 1);
  const auto get_rate = [&](std::uint64_t count) -> std::uint64_t {
    return (__uint128_t{count} * kSecondUs + duration_us / 2) / duration_us;
  };
  IntervalSummary summary{.iops = get_rate(activity.request_count),
                          .bytes_per_second = get_rate(activity.transferred_bytes),
                          .busy_per_second = get_rate(activity.busy_count),
                          .pending_request_count = activity.pending_request_count,
                          .read_p99_us = activity.read_p99_us,
                          .write_p99_us = activity.write_p99_us,
                          .slow_round_trip_count = activity.slow_round_trip_count};
  if (activity.request_count == 0) {
    // Only the bandwidth cap holds back one request for a whole interval.
    if (!activity.is_stalled()) summary.bottleneck = Bottleneck::kBandwidthCap;
    return summary;
  }
  for (const auto field : kStageFields) {
    summary.mean_latency.*field = activity.times.*field / activity.request_count;
  }
  summary.bottleneck = find_bottleneck(summary, qos);
  return summary;
}

ActivityOrder parse_activity_order(std::string_view text) {
  const auto* const name = std::ranges::find(kOrderNames, text);
  if (name != kOrderNames.end()) return static_cast<ActivityOrder>(name - kOrderNames.begin());
  throw Error(StatusCode::kInvalidArgument, fmt::format("unknown order {:?}; expected one of {}",
                                                        text, fmt::join(kOrderNames, ", ")));
}

std::string_view to_string(ActivityOrder order) { return kOrderNames.at(to_integer(order)); }

void keep_highest(std::vector<ActivityInfo>& volumes, ActivityOrder order, std::size_t count_max) {
  const auto end = volumes.begin() + std::min(count_max, volumes.size());
  std::partial_sort(volumes.begin(), end, volumes.end(),
                    [&](const ActivityInfo& left, const ActivityInfo& right) {
                      const double difference = get_rank(left, order) - get_rank(right, order);
                      return difference != 0 ? difference > 0 : left.name < right.name;
                    });
  volumes.erase(end, volumes.end());
}

ActivityInfo merge_activity(std::vector<ActivityInfo> answers) {
  ActivityInfo& merged = answers.at(0);
  for (const ActivityInfo& answer : answers) {
    if (answer.current && (!merged.current || answer.current->age_ms < merged.current->age_ms)) {
      merged.current = answer.current;
      merged.missed_promises = answer.missed_promises;
    }
    if (answer.worst &&
        (!merged.worst || answer.worst->get_p99_us() > merged.worst->get_p99_us())) {
      merged.worst = answer.worst;
    }
  }
  return std::move(merged);
}

ClusterActivity merge_activity(std::vector<ClusterActivity> answers) {
  ClusterActivity merged;
  std::map<std::pair<std::string, std::string>, std::vector<ActivityInfo>> answers_by_name;
  for (ClusterActivity& answer : answers) {
    merged.active_volume_count += answer.active_volume_count;
    merged.iops += answer.iops;
    merged.bytes_per_second += answer.bytes_per_second;
    for (ActivityInfo& volume : answer.volumes)
      answers_by_name[{volume.tenant, volume.name}].push_back(std::move(volume));
  }
  for (auto& [name, volume_answers] : answers_by_name) {
    merged.volumes.push_back(merge_activity(std::move(volume_answers)));
  }
  return merged;
}

}  // namespace keel::api
