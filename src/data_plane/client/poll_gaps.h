#pragma once

#include <algorithm>
#include <array>

#include "common/base/time.h"

namespace keel::client {

// The long gaps between polls, in which replies may have waited in the sockets.
class PollGaps {
 public:
  void record_gap(Duration gap) {
    if (gap <= kShortGapMax) return;
    std::shift_left(earlier_totals_.begin(), earlier_totals_.end(), 1);
    earlier_totals_.back() = total_;
    total_ += gap;
  }

  Duration get_total() const { return total_; }

  // Returns the most that they have delayed the reply to a request that arrived when get_total()
  // was `arrival_total`. A request that is in flight for more gaps has spent those in a queue.
  Duration get_delay(Duration arrival_total) const {
    return total_ - std::max(arrival_total, earlier_totals_.front());
  }

  // Adds to `gap_time` what a program on a timer may spend in the ticks between those gaps. A chain
  // of overlapping requests takes many ticks without any queue.
  static Duration add_tick_time(Duration gap_time) {
    return gap_time + std::min(gap_time / 4, kTickTimeMax);
  }

 private:
  // Bounds the backlog of a chain that grows faster than it completes.
  static constexpr Duration kTickTimeMax = 100ms;
  // A shard that works off a queue replies more often than this, and each reply ends a wait.
  static constexpr Duration kShortGapMax = 2ms;
  static constexpr std::size_t kDelayGapCountMax = 4;

  Duration total_{};
  std::array<Duration, kDelayGapCountMax> earlier_totals_{};  // Before each of the latest gaps.
};

}  // namespace keel::client
