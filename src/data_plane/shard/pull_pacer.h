#pragma once

#include <map>

#include "common/base/endpoint.h"
#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/reservation_meter.h"

namespace keel::shard {

// Decides when a shard asks its sources for blocks, in the order of arrival. The scheduler sees the
// blocks only once they are here, so without this, a returning node would receive, verify and
// buffer the recovery budgets of all its sources together. See journal/recovery-budget.md.
//
// Volumes can keep a queue in the network for ever, so the pulls that the budget's reservation
// covers pass the network's window. See journal/flow-control.md.
class PullPacer {
 private:
  struct Source;

 public:
  // 8 MiB, which are requested and not yet durable. A source may have as many as are left for the
  // others, so that slow ones never occupy all.
  static constexpr std::uint32_t kOutstandingBlockCountMax = 2048;

  class Pull : public ListNode<Pull> {
   public:
    virtual ~Pull() = default;
    // The pull must be cut to `block_count`, since a chunk can occupy a slow link for too long.
    virtual void send_request(std::uint32_t block_count, bool is_reserved) = 0;
    virtual const Endpoint& get_source() const = 0;
    // Returns the round trip to the source without any queue.
    virtual Duration get_base_round_trip() const = 0;

   private:
    friend class PullPacer;

    std::uint32_t paced_block_count_ = 0;
    Source* source_ = nullptr;  // Set once it is sent.
    bool is_reserved_ = false;  // Until it is answered.
  };

  explicit PullPacer(TimerQueue& timers) : timers_(timers) {}

  void set_rate(double blocks_per_second) { tag_.set_rate(blocks_per_second); }
  void set_reservation(std::uint64_t blocks_per_second);
  // Pauses add up, and run concurrently with the waits that the rate causes.
  void pause(Duration duration);

  // Calls pull.send_request from a later timer.
  void enqueue(Pull& pull, std::uint32_t block_count);
  // The source has answered `pull`.
  void record_reply(Pull& pull);
  // Withdraws a waiting pull, or ends one that was sent. Otherwise does nothing.
  void release(Pull& pull);

 private:
  // A source with outstanding pulls.
  struct Source {
    std::uint32_t outstanding_block_count = 0;
    std::uint32_t reserved_block_count = 0;
    IntrusiveList<Pull, Pull> deferred;  // They wait for the end of an outstanding one.
  };

  static void end_reservation(Pull& pull);
  void schedule_next_pull();
  void send_next_pull();
  void send_pull(Pull& pull, Source& source);

  TimerQueue& timers_;
  Timer timer_{[this] { send_next_pull(); }};
  qos::RateTag tag_;
  qos::ReservationMeter reservation_meter_;
  std::uint64_t reservation_iops_ = 0;
  TimePoint pause_end_;
  TimePoint busy_start_;  // A pull has been outstanding since.
  IntrusiveList<Pull, Pull> waiting_;
  std::map<Endpoint, Source> sources_;
  std::uint32_t outstanding_block_count_ = 0;
};

}  // namespace keel::shard
