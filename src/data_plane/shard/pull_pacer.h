#pragma once

#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "data_plane/qos/rate_tag.h"

namespace keel::shard {

// Decides when a shard asks its sources for blocks, in the order of arrival. The scheduler sees the
// blocks only once they are here, so without this, a returning node would receive, verify and
// buffer the recovery budgets of all its sources together. See journal/recovery-budget.md.
class PullPacer {
 public:
  // 8 MiB, which are requested and not yet durable.
  static constexpr std::uint32_t kOutstandingBlockCountMax = 2048;

  class Pull : public ListNode<Pull> {
   public:
    virtual ~Pull() = default;
    virtual void send_request() = 0;

   private:
    friend class PullPacer;

    std::uint32_t paced_block_count_ = 0;
  };

  explicit PullPacer(TimerQueue& timers) : timers_(timers) {}

  void set_rate(double blocks_per_second) { tag_.set_rate(blocks_per_second); }
  // Pauses add up, and run concurrently with the waits that the rate causes.
  void pause(Duration duration);

  // Calls pull.send_request from a later timer.
  void enqueue(Pull& pull, std::uint32_t block_count);
  // Withdraws a waiting pull, or ends one that was sent. Otherwise does nothing.
  void release(Pull& pull);

 private:
  void schedule_next_pull();
  void send_next_pull();

  TimerQueue& timers_;
  Timer timer_{[this] { send_next_pull(); }};
  qos::RateTag tag_;
  TimePoint pause_end_;
  IntrusiveList<Pull, Pull> waiting_;
  std::uint32_t outstanding_block_count_ = 0;
};

}  // namespace keel::shard
