#pragma once

#include <cstdint>
#include <optional>

#include "data_plane/client/pending_request.h"
#include "data_plane/qos/core_scheduler.h"

namespace keel::client {

// Detects a burst of one volume's budgeted requests, tells the core's qos::BurstTracker of it, and
// limits how much of it is in flight.
class BurstWindow {
 public:
  explicit BurstWindow(qos::CoreScheduler& core) : core_(core) {}
  BurstWindow(const BurstWindow&) = delete;
  ~BurstWindow() { end_burst(); }

  // Call update_burst after one or more calls of these.
  void record_arrival(const PendingRequest& pending) {
    bulk_count_ += pending.is_conforming ? 0 : 1;
    if (!pending.is_budgeted()) return;
    ++budgeted_count_;
    budgeted_arrival_time_ = core_.get_time();
  }
  void record_completion(const PendingRequest& pending) {
    budgeted_count_ -= pending.is_budgeted() ? 1 : 0;
    bulk_count_ -= pending.timeline.has_arrived() && !pending.is_conforming ? 1 : 0;
  }
  void update_burst(qos::Priority tier_priority);

  bool has_bulk_requests() const { return bulk_count_ > 0; }
  TimePoint get_last_budgeted_arrival() const { return budgeted_arrival_time_; }
  // `base_latency` is that of a request that waits in no queue.
  bool is_filled(std::uint32_t issued_request_count, std::uint64_t reservation_iops,
                 Duration base_latency) const;

 private:
  void end_burst();

  qos::CoreScheduler& core_;
  TimePoint budgeted_arrival_time_ = kImmediately;
  // Both count incomplete requests.
  std::uint32_t budgeted_count_ = 0;
  std::uint32_t bulk_count_ = 0;                 // Those that do not conform.
  std::optional<qos::Priority> burst_priority_;  // Set during a burst.
};

}  // namespace keel::client
