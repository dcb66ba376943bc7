#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>

#include "common/base/time.h"

namespace keel::controller {

// The recent intervals in which this controller was paused, without etcd or too slow to record
// heartbeats. They do not count as anybody's silence.
class ObservationGaps {
 public:
  // `end_time` must not be below that of an earlier call.
  void add_gap(TimePoint start_time, TimePoint end_time) {
    for (; !gaps_.empty() && gaps_.back().end_time >= start_time; gaps_.pop_back())
      start_time = std::min(start_time, gaps_.back().start_time);
    gaps_.push_back({start_time, end_time});
    if (gaps_.size() > kGapCountMax) gaps_.pop_front();
  }

  Duration get_duration_since(TimePoint time) const {
    Duration duration{};
    for (auto gap = gaps_.rbegin(); gap != gaps_.rend() && gap->end_time > time; ++gap)
      duration += gap->end_time - std::max(gap->start_time, time);
    return duration;
  }

 private:
  struct Gap {
    TimePoint start_time;
    TimePoint end_time;
  };

  static constexpr std::size_t kGapCountMax = 64;

  std::deque<Gap> gaps_;
};

}  // namespace keel::controller
