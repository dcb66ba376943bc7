#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"
#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/settings.h"
#include "data_plane/qos/time_scales.h"

namespace keel::qos {

// Tells which of a flow's requests its reservation covers, so that they pass the network's window.
// Unlike ArrivalCurve, it measures the load that is sent, so a flow that offers more still has that
// part. See journal/flow-control.md.
class ReservationMeter {
 public:
  // This much of the reservation of an idle flow can enter the network at once.
  static constexpr Duration kIdleCredit = 5ms;

  void set_reservation(std::uint64_t iops, TimePoint now) {
    tag_.set_rate(kReservationMargin * iops);
    tag_.cancel_debt_after(now);
  }

  // Returns the time from which the reservation covers the next request.
  TimePoint get_due_time() const { return tag_.has_rate() ? tag_.get_time() : kNever; }

  // Charges a request that has waited since `arrival_time`. As in mClock, a flow keeps the
  // reservation that it has missed while it was backlogged.
  void record_request(std::uint32_t block_count, TimePoint arrival_time, TimePoint now) {
    tag_.charge(block_count, std::max(arrival_time - kIdleCredit, now - kCatchUpTime));
    tag_.cancel_debt_after(now + kReservationSkewMax + tag_.get_duration(block_count));
  }

 private:
  RateTag tag_;
};

}  // namespace keel::qos
