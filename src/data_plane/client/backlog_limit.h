#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/base/time.h"
#include "data_plane/qos/rate_tag.h"

namespace keel::client {

// Estimates the backlog that a volume completes within kLatencyTarget, from the backlog that each
// request found and the age of the oldest request when it completed. See journal/busy-by-time.md.
class BacklogLimit {
 public:
  // Leaves room for the estimate's error below the 50 ms that an accepted request may wait.
  static constexpr Duration kLatencyTarget = 10ms;
  // This much time in the media comes on top of the target, so that volumes still queue for slow
  // media, and compete by weight.
  static constexpr Duration kMediaTimeMax = kLatencyTarget / 2;

  void set_reservation(std::uint64_t iops) { accepted_tag_.set_rate(kReservationMargin * iops); }

  // A volume that offers more than its reservation still has that much accepted.
  // `queue_time` is that of the oldest request so far. It counts only while nothing completes.
  bool is_exceeded(std::uint64_t backlog_block_count, TimePoint now,
                   Duration queue_time = {}) const {
    const bool is_reserved = accepted_tag_.has_rate() && accepted_tag_.get_time() <= now &&
                             accepted_tag_.get_duration(backlog_block_count) < kReservedLatencyMax;
    const bool is_stalled = std::min(queue_time, now - completion_time_) > kLatencyTarget;
    return !is_reserved && (is_stalled || backlog_block_count * time_per_block_ > kLatencyTarget);
  }
  // The limit while the shards cannot serve the reservation. An overloading volume normally has a
  // queue of kLatencyTarget, so only a longer one may cost it a part of its reservation.
  bool is_exceeded_in_overload(std::uint64_t backlog_block_count, bool is_conforming) const {
    return backlog_block_count * time_per_block_ >
           (is_conforming ? kLatencyTarget : kReservedLatencyMax);
  }
  void record_acceptance(std::uint32_t block_count, TimePoint now) {
    if (accepted_tag_.get_time() <= now + kLatencyTarget)
      accepted_tag_.charge(block_count, now - kLatencyTarget);
  }

  // `backlog_block_count` includes the request's own `block_count`. `latency` is that age, without
  // the volume's own caps and up to kMediaTimeMax in the media.
  void record_completion(std::uint64_t backlog_block_count, Duration latency, TimePoint now,
                         std::uint32_t block_count = 1) {
    // The estimate follows within about a quarter of a backlog, whatever the volume's rate is.
    // After a long gap, the means describe an earlier load.
    const double gap = (now - std::exchange(completion_time_, now)) / Time{kGrowthTime};
    const double gain = gap >= 1 ? 1 : std::min(4.0 * block_count / backlog_block_count, kGainMax);
    mean_block_count_ += gain * (backlog_block_count - mean_block_count_);
    mean_latency_ += gain * (latency - mean_latency_);
    // A latency far below the target is mostly not queueing, and says little about the rate.
    const bool is_queueing = mean_latency_ > kLatencyTarget / 4;
    const Time estimate = is_queueing ? mean_latency_ / mean_block_count_ : kTimePerBlockMin;
    time_per_block_ = std::max(estimate, time_per_block_ / (1 + gap));
  }

 private:
  using Time = std::chrono::duration<double, std::nano>;

  // Below qos::kReservationMargin, so that the shards also work off a backlog.
  static constexpr double kReservationMargin = 1.03;
  // A longer backlog at the reserved rate shows that the shards cannot serve that rate.
  static constexpr Duration kReservedLatencyMax = 3 * kLatencyTarget;
  static constexpr double kGainMax = 0.25;
  // The time constant of the limit's growth. A drained volume has credit at its shards, so its next
  // requests are prompt, and say nothing about a longer burst.
  static constexpr Duration kGrowthTime = 5 * kLatencyTarget;
  static constexpr Time kTimePerBlockMin = 1us;  // The rate of a client core.

  qos::RateTag accepted_tag_;
  double mean_block_count_ = 1;
  Time mean_latency_{};
  TimePoint completion_time_;
  Time time_per_block_ = kTimePerBlockMin;
};

}  // namespace keel::client
