#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::qos {

// The urgency of work; less is more urgent. A request that conforms to its volume's ArrivalCurve
// has its tier's p99 budget in microseconds. All other work is bulk. It is part of the wire format.
enum class Priority : std::uint16_t { kHighest = 0, kLowestTier = UINT16_MAX - 1, kBulk };

constexpr Priority get_tier_priority(Duration p99_budget) {
  return static_cast<Priority>(std::min<Duration::rep>(p99_budget / 1us, UINT16_MAX - 1));
}

constexpr Duration get_tier_budget(Priority priority) {
  return static_cast<Duration::rep>(priority) * 1us;
}

// The most urgent priority among recent requests. Less urgent ones replace it after `lifetime`.
class RecentPriority {
 public:
  explicit RecentPriority(Duration lifetime) : lifetime_(lifetime) {}

  Priority get() const { return priority_; }
  void record(Priority priority, TimePoint now) {
    if (priority > priority_ && now < end_time_) return;
    priority_ = priority;
    end_time_ = now + lifetime_;
  }

 private:
  Duration lifetime_;
  TimePoint end_time_;
  Priority priority_ = Priority::kBulk;
};

}  // namespace keel::qos
