#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "common/base/geometry.h"
#include "common/base/time.h"

namespace keel::client {

// Bounds the blocks that a volume has in flight while the network has a queue, so that its backlog
// waits in the holder and not in front of other tenants' packets. One slice may always be in
// flight. See journal/isolation-on-disks.md.
class CongestionWindow {
 public:
  // The bound ends this long after the last congestion. Until then, it also holds for a new burst.
  static constexpr Duration kLifetime = 20s;

  struct Completion {
    std::uint32_t block_count = 0;
    TimePoint send_time;
    Duration shard_time{};
    double congestion = 0;            // See transport::CongestionDetector.
    bool has_measured_queue = false;  // See transport::QueueState::kMeasured.
  };

  bool is_full(std::uint32_t active_block_count) const {
    return active_block_count >= block_count_;
  }

  // Returns the size to which a large bulk request is cut. It divides kChunkBlockCount.
  std::uint32_t get_slice_block_count() const { return slice_block_count_; }

  // `active_block_count` includes the blocks of `completion`.
  void record_completion(const Completion& completion, std::uint32_t active_block_count,
                         TimePoint now) {
    network_time_ += (now - completion.send_time - completion.shard_time - network_time_) / 16;
    if (completion.has_measured_queue) slow_growth_end_ = now + kSlowGrowthTime;
    if (completion.congestion > 0) {
      // An older request shows nothing of the last decrease's effect.
      if (completion.send_time < decrease_time_) return;
      decrease_time_ = now;
      const double factor = std::max(1 - completion.congestion, kDecreaseFactorMin);
      block_count_ = factor * std::clamp<double>(block_count_, 1, active_block_count);
      if (block_count_ < 4 * slice_block_count_ && network_time_ > kNetworkTimeMax)
        slice_block_count_ = std::max(slice_block_count_ / 2, kSliceBlockCountMin);
      if (network_time_ < kNetworkTimeMax / 2) double_slice();
    } else if (now >= decrease_time_ + kLifetime) {
      block_count_ = kUnbounded;
    } else if (2 * active_block_count >= block_count_ && !completion.has_measured_queue) {
      const Duration round_trip =
          now < slow_growth_end_ ? completion.shard_time : now - completion.send_time;
      const double step_count =
          std::clamp(1.0 * round_trip / kGrowthInterval, 1.0, kGrowthStepCountMax);
      block_count_ += step_count * completion.block_count *
                      (kGrowthShare + kGrowthBlockCount / active_block_count);
    }
    if (block_count_ >= 8 * slice_block_count_) double_slice();
  }

 private:
  void double_slice() { slice_block_count_ = std::min(2 * slice_block_count_, kChunkBlockCount); }

  static constexpr double kUnbounded = std::numeric_limits<double>::infinity();
  static constexpr double kDecreaseFactorMin = 0.5;
  // A round trip has one step of growth, and a long one has one for each kGrowthInterval.
  static constexpr Duration kGrowthInterval = 500us;
  static constexpr double kGrowthStepCountMax = 8;
  // The growth in a step. The constant part makes the windows of competing volumes converge.
  static constexpr double kGrowthShare = 1.0 / 64;
  static constexpr double kGrowthBlockCount = 1.0 / 32;
  // For this long after a queue on a short path, time in the network adds no steps.
  static constexpr Duration kSlowGrowthTime = 200ms;
  // Slices shrink if fewer than four of them take longer. Smaller slices on a faster link would
  // only let the volume with the least sensitive detector take most of it.
  static constexpr Duration kNetworkTimeMax = 2200us;
  static constexpr std::uint32_t kSliceBlockCountMin = 4;

  double block_count_ = kUnbounded;
  std::uint32_t slice_block_count_ = kChunkBlockCount;
  Duration network_time_{};  // A moving average.
  TimePoint slow_growth_end_ = kImmediately;
  TimePoint decrease_time_ = kImmediately - kLifetime;
};

}  // namespace keel::client
