#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/base/time.h"

namespace keel::shard {

// Keeps the pings of hundreds of clients from saturating a shard's core or its link. Each client
// needs several round trips to recognize a queue, and until then its pings and view changes
// lengthen that queue. So while pings exceed a budget, the shard's replies grant a growing
// allowance for silences. See journal/ping-budget.md.
class PingBudget {
 public:
  // What the budget keeps for each connection.
  struct Sender {
    std::uint64_t request_count = kRequestsPerPing;  // Since its last ping.
    bool pings_frequently = false;
  };

  // A shard can serve only a few hundred connections at 1,000 conforming requests a second. Their
  // pings fit in its prompt answers, so they need no allowance in advance.
  class RequestRate {
   public:
    void record_request(TimePoint now) {
      history_end_ = std::min(std::max(history_end_, now) + kInterval, now + 2 * kHistoryMin);
    }
    bool is_high(TimePoint now) const { return history_end_ > now + kHistoryMin; }

   private:
    static constexpr Duration kInterval = 1ms;
    static constexpr Duration kHistoryMin = 128 * kInterval;  // One burst is no high rate.

    TimePoint history_end_;  // Each request moves it later by kInterval.
  };

  // The pings of thousands of clients delay the very replies that would grant an allowance. So they
  // have one in advance: the time that the shard needs to answer a ping of each further connection.
  Duration get_allowance(std::uint64_t connection_count = 0) const {
    const auto excess_count = static_cast<Duration::rep>(connection_count) - kPromptConnectionCount;
    return std::clamp(excess_count * kPingCost, allowance_, kAllowanceMax);
  }

  // The shard has not run for `pause`. The pings that have arrived during a stall were justified.
  void record_poll(Duration pause, TimePoint now) {
    if (pause > kStallTimeMin) exemption_end_ = now + std::min(pause, kExemptionTimeMax);
    const Duration half_life = now < slow_decay_end_ ? kSlowHalfLife : kHalfLife;
    for (; allowance_ > Duration{} && now >= change_time_ + half_life; change_time_ += half_life)
      allowance_ = std::chrono::floor<std::chrono::milliseconds>(allowance_ / 2);
  }

  void record_conforming_request(Sender& sender) {
    ++sender.request_count;
    link_budget_.refund(kLinkPingInterval / kRequestsPerPing);
  }

  void record_ping(Sender& sender, TimePoint now) {
    if (const auto request_count = std::exchange(sender.request_count, 0); request_count > 0)
      sender.pings_frequently = request_count < kRequestsPerPing;
    if (now < exemption_end_) return;
    // An outage makes each client ping once for a long time, and a queue makes it ping repeatedly.
    const bool exceeds_link_budget = sender.pings_frequently && !link_budget_.take_ping(now);
    if (core_budget_.take_ping(now) && !exceeds_link_budget) return;
    // Clients learn of an allowance only with their next reply.
    if (now < doubling_time_ + 2 * allowance_) return;
    allowance_ = std::clamp<Duration>(2 * allowance_, 1ms, kAllowanceMax);
    doubling_time_ = change_time_ = now;
    if (exceeds_link_budget && (allowance_ == kAllowanceMax || now < slow_decay_end_))
      slow_decay_end_ = now + kSlowDecayTime;
  }

 private:
  class LeakyBucket {
   public:
    LeakyBucket(Duration ping_interval, int burst_ping_count)
        : ping_interval_(ping_interval), debt_max_(burst_ping_count * ping_interval) {}

    // Returns whether the ping is within the budget.
    [[nodiscard]] bool take_ping(TimePoint now) {
      const TimePoint debt_end = std::max(debt_end_, now) + ping_interval_;
      debt_end_ = std::min(debt_end, now + debt_max_);
      return debt_end == debt_end_;
    }
    void refund(Duration time) { debt_end_ = std::max(debt_end_ - time, TimePoint{}); }

   private:
    Duration ping_interval_;
    Duration debt_max_;
    TimePoint debt_end_;
  };

  static constexpr Duration kPingCost = 7us;
  // A shard answers this many pings before their clients repeat them over TCP, 4 ms later.
  static constexpr Duration::rep kPromptConnectionCount = 4ms / kPingCost;
  // Pings get 3% of the core.
  static constexpr Duration kCorePingInterval = 250us;
  // The shard does not know its link's packet rate, but its requests are a lower bound on that. So
  // they add to a base rate, which covers the probes that the clients of a slow shard share.
  static constexpr Duration kLinkPingInterval = 3ms;
  static constexpr int kRequestsPerPing = 16;
  // A shard that sleeps between packets or shares its CPU has shorter pauses constantly.
  static constexpr Duration kStallTimeMin = 2ms;
  static constexpr Duration kExemptionTimeMax = 25ms;
  static constexpr Duration kHalfLife = 250ms;
  static constexpr Duration kAllowanceMax = 128ms;
  // An allowance reaches its maximum if it waits in the queue that the pings have built. On such a
  // link it must be in effect before the next delay, so it decays slowly until the pings have
  // stayed within their budget for kSlowDecayTime.
  static constexpr Duration kSlowHalfLife = 4s;
  static constexpr Duration kSlowDecayTime = 1min;

  LeakyBucket core_budget_{kCorePingInterval, 100};
  LeakyBucket link_budget_{kLinkPingInterval, 50};
  TimePoint exemption_end_;
  TimePoint doubling_time_;
  TimePoint change_time_;
  TimePoint slow_decay_end_;
  Duration allowance_{};
};

}  // namespace keel::shard
