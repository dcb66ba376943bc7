#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace keel {

// RequestTimes in microseconds.
struct StageTimes {
  std::uint64_t own_cap_us = 0;
  std::uint64_t client_queue_us = 0;
  std::uint64_t network_us = 0;
  std::uint64_t shard_queue_us = 0;
  std::uint64_t media_us = 0;
  std::uint64_t failover_us = 0;
};

inline constexpr std::array kStageFields{&StageTimes::own_cap_us, &StageTimes::client_queue_us,
                                         &StageTimes::network_us, &StageTimes::shard_queue_us,
                                         &StageTimes::media_us,   &StageTimes::failover_us};

// What a volume did in an interval of about a second. Its holder reports it to a controller.
struct VolumeActivity {
  std::uint64_t duration_us = 0;
  std::uint64_t request_count = 0;  // Completed in the interval.
  std::uint64_t transferred_bytes = 0;
  std::uint64_t busy_count = 0;
  std::uint64_t pending_request_count = 0;  // Incomplete at its end.
  // Each is zero without a request of its operation.
  std::uint64_t read_p99_us = 0;
  std::uint64_t write_p99_us = 0;
  StageTimes times;                      // The sums over the completed requests.
  std::uint64_t slow_request_count = 0;  // Reads and writes that took longer than the p99 budget.

  // Extends the interval by the one that follows it. Each p99 becomes the higher of the two.
  void append(const VolumeActivity& next) {
    duration_us += next.duration_us;
    request_count += next.request_count;
    transferred_bytes += next.transferred_bytes;
    busy_count += next.busy_count;
    slow_request_count += next.slow_request_count;
    pending_request_count = next.pending_request_count;
    read_p99_us = std::max(read_p99_us, next.read_p99_us);
    write_p99_us = std::max(write_p99_us, next.write_p99_us);
    for (const auto field : kStageFields) times.*field += next.times.*field;
  }
};

}  // namespace keel
