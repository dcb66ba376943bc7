#pragma once

#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"

namespace keel::shard {

// Lets only a few syncs and repairs open their channel at a time, in the order of arrival. A rejoin
// takes dozens of packets however little it copies, and a node that returns is asked for a thousand
// at once. This spreads them by the round-trip time, and so by the load of the node's own link. See
// journal/congestion.md.
class PullAdmission {
 public:
  static constexpr std::size_t kOpeningCountMax = 2;
  // A source that does not answer delays the other pulls by at most this long.
  static constexpr Duration kOpeningTimeMax = 50ms;

  class Pull : public ListNode<Pull> {
   public:
    virtual ~Pull() = default;
    virtual void open_channel() = 0;

   private:
    friend class PullAdmission;

    TimePoint opening_end_;
  };

  explicit PullAdmission(TimerQueue& timers) : timers_(timers) {}

  // Calls pull.open_channel from a later timer.
  void enqueue(Pull& pull) {
    waiting_.push_back(pull);
    schedule_next_pull();
  }
  // Withdraws a waiting pull, or ends the turn of one that is opening. Otherwise does nothing.
  void release(Pull& pull) {
    pull.unlink();
    schedule_next_pull();
  }

 private:
  bool is_full() const { return opening_.size() == kOpeningCountMax; }

  void schedule_next_pull() {
    timer_.cancel();
    if (waiting_.empty()) return;
    timers_.schedule(timer_, is_full() ? opening_.front().opening_end_ : timers_.get_time());
  }

  void start_next_pull() {
    if (is_full()) opening_.pop_front();
    Pull& pull = take_front(waiting_);
    pull.opening_end_ = timers_.get_time() + kOpeningTimeMax;
    opening_.push_back(pull);
    pull.open_channel();
    schedule_next_pull();
  }

  TimerQueue& timers_;
  Timer timer_{[this] { start_next_pull(); }};
  IntrusiveList<Pull, Pull> waiting_;
  IntrusiveList<Pull, Pull> opening_;
};

}  // namespace keel::shard
