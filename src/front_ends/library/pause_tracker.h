#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace keel::library {

// Tells how long a call of a context may go on polling, after its thread has polled no context for
// a while. One step for each call would not keep up with a program that polls on a timer. The time
// in other contexts is no pause, or busy ones would prolong each other's calls.
// See journal/bug-timer-poll-stalls-volume.md.
class PauseTracker {
 public:
  static void detect_pause(TimePoint now) {
    if (const Duration pause = now - thread_poll_time_; pause >= kPauseMin) {
      thread_resume_time_ = now;
      thread_catch_up_time_ = std::min(pause / 2, kCatchUpTimeMax);
    }
  }

  // Returns zero unless the thread has paused since this context's last call.
  Duration start_call(TimePoint now) const {
    detect_pause(now);
    return poll_time_ < thread_resume_time_ ? thread_catch_up_time_ : Duration{};
  }

  void end_call(TimePoint last_poll_time) { poll_time_ = thread_poll_time_ = last_poll_time; }

 private:
  static constexpr Duration kPauseMin = 500us;
  static constexpr Duration kCatchUpTimeMax = 5ms;

  static inline thread_local TimePoint thread_poll_time_;
  static inline thread_local TimePoint thread_resume_time_;
  static inline thread_local Duration thread_catch_up_time_;

  TimePoint poll_time_;
};

}  // namespace keel::library
