#include "data_plane/client/burst_window.h"

#include <algorithm>
#include <utility>

namespace keel::client {
namespace {

// While this many volumes of the core have a burst, each keeps only a window of it in flight,
constexpr unsigned kJointBurstCountMin = 3;
// in which a burst of this many requests takes half of the budget,
constexpr std::uint32_t kBurstRequestCount = 64;
// at this latency or the measured one, whichever is higher.
constexpr Duration kBurstLatencyMin = 500us;

}  // namespace

// A conforming request may depend on a bulk one of its volume, which the ceiling would defer.
void BurstWindow::update_burst(qos::Priority tier_priority) {
  if (budgeted_count_ == 0 || bulk_count_ > 0) return end_burst();
  if (burst_priority_ || budgeted_count_ < qos::BurstTracker::kRequestCountMin) return;
  burst_priority_ = tier_priority;
  core_.get_bursts().start_burst(tier_priority, core_.get_time());
}

void BurstWindow::end_burst() {
  if (const auto priority = std::exchange(burst_priority_, std::nullopt))
    core_.get_bursts().end_burst(*priority, core_.get_time());
}

// The volumes of a tier share a connection, which is a FIFO queue. The rest of their bursts waits
// in their queues instead, where the requests of other volumes can pass it.
bool BurstWindow::is_filled(std::uint32_t issued_request_count, std::uint64_t reservation_iops,
                            Duration base_latency) const {
  if (!burst_priority_ || core_.get_bursts().get_burst_count() < kJointBurstCountMin) return false;
  const Duration budget = std::max<Duration>(qos::get_tier_budget(*burst_priority_), 1us);
  const Duration latency = std::max(kBurstLatencyMin, base_latency);
  // The second term is what the reservation has in flight at a latency of a whole budget.
  const double window =
      std::max({2.0 * kBurstRequestCount * latency / budget, 1.0 * reservation_iops * budget / 1s,
                double{qos::BurstTracker::kRequestCountMin}});
  return issued_request_count >= window;
}

}  // namespace keel::client
