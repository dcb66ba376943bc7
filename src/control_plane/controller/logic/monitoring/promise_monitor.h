#pragma once

#include <vector>

#include "common/base/time.h"
#include "control_plane/api/activity.h"

namespace keel::controller {

// Decides from one volume's intervals which promises it has missed in about the last half minute.
// One bad interval is not enough, because a load that starts or a rate that changes within an
// interval looks like a miss. See journal/monitoring.md.
class PromiseMonitor {
 public:
  void record_interval(const VolumeActivity& activity, const qos::Settings& qos,
                       std::uint64_t p99_budget_us, TimePoint now);
  std::vector<api::Promise> list_missed_promises() const;

 private:
  double stalled_seconds_ = 0;  // The time since the last interval with a completion.
  // Sums that decay exponentially, as of update_time_.
  double over_cap_seconds_ = 0;
  double under_reservation_seconds_ = 0;
  // These two count budgeted requests in the intervals in which the volume was well-behaved.
  double request_count_ = 0;
  double slow_request_count_ = 0;
  TimePoint update_time_;
};

}  // namespace keel::controller
