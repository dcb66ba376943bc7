#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace keel::shard {

// Keeps the pings of hundreds of clients from taking a busy shard's core. A client cannot tell a
// long queue from a stall, and its pings and view changes would lengthen the queue. So while pings
// exceed their budget, the shard's replies grant a growing allowance for silences. See
// journal/ping-budget.md.
class PingBudget {
 public:
  Duration get_allowance(TimePoint now) const {
    const auto halving_count = std::min<Duration::rep>((now - doubling_time_) / kHalfLife, 32);
    return std::chrono::floor<std::chrono::milliseconds>(allowance_ / (1LL << halving_count));
  }

  void record_ping(TimePoint now) {
    if (now < excuse_end_) return;
    debt_end_ = std::max(debt_end_, now) + kPingInterval;
    if (debt_end_ <= now + kBurstTime) return;
    debt_end_ = now + kBurstTime;
    // Clients learn of an allowance only with their next reply.
    const Duration allowance = get_allowance(now);
    if (now < doubling_time_ + 2 * allowance) return;
    allowance_ = std::clamp<Duration>(2 * allowance, 1ms, kAllowanceMax);
    doubling_time_ = now;
  }

  // The shard has not run for `duration`, so the pings that have arrived meanwhile were justified.
  // A shard that sleeps between packets or shares its CPU pauses constantly, which must not exempt
  // all of its pings.
  void record_stall(Duration duration, TimePoint now) {
    if (stall_debt_end_ > now + kStallBurstTime) return;
    const Duration excuse_time = std::min(duration, kBurstTime);
    excuse_end_ = now + excuse_time;
    stall_debt_end_ = std::max(stall_debt_end_, now) + kStallDebtFactor * excuse_time;
  }

 private:
  // A ping takes about 7 µs, so pings get 3% of the core.
  static constexpr Duration kPingInterval = 250us;
  static constexpr Duration kBurstTime = 25ms;
  // Stalls exempt pings for at most a tenth of the time.
  static constexpr int kStallDebtFactor = 10;
  static constexpr Duration kStallBurstTime = 100ms;
  static constexpr Duration kHalfLife = 250ms;
  static constexpr Duration kAllowanceMax = 128ms;

  TimePoint debt_end_;
  TimePoint excuse_end_;
  TimePoint stall_debt_end_;
  TimePoint doubling_time_;
  Duration allowance_{};  // At doubling_time_.
};

}  // namespace keel::shard
