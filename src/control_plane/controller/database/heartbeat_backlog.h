#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <utility>

#include "common/base/time.h"

namespace keel::controller {

// The nodes' heartbeats that wait for a thread or for their commit, and the TLS handshakes that
// wait for a thread. A delay there is this controller's, and says nothing about any node.
// Thread-safe.
class HeartbeatBacklog {
 public:
  explicit HeartbeatBacklog(Duration delay_max) : delay_max_(delay_max) {}

  // The heartbeat waits until the last copy of the result is destroyed.
  std::shared_ptr<void> add_heartbeat() {
    const std::scoped_lock lock(mutex_);
    return {nullptr, [this, entry = arrival_times_.insert(BootClock::now())](void*) {
              const std::scoped_lock end_lock(mutex_);
              record_delay(*entry);
              arrival_times_.erase(entry);
            }};
  }

  // Returns the earliest arrival of a heartbeat that has waited for over delay_max, and that still
  // waits or has ended since the last call.
  std::optional<TimePoint> take_delay_start() {
    const std::scoped_lock lock(mutex_);
    if (!arrival_times_.empty()) record_delay(*arrival_times_.begin());
    return std::exchange(delay_start_, std::nullopt);
  }

 private:
  void record_delay(TimePoint arrival_time) {
    if (BootClock::now() - arrival_time > delay_max_)
      delay_start_ = std::min(delay_start_.value_or(kNever), arrival_time);
  }

  const Duration delay_max_;
  std::mutex mutex_;
  std::multiset<TimePoint> arrival_times_;
  std::optional<TimePoint> delay_start_;
};

}  // namespace keel::controller
