#pragma once

#include <algorithm>

#include "common/base/intrusive_list.h"
#include "data_plane/qos/rate_tag.h"

namespace keel::shard {

// Keeps the writes that holders forward to a shard's stale members near half of its recovery limit,
// so that the syncs get the other half. A holder forwards only during a sync. So the latest syncs
// of busy stripes are preempted, and their holders retry. See journal/bugs/resync-under-writes.md.
class ForwardLimit {
 public:
  class Sync : public ListNode<Sync>, public ListNode<ForwardLimit> {
   public:
    virtual ~Sync() = default;
    virtual void on_preempted() = 0;

   private:
    friend class ForwardLimit;

    TimePoint start_time_;
  };

  // Holds the preemptible sync of one member, if any.
  using Slot = IntrusiveList<Sync, ForwardLimit>;

  void set_recovery_rate(double blocks_per_second) { tag_.set_rate(blocks_per_second / 2); }

  static void add_sync(Sync& sync, Slot& slot, TimePoint now) {
    sync.start_time_ = now;
    slot.clear();
    slot.push_back(sync);
  }

  // `slot` is that of the member that has received `block_count` blocks.
  void record_forward(Slot& slot, std::uint32_t block_count, TimePoint now) {
    tag_.charge(block_count, now);
    tag_.cancel_debt_after(now + kDebtMax);
    if (slot.empty()) return;
    Sync& sync = slot.front();
    if (!sync.ListNode<Sync>::is_linked()) forwarded_syncs_.push_back(sync);
    // One sync always continues, because a single stripe may exceed the rate.
    if (&sync == &forwarded_syncs_.front() ||
        tag_.get_time() <= now + kDebtMin + (now - sync.start_time_) / kAgeDivisor)
      return;
    sync.ListNode<Sync>::unlink();
    slot.clear();
    sync.on_preempted();
  }

 private:
  // A sync tolerates a debt of kDebtMin plus its age divided by kAgeDivisor, so the latest go
  // first.
  static constexpr Duration kDebtMin = 10ms;
  static constexpr int kAgeDivisor = 4;
  static constexpr Duration kDebtMax = 500ms;

  qos::RateTag tag_;
  IntrusiveList<Sync, Sync> forwarded_syncs_;  // In the order of their first forwarded write.
};

}  // namespace keel::shard
