#include "tools/bench/load/sliding_window.h"

#include <algorithm>
#include <utility>

namespace keel::bench {

void SlidingWindow::record_completion(TimePoint time, std::uint32_t count) {
  advance(time);
  step_counts_[step_index_ % step_counts_.size()] += count;
  extremes_.maximum = std::max(extremes_.maximum, completion_count_ += count);
}

void SlidingWindow::advance(TimePoint time) {
  const std::int64_t final_step_index = (time - start_) / kStep;
  while (step_index_ < final_step_index) {
    // The windows that follow an empty one are empty too, so the last one represents them all.
    step_index_ = completion_count_ == 0 ? final_step_index : step_index_ + 1;
    if (start_ + step_index_ * kStep - kLength >= backlog_start_) {
      extremes_.backlogged_minimum =
          std::min(extremes_.backlogged_minimum.value_or(UINT64_MAX), completion_count_);
      extremes_.backlogged_maximum = std::max(extremes_.backlogged_maximum, completion_count_);
    }
    completion_count_ -= std::exchange(step_counts_[step_index_ % step_counts_.size()], 0);
  }
}

void SlidingWindow::record_idle_until(TimePoint time) {
  backlog_start_ = std::max(backlog_start_, time);
}

}  // namespace keel::bench
