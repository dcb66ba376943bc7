#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/base/time.h"

namespace keel::store {

// Tells a failing device from a few bad sectors and from a short outage: on a failing one, many
// further blocks become unreadable for longer than the timeout.
class DeviceHealth {
 public:
  explicit DeviceHealth(Duration timeout) : timeout_(timeout) {}

  // Stays true, because a device without members has no reads that could show a recovery.
  bool is_failing() const { return block_count_ >= kBlockCountMin && failed_time_ >= timeout_; }

  // Call it for the first failed read of a block, unless the device fails all reads.
  void record_unreadable_block(TimePoint now) {
    if (is_failing()) return;
    const Duration gap = now - std::exchange(last_time_, now);
    if (block_count_ == 0 || gap > kGapMax) {
      block_count_ = 0;
      failed_time_ = {};
    } else {
      failed_time_ += std::min(gap, timeout_ / 4);
    }
    ++block_count_;
  }

 private:
  static constexpr std::uint64_t kBlockCountMin = 256;
  static constexpr Duration kGapMax = 300s;  // Errors that are further apart are unrelated.

  Duration timeout_;
  TimePoint last_time_;
  Duration failed_time_{};
  std::uint64_t block_count_ = 0;
};

}  // namespace keel::store
