#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace keel::shard {

// Finds out whether the shard's thread is stopped for much of the time, as under a CPU quota. To a
// client that looks like a congested network, which is no reason to leave the shard. The monitor
// measures how late its own deadlines are met, because a shard that sleeps also pauses between
// polls. See journal/false-failovers.md.
class ThrottleMonitor {
 public:
  bool is_throttled() const { return is_throttled_; }
  TimePoint get_next_deadline() const { return deadline_; }

  // A probe means that a client waits. Without probes and stalls, the monitor needs no wake-ups.
  void record_probe(TimePoint now) {
    monitoring_end_ = now + kMonitoringTime;
    deadline_ = std::min(deadline_, now + kSampleInterval);
  }

  void record_poll(TimePoint now) {
    if (now < deadline_) return;
    // One outage, however long, is a single stall.
    const Duration stall_time = std::min(now - deadline_, kStallTimeMax);
    score_ += stall_time >= kSampleInterval ? kScoreFactor * stall_time : -kSampleInterval;
    score_ = std::clamp(score_, Duration{}, kScoreMax);
    is_throttled_ = is_throttled_ ? score_ > Duration{} : score_ == kScoreMax;
    deadline_ = score_ > Duration{} || now < monitoring_end_ ? now + kSampleInterval : kNever;
  }

 private:
  static constexpr Duration kSampleInterval = 10ms;
  static constexpr Duration kMonitoringTime = 200ms;
  static constexpr Duration kStallTimeMax = 50ms;
  // The score grows if stalls take over a third of the time. The shard is throttled from the
  // score's maximum until it is zero.
  static constexpr int kScoreFactor = 2;
  static constexpr Duration kScoreMax = 1s;

  TimePoint deadline_ = kNever;
  TimePoint monitoring_end_;
  Duration score_{};
  bool is_throttled_ = false;
};

}  // namespace keel::shard
