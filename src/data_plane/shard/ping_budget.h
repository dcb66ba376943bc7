#pragma once

#include <algorithm>

#include "common/base/time.h"
#include "data_plane/qos/rate_tag.h"

namespace keel::shard {

// Keeps the pings of hundreds of clients from taking a busy shard's core. Each client needs several
// round trips to recognize a queue, and until then its pings and view changes lengthen that queue.
// So while pings exceed their budget, the shard's replies grant a growing allowance for silences.
// See journal/ping-budget.md.
class PingBudget {
 public:
  PingBudget() { ping_tag_.set_rate(kPingsPerSecond); }

  Duration get_allowance() const { return allowance_; }

  // The shard has not run for `pause`. The pings that have arrived during a stall were justified.
  void record_poll(Duration pause, TimePoint now) {
    if (pause > kStallTimeMin) exemption_end_ = now + std::min(pause, kBurstTime);
    for (; allowance_ > Duration{} && now >= change_time_ + kHalfLife; change_time_ += kHalfLife)
      allowance_ = std::chrono::floor<std::chrono::milliseconds>(allowance_ / 2);
  }

  void record_ping(TimePoint now) {
    if (now < exemption_end_) return;
    ping_tag_.charge(1, now - kBurstTime);
    if (ping_tag_.get_time() <= now) return;
    ping_tag_.cancel_debt_after(now);
    // Clients learn of an allowance only with their next reply.
    if (now < doubling_time_ + 2 * allowance_) return;
    allowance_ = std::clamp<Duration>(2 * allowance_, 1ms, kAllowanceMax);
    doubling_time_ = change_time_ = now;
  }

 private:
  // A ping takes about 7 µs, so pings get 3% of the core.
  static constexpr double kPingsPerSecond = 4000;
  static constexpr Duration kBurstTime = 25ms;
  // A shard that sleeps between packets or shares its CPU has shorter pauses constantly.
  static constexpr Duration kStallTimeMin = 2ms;
  static constexpr Duration kHalfLife = 250ms;
  static constexpr Duration kAllowanceMax = 128ms;

  qos::RateTag ping_tag_;
  TimePoint exemption_end_;
  TimePoint doubling_time_;
  TimePoint change_time_;
  Duration allowance_{};
};

}  // namespace keel::shard
