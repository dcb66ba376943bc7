#pragma once

#include <boost/intrusive/set.hpp>
#include <functional>
#include <utility>

#include "common/base/time.h"

namespace keel {

// A callback that a TimerQueue runs once per scheduling. Destroying it cancels it.
class Timer : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit Timer(std::function<void()> callback) : callback_(std::move(callback)) {}

  void cancel() {
    if (is_linked()) unlink();
  }
  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class TimerQueue;

  std::function<void()> callback_;
  TimePoint deadline_;
};

// The time and the timers of one core. It reads no clock: its owner calls set_time().
class TimerQueue {
 public:
  TimePoint get_time() const { return now_; }
  void set_time(TimePoint now) { now_ = now; }

  // Runs `timer` at `deadline`, unless it is already scheduled to run earlier.
  void schedule(Timer& timer, TimePoint deadline) {
    if (deadline == kNever || (timer.is_linked() && timer.deadline_ <= deadline)) return;
    timer.cancel();
    timer.deadline_ = deadline;
    timers_.insert(timer);
  }

  // Runs at most `timer_count_max` due timers in deadline order. Returns whether it ran any.
  bool run_due_timers(unsigned timer_count_max) {
    unsigned timer_count = 0;
    for (; timer_count < timer_count_max && get_next_deadline() <= now_; ++timer_count) {
      Timer& timer = *timers_.begin();
      timers_.erase(timers_.begin());
      timer.callback_();
    }
    return timer_count > 0;
  }

  TimePoint get_next_deadline() const {
    return timers_.empty() ? kNever : timers_.begin()->deadline_;
  }

 private:
  TimePoint now_;
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
};

}  // namespace keel
