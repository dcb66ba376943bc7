#pragma once

#include <algorithm>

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
  // Neither a silent source nor a slow network keeps the rate below 100 pulls a second, or below
  // the recovery reservation if each pull counts as kPullBlockCount blocks.
  static constexpr Duration kOpeningTimeMax = 20ms;
  static constexpr std::int64_t kPullBlockCount = 16;

  class Pull : public ListNode<Pull>, public ListNode<PullAdmission> {
   public:
    virtual ~Pull() = default;
    virtual void open_channel() = 0;
    // Another pull with the same slot has taken this one's position in the queue.
    virtual void on_replaced() = 0;

   private:
    friend class PullAdmission;

    void leave_queue() {
      ListNode<Pull>::unlink();
      ListNode<PullAdmission>::unlink();
    }

    TimePoint opening_end_;
  };

  // Holds at most one waiting pull.
  using Slot = IntrusiveList<Pull, PullAdmission>;

  explicit PullAdmission(TimerQueue& timers) : timers_(timers) {}

  void set_reservation(std::uint64_t blocks_per_second) {
    opening_time_ = std::min<Duration>(Duration{1s} * kOpeningCountMax * kPullBlockCount /
                                           std::max<std::uint64_t>(blocks_per_second, 1),
                                       kOpeningTimeMax);
  }

  // Calls pull.open_channel from a later timer. `pull` replaces the waiting pull of `slot`, so that
  // retries neither lengthen the queue nor restart the wait.
  void enqueue(Pull& pull, Slot* slot = nullptr) {
    Pull* const previous = slot == nullptr || slot->empty() ? nullptr : &slot->front();
    waiting_.insert(previous == nullptr ? waiting_.end() : waiting_.iterator_to(*previous), pull);
    if (slot != nullptr) slot->push_back(pull);
    if (previous != nullptr) {
      previous->leave_queue();
      previous->on_replaced();
    }
    schedule_next_pull();
  }
  // Withdraws a waiting pull, or ends the turn of one that is opening. Otherwise does nothing.
  void release(Pull& pull) {
    pull.leave_queue();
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
    Pull& pull = waiting_.front();
    pull.leave_queue();
    pull.opening_end_ = timers_.get_time() + opening_time_;
    opening_.push_back(pull);
    pull.open_channel();
    schedule_next_pull();
  }

  TimerQueue& timers_;
  Duration opening_time_ = kOpeningTimeMax;
  Timer timer_{[this] { start_next_pull(); }};
  IntrusiveList<Pull, Pull> waiting_;
  IntrusiveList<Pull, Pull> opening_;
};

}  // namespace keel::shard
