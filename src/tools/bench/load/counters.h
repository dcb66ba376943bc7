#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "keel/statistics.h"

namespace keel::bench {

// Sums over native clients, by the keys that docs/reference/bench.md lists.
using Counters = std::map<std::string, std::uint64_t>;

inline void add_counters(Counters& sums, const Counters& counters) {
  for (const auto& [key, value] : counters) sums[key] += value;
}

inline Counters get_volume_counters(const VolumeStatistics& statistics) {
  const auto get_count = [](std::chrono::nanoseconds time) -> std::uint64_t {
    return time.count();
  };
  const RequestTimes& times = statistics.times;
  return {
      {"request_count", statistics.request_count},        {"own_cap_ns", get_count(times.own_cap)},
      {"client_queue_ns", get_count(times.client_queue)}, {"network_ns", get_count(times.network)},
      {"shard_queue_ns", get_count(times.shard_queue)},   {"media_ns", get_count(times.media)},
      {"failover_ns", get_count(times.failover)}};
}

}  // namespace keel::bench
