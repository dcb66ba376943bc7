#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "common/base/time.h"

namespace keel::client {

// Bounds the blocks that a volume has in flight while the network has a queue, so that its backlog
// waits in the holder and not in front of other tenants' packets. One request may always be in
// flight. See journal/isolation-on-disks.md.
class CongestionWindow {
 public:
  // The bound ends this long after the last congestion. Until then, it also holds for a new burst.
  static constexpr Duration kLifetime = 20s;

  struct Completion {
    std::uint32_t block_count = 0;
    TimePoint send_time;
    double congestion = 0;  // See transport::CongestionDetector.
  };

  bool is_full(std::uint32_t active_block_count) const {
    return active_block_count >= block_count_;
  }

  // `active_block_count` includes the blocks of `completion`.
  void record_completion(const Completion& completion, std::uint32_t active_block_count,
                         TimePoint now) {
    if (completion.congestion > 0) {
      // An older request shows nothing of the last decrease's effect.
      if (completion.send_time < decrease_time_) return;
      decrease_time_ = now;
      const double factor = std::max(1 - completion.congestion, kDecreaseFactorMin);
      block_count_ = factor * std::clamp<double>(block_count_, 1, active_block_count);
    } else if (now >= decrease_time_ + kLifetime) {
      block_count_ = kUnbounded;
    } else if (2 * active_block_count >= block_count_) {
      const double step_count = std::clamp(1.0 * (now - completion.send_time) / kGrowthInterval,
                                           1.0, kGrowthStepCountMax);
      block_count_ += step_count * completion.block_count *
                      (kGrowthShare + kGrowthBlockCount / active_block_count);
    }
  }

 private:
  static constexpr double kUnbounded = std::numeric_limits<double>::infinity();
  static constexpr double kDecreaseFactorMin = 0.5;
  // A round trip has one step of growth, and a long one has one for each kGrowthInterval.
  static constexpr Duration kGrowthInterval = 500us;
  static constexpr double kGrowthStepCountMax = 8;
  // The growth in a step. The constant part makes the windows of competing volumes converge.
  static constexpr double kGrowthShare = 1.0 / 64;
  static constexpr double kGrowthBlockCount = 1.0 / 32;

  double block_count_ = kUnbounded;
  TimePoint decrease_time_ = kImmediately - kLifetime;
};

}  // namespace keel::client
