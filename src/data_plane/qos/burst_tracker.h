#pragma once

#include <algorithm>
#include <map>

#include "data_plane/qos/priority.h"

namespace keel::qos {

// The volumes of a client core that have a burst of conforming requests. A burst takes dozens of
// steps and several round trips, and each would wait for a less urgent step. So it raises a
// priority ceiling, which defers the less urgent jobs even while the core is idle.
// See journal/bugs/bursts-miss-budget-beside-aggressors.md.
class BurstTracker {
 public:
  // A burst starts at this many incomplete small conforming requests, and ends with the last one.
  static constexpr unsigned kRequestCountMin = 8;
  static constexpr Duration kCeilingDurationMax = 1500us;
  // The ceiling is raised for at most 1 / kCeilingTimeDivisor of the time.
  static constexpr int kCeilingTimeDivisor = 8;
  // It defers a lower tier for at most 1 / kBudgetDivisor of that tier's budget.
  static constexpr int kBudgetDivisor = 4;

  void start_burst(Priority priority, TimePoint now) {
    ++burst_count_;
    ++burst_counts_[priority];
    if (priority > kCeilingPriorityMax || now < credit_time_) return;
    // Deferred jobs get as much time as the last ceiling took, unless this one is more urgent.
    if (priority >= ceiling_ && now < ceiling_end_ + (ceiling_end_ - ceiling_start_)) return;
    if (now >= ceiling_end_) {
      ceiling_start_ = now;
      ceiling_end_ = now + kCeilingDurationMax;
      credit_time_ =
          std::max(credit_time_, now - kCredit) + kCeilingTimeDivisor * kCeilingDurationMax;
    }
    ceiling_ = priority;
  }

  void end_burst(Priority priority, TimePoint now) {
    --burst_count_;
    if (--burst_counts_[priority] > 0 || priority != ceiling_ || now >= ceiling_end_) return;
    credit_time_ -= kCeilingTimeDivisor * (ceiling_end_ - now);
    ceiling_end_ = now;
  }

  unsigned get_burst_count() const { return burst_count_; }

  // Returns the time from which a job of `priority` may run. The UDP port has kLowestTier between
  // its batches, and may hold the replies of the burst.
  TimePoint get_release_time(Priority priority) const {
    if (priority <= ceiling_ || priority == Priority::kLowestTier) return kImmediately;
    return std::min(ceiling_end_, ceiling_start_ + get_tier_budget(priority) / kBudgetDivisor);
  }

 private:
  // A longer budget has room for the steps of other volumes.
  static constexpr Priority kCeilingPriorityMax = get_tier_priority(2ms);
  static constexpr Duration kCredit = 40ms;

  unsigned burst_count_ = 0;
  std::map<Priority, unsigned> burst_counts_;
  Priority ceiling_ = Priority::kBulk;
  TimePoint ceiling_start_;
  TimePoint ceiling_end_;
  TimePoint credit_time_ = kImmediately;  // The earliest start of the next ceiling.
};

}  // namespace keel::qos
