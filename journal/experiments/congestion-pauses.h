#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/time.h"

namespace keel::client {

// Bounds the blocks that a volume has in flight while the network has a queue, so that its backlog
// waits in the holder and not in front of other tenants' packets. As in the Swift algorithm, a
// window below one request becomes a pause between requests. See journal/isolation-on-disks.md.
class CongestionWindow {
 public:
  // The bound ends this long after the last congestion. Until then, it also holds for a new burst.
  static constexpr Duration kLifetime = 2s;

  struct Completion {
    std::uint32_t block_count = 0;
    TimePoint send_time;
    double congestion = 0;  // See transport::CongestionDetector.
  };

  // Returns when the next request may start, or kNever if another must complete first.
  TimePoint get_release_time(std::uint32_t active_block_count) const {
    return active_block_count < block_count_ ? pause_end_ : kNever;
  }

  // `active_block_count` includes the blocks of `completion`.
  void record_completion(const Completion& completion, std::uint32_t active_block_count,
                         TimePoint now) {
    const double request_block_count = completion.block_count;
    if (completion.congestion > 0) {
      // An older request shows nothing of the last decrease's effect.
      if (completion.send_time < decrease_time_) return;
      decrease_time_ = now;
      const double factor = std::max(1 - completion.congestion, kDecreaseFactorMin);
      block_count_ = factor * std::min<double>(block_count_, active_block_count);
    } else if (now >= decrease_time_ + kLifetime) {
      block_count_ = kUnbounded;
    } else if (2 * active_block_count >= block_count_) {
      const double round_trip_count = request_block_count / block_count_;
      block_count_ += std::min(round_trip_count * (kGrowthShare * block_count_ + kGrowthBlockCount),
                               kGrowthShareMax * block_count_);
    }
    if (block_count_ >= request_block_count) return;
    block_count_ = std::max(block_count_, request_block_count / kRoundTripsPerRequestMax);
    pause_end_ = completion.send_time +
                 std::chrono::duration_cast<Duration>((now - completion.send_time) *
                                                      (request_block_count / block_count_));
    pause_end_ = std::min(pause_end_, now + kPauseMax);
  }

 private:
  static constexpr double kUnbounded = std::numeric_limits<double>::infinity();
  static constexpr double kDecreaseFactorMin = 0.5;
  // The growth in a round trip. The constant part makes the windows of competing volumes converge.
  static constexpr double kGrowthShare = 1.0 / 64;
  static constexpr double kGrowthBlockCount = 1.0 / 32;
  static constexpr double kGrowthShareMax = 1.0 / 16;  // For one request.
  // On a slow link, a large request by itself looks like congestion.
  static constexpr double kRoundTripsPerRequestMax = 4;
  static constexpr Duration kPauseMax = 200ms;

  double block_count_ = kUnbounded;
  TimePoint decrease_time_ = kImmediately - kLifetime;
  TimePoint pause_end_;
};

}  // namespace keel::client
