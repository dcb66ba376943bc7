#include "control_plane/controller/logic/monitoring/promise_monitor.h"

#include <algorithm>
#include <cmath>

#include "common/base/geometry.h"

namespace keel::controller {
namespace {

constexpr std::chrono::duration<double> kDecayTime = 30s;
constexpr double kMissedSecondsMin = 2.5;
constexpr double kSlowRequestCountMin = 10;
constexpr double kRateTolerance = 0.05;

// One interval, measured against the volume's settings.
struct Interval {
  // The caps hold for windows of a second, and a request counts wholly where it completes.
  bool is_over_cap() const {
    const double allowed_seconds = (1 + kRateTolerance) * std::max(seconds, 1.0);
    return activity.request_count > qos.limit_iops * allowed_seconds + 1 ||
           activity.transferred_bytes >
               qos.limit_bytes_per_second * allowed_seconds + mean_request_bytes;
  }

  // A holder cannot see the load that its client withholds. By Little's law, a volume that keeps
  // reservation × budget requests outstanding would reach its reservation at the budget's latency.
  bool is_under_reservation() const {
    double wait_us = 0;
    for (const auto field : kStageFields) wait_us += activity.times.*field;
    wait_us -= activity.times.own_cap_us;
    return block_count + 1 < (1 - kRateTolerance) * reserved_block_count &&
           wait_us >= reserved_block_count * p99_budget_us;
  }

  // A wait at its own cap shows a burst that the interval's average hides.
  bool is_well_behaved() const {
    return block_count + activity.busy_count + activity.pending_request_count <=
               reserved_block_count &&
           activity.times.own_cap_us <= p99_budget_us;
  }

  const VolumeActivity& activity;
  const qos::Settings& qos;
  const std::uint64_t p99_budget_us;
  const double seconds = activity.duration_us / 1e6;
  const double reserved_block_count = qos.reservation_iops * seconds;
  const double block_count =
      std::max(activity.request_count, activity.transferred_bytes / kBlockBytes);
  const double mean_request_bytes =
      activity.transferred_bytes / std::max<double>(activity.request_count, 1);
};

}  // namespace

void PromiseMonitor::record_interval(const VolumeActivity& activity, const qos::Settings& qos,
                                     std::uint64_t p99_budget_us, TimePoint now) {
  const double decay_factor = std::exp((update_time_ - now) / kDecayTime);
  update_time_ = now;
  const auto update_sum = [&](double& sum, bool is_counted, double amount) {
    sum = sum * decay_factor + (is_counted ? amount : 0);
  };
  const Interval interval{activity, qos, p99_budget_us};
  stalled_seconds_ = activity.is_stalled() ? stalled_seconds_ + interval.seconds : 0;
  update_sum(over_cap_seconds_, interval.is_over_cap(), interval.seconds);
  update_sum(under_reservation_seconds_, interval.is_under_reservation(), interval.seconds);
  update_sum(request_count_, interval.is_well_behaved(), activity.budgeted_request_count);
  update_sum(slow_request_count_, interval.is_well_behaved(), activity.slow_request_count);
}

std::vector<api::Promise> PromiseMonitor::list_missed_promises() const {
  using enum api::Promise;
  std::vector<api::Promise> promises;
  if (stalled_seconds_ >= kMissedSecondsMin) promises.push_back(kAvailability);
  if (over_cap_seconds_ >= kMissedSecondsMin) promises.push_back(kCap);
  if (under_reservation_seconds_ >= kMissedSecondsMin) promises.push_back(kReservation);
  if (slow_request_count_ > std::max(request_count_ / 100, kSlowRequestCountMin))
    promises.push_back(kLatency);
  return promises;
}

}  // namespace keel::controller
