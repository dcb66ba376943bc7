#pragma once

#include <array>

#include "common/base/endpoint.h"
#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "data_plane/qos/rate_tag.h"
#include "data_plane/transport/startup_window.h"

namespace keel::shard {

// Decides when a shard asks its sources for blocks, in the order of arrival. The scheduler sees the
// blocks only once they are here, so without this, a returning node would receive, verify and
// buffer the recovery budgets of all its sources together. See journal/recovery-budget.md.
//
// The budget knows nothing of the link, so a StartupWindow also bounds the blocks in the network.
// Volumes can keep a queue there for ever, so the window always carries the budget's reservation.
//
// A slow source can occupy that window for seconds. So while a reply is overdue, the sources
// without a pull in the network share one extra pull.
class PullPacer {
 public:
  // 8 MiB, which are requested and not yet durable.
  static constexpr std::uint32_t kOutstandingBlockCountMax = 2048;

  struct AwaitedTag;

  class Pull : public ListNode<Pull>, public ListNode<AwaitedTag> {
   public:
    virtual ~Pull() = default;
    // The pull must be cut to `block_count`, since a chunk can occupy a slow link for too long.
    virtual void send_request(std::uint32_t block_count) = 0;
    virtual bool needs_source() const = 0;
    virtual const Endpoint& get_source() const = 0;

   private:
    friend class PullPacer;

    std::uint32_t paced_block_count_ = 0;
    std::uint32_t awaited_block_count_ = 0;  // Requested, and not yet received.
    TimePoint send_time_;
    bool measures_base_latency_ = false;
  };

  explicit PullPacer(TimerQueue& timers) : timers_(timers) {}

  void set_rate(double blocks_per_second) { tag_.set_rate(blocks_per_second); }
  void set_reservation(double blocks_per_second) { reservation_iops_ = blocks_per_second; }
  // Pauses add up, and run concurrently with the waits that the rate causes.
  void pause(Duration duration);

  // Calls pull.send_request from a later timer.
  void enqueue(Pull& pull, std::uint32_t block_count);
  // Whether the network's window delays or cuts pulls. It grows only then, so a pull must then also
  // measure the queue.
  bool is_limited_by_network() const;
  // The source has answered `pull`.
  void record_reply(Pull& pull, transport::QueueState state);
  // Withdraws a waiting pull, or ends one that was sent. Otherwise does nothing.
  void release(Pull& pull);

 private:
  Duration get_reserved_latency_max() const;
  // Returns whether another source shows that a delay of this reply is not at this shard's link.
  bool compare_sources(const Endpoint& source, transport::QueueState state);
  void record_latency(const Pull& pull);
  std::uint32_t get_window_block_count() const;
  std::uint32_t get_pull_block_count_max() const;
  bool is_network_window_full() const;
  bool has_awaited_regular_pull() const;
  bool must_wait_for_replies() const { return is_draining_ || is_network_window_full(); }
  // Returns the first waiting pull whose source has none in the network, or null.
  Pull* find_extra_pull();
  void stop_awaiting(Pull& pull);
  void schedule_next_pull();
  void send_next_pull();
  void send_pull(Pull& pull);

  TimerQueue& timers_;
  Timer timer_{[this] { send_next_pull(); }};
  qos::RateTag tag_;
  double reservation_iops_ = 0;
  Duration reply_latency_{};  // A moving average of samples of at most get_reserved_latency_max.
  // The latencies of the last two pulls that found no other one in the network.
  std::array<Duration, 2> base_latencies_{};
  // After this time, a reply above get_reserved_latency_max starts a drain.
  TimePoint base_latency_expiry_;
  // The replies of this source have found no queue from prompt_start_ to prompt_reply_time_.
  Endpoint prompt_source_;
  TimePoint prompt_start_;
  TimePoint prompt_reply_time_ = kImmediately;
  bool is_draining_ = false;  // No regular pull is sent until all of them are answered.
  TimePoint pause_end_;
  IntrusiveList<Pull, Pull> waiting_;
  IntrusiveList<Pull, AwaitedTag> awaited_;  // In the order of sending.
  const Pull* extra_pull_ = nullptr;         // One of awaited_.
  TimePoint extra_search_time_;              // The earliest time of the next find_extra_pull.
  std::uint32_t outstanding_block_count_ = 0;
  std::uint32_t awaited_block_count_ = 0;
  transport::StartupWindow network_window_{2, kOutstandingBlockCountMax};
};

}  // namespace keel::shard
