#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::qos {

// Times device requests without the stalls of the polling thread, which say nothing about the
// device. The thread polls regularly while a request is timed, so a longer gap is a stall.
class PollClock {
 public:
  // Must begin each poll.
  void advance_time(TimePoint now) {
    polled_time_ += std::min(now - now_, kPollGapMax);
    now_ = now;
  }
  TimePoint get_next_deadline() const {
    return timed_request_count_ > 0 && now_ < timing_end_ ? now_ + kPollInterval : kNever;
  }

  // Returns the `start_time` for finish_timing, which must follow.
  Duration start_timing() {
    ++timed_request_count_;
    timing_end_ = now_ + kLatencyMax;
    return polled_time_;
  }
  Duration finish_timing(Duration start_time) {
    --timed_request_count_;
    return polled_time_ - start_time;
  }

 private:
  static constexpr Duration kPollInterval = 200us;
  static constexpr Duration kPollGapMax = 300us;
  static constexpr Duration kLatencyMax = 50ms;  // A hung device does not keep the thread awake.

  TimePoint now_;
  Duration polled_time_{};
  std::uint32_t timed_request_count_ = 0;
  TimePoint timing_end_;
};

}  // namespace keel::qos
