#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "common/base/ids.h"

namespace keel {

// The p99 budget applies to reads and writes of up to this size.
inline constexpr std::uint32_t kBudgetedRequestBytesMax = 16 << 10;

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

// The requests whose last reply came from one member, after a round trip above the p99 budget.
struct MemberDelay {
  MemberId member_id{};
  std::uint64_t request_count = 0;
  // The sums over those round trips.
  std::uint64_t network_us = 0;
  std::uint64_t shard_queue_us = 0;
  std::uint64_t media_us = 0;

  std::uint64_t get_total_us() const { return network_us + shard_queue_us + media_us; }
  void add(const MemberDelay& other) {
    request_count += other.request_count;
    network_us += other.network_us;
    shard_queue_us += other.shard_queue_us;
    media_us += other.media_us;
  }
};

// What a volume did in an interval of about a second. Its holder reports it to a controller.
struct VolumeActivity {
  std::uint64_t duration_us = 0;
  std::uint64_t request_count = 0;  // Completed in the interval.
  std::uint64_t transferred_bytes = 0;
  std::uint64_t busy_count = 0;
  std::uint64_t pending_request_count = 0;  // Incomplete at its end.
  // A p99 is zero if the interval had no request of its operation.
  std::uint64_t read_p99_us = 0;
  std::uint64_t write_p99_us = 0;
  StageTimes times;  // The sums over the completed requests.
  // The reads and writes of up to kBudgetedRequestBytesMax, and those of them above the budget.
  std::uint64_t budgeted_request_count = 0;
  std::uint64_t slow_request_count = 0;
  // The requests of any size whose last round trip alone exceeded the budget, and the member that
  // accounts for the most time of those round trips.
  std::uint64_t slow_round_trip_count = 0;
  std::optional<MemberDelay> slowest_member;
  // The volume's own caps have held back its requests for most of the interval, or at its end.
  bool is_waiting_for_cap = false;

  bool is_stalled() const { return request_count == 0 && !is_waiting_for_cap; }

  // Extends the interval by the one that follows it. Each p99 becomes the higher of the two.
  void append(const VolumeActivity& next) {
    duration_us += next.duration_us;
    request_count += next.request_count;
    transferred_bytes += next.transferred_bytes;
    busy_count += next.busy_count;
    budgeted_request_count += next.budgeted_request_count;
    slow_request_count += next.slow_request_count;
    slow_round_trip_count += next.slow_round_trip_count;
    if (next.slowest_member) add_member_delay(*next.slowest_member);
    pending_request_count = next.pending_request_count;
    is_waiting_for_cap = next.is_waiting_for_cap;
    read_p99_us = std::max(read_p99_us, next.read_p99_us);
    write_p99_us = std::max(write_p99_us, next.write_p99_us);
    for (const auto field : kStageFields) times.*field += next.times.*field;
  }

  void add_member_delay(const MemberDelay& delay) {
    if (slowest_member && slowest_member->member_id == delay.member_id) {
      slowest_member->add(delay);
    } else if (!slowest_member || delay.get_total_us() > slowest_member->get_total_us()) {
      slowest_member = delay;
    }
  }
};

}  // namespace keel
