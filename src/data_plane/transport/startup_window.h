#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"
#include "data_plane/transport/health.h"

namespace keel::transport {

// Bounds the blocks in flight to what the network has recently carried without a queue, as TCP's
// slow start does. CongestionDetector needs several round trips to confirm a queue, and each of
// them waits in that queue. See journal/bugs/imports-fill-link-at-start.md.
class StartupWindow {
 public:
  // A window that is less than half full for this long returns to its minimum.
  static constexpr Duration kLifetime = 100ms;
  // Requests that get no reply for this long while the network has no queue wait at the shard.
  static constexpr Duration kBacklogTime = 3200us;

  StartupWindow(std::uint32_t block_count_min, std::uint32_t block_count_max)
      : block_count_min_(block_count_min),
        block_count_max_(block_count_max),
        block_count_(block_count_min) {}

  std::uint32_t get_block_count() const { return block_count_; }

  void check_expiry(TimePoint now) {
    if (now >= expiry_time_) block_count_ = block_count_min_;
  }
  void record_use(std::uint32_t active_block_count, TimePoint now) {
    if (2 * active_block_count >= block_count_) expiry_time_ = now + kLifetime;
  }
  // The window is full, and its owner measures the queue. Only these blocks' replies let it grow.
  void record_limit(std::uint32_t active_block_count) { limited_block_count_ = active_block_count; }
  // In a round trip, the window halves behind a confirmed queue, and grows by half without any.
  void record_reply(std::uint32_t block_count, Duration shard_time, QueueState state) {
    const bool is_limiting = limited_block_count_ > 0;
    limited_block_count_ -= std::min(block_count, limited_block_count_);
    const std::uint32_t change = (block_count + 1) / 2;
    if (state == QueueState::kConfirmed) {
      block_count_ -= std::min(change, block_count_ - block_count_min_);
    } else if (state == QueueState::kEmpty && is_limiting) {
      // A backlog at the shard is not in the network, and the volume's weight depends on it.
      const auto backlog_growth = static_cast<std::uint32_t>(
          std::min<Duration::rep>(shard_time / kShardTimePerBlock, kBacklogGrowthBlockCountMax));
      block_count_ = std::min(block_count_ + std::max(change, backlog_growth), block_count_max_);
    }
  }
  // The window has been full for kBacklogTime without a reply, and without a queue.
  void record_backlog() {
    block_count_ =
        std::min<std::uint32_t>(block_count_ + kBacklogTime / kShardTimePerBlock, block_count_max_);
  }

 private:
  static constexpr Duration kShardTimePerBlock = 200us;
  static constexpr Duration::rep kBacklogGrowthBlockCountMax = 16;

  std::uint32_t block_count_min_;
  std::uint32_t block_count_max_;
  std::uint32_t block_count_;
  std::uint32_t limited_block_count_ = 0;
  TimePoint expiry_time_;
};

}  // namespace keel::transport
