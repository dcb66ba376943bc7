#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"
#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/settings.h"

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

  bool is_due(TimePoint now) const { return tag_.has_rate() && tag_.get_time() <= now; }

  // Charges a request that has waited since `arrival_time`, and returns whether it is covered. As
  // in mClock, a flow keeps the reservation that it has missed while it was backlogged.
  bool record_request(std::uint32_t block_count, TimePoint arrival_time, TimePoint now) {
    const bool is_reserved = is_due(now);
    tag_.charge(block_count, std::max(arrival_time - kIdleCredit, now - kBalanceMax));
    tag_.cancel_debt_after(now + kBalanceMax);
    return is_reserved;
  }

 private:
  // The most that a backlogged flow makes up for, and that service above the reservation postpones.
  static constexpr Duration kBalanceMax = 20 * kIdleCredit;

  RateTag tag_;
};

}  // namespace keel::qos
