#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace keel::library {

// Tells how long a call of a context may go on polling, after its thread has polled no context for
// a while. One step for each call would not keep up with a program that polls on a timer. The time
// in other contexts is no pause, or busy ones would prolong each other's calls.
// See journal/bugs/timer-poll-stalls-volume.md.
class PauseTracker {
 public:
  static void detect_pause(TimePoint now) {
    if (const Duration pause = now - thread_poll_time_; pause >= kPauseMin) {
      thread_resume_time_ = thread_poll_time_ = now;
      thread_last_pause_ = pause;
      thread_pause_sum_ += pause;
    }
  }

  // Returns zero unless the thread has paused since this context's last call.
  Duration start_call(TimePoint now) const {
    detect_pause(now);
    if (poll_time_ >= thread_resume_time_) return {};
    // The difference can be less than the last pause if another thread made that call.
    const Duration pause = std::max(thread_pause_sum_ - pause_sum_, thread_last_pause_);
    return std::min(pause / 2, kCatchUpTimeMax);
  }

  void end_call(TimePoint last_poll_time) {
    poll_time_ = thread_poll_time_ = last_poll_time;
    pause_sum_ = thread_pause_sum_;
  }

 private:
  static constexpr Duration kPauseMin = 500us;
  static constexpr Duration kCatchUpTimeMax = 5ms;

  static inline thread_local TimePoint thread_poll_time_;
  static inline thread_local TimePoint thread_resume_time_;
  static inline thread_local Duration thread_last_pause_;
  static inline thread_local Duration thread_pause_sum_;

  TimePoint poll_time_;
  Duration pause_sum_{};  // thread_pause_sum_ at poll_time_.
};

}  // namespace keel::library
