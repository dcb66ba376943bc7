#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/settings.h"

namespace keel::client {

// Tells which of a volume's slices its reservation covers. Unlike qos::ArrivalCurve, it measures
// the issued load, so a volume that offers more still has that part. No queue in the network holds
// such a slice back. See journal/bugs/bulk-tenants-starve-recovery.md.
class ReservationMeter {
 public:
  void set_reservation(std::uint64_t iops, TimePoint now) {
    tag_.set_rate(qos::kReservationMargin * iops);
    tag_.cancel_debt_after(now);
  }

  // Returns the time from which the reservation covers the next slice.
  TimePoint get_due_time() const { return tag_.has_rate() ? tag_.get_time() : kNever; }

  // Charges a slice, and returns whether the reservation covers it.
  bool record_slice(std::uint32_t block_count, TimePoint now) {
    const bool is_reserved = get_due_time() <= now;
    tag_.charge(block_count, now - kCredit);
    tag_.cancel_debt_after(now + kDebtMax + tag_.get_duration(block_count));
    return is_reserved;
  }

 private:
  // This much of the reservation can enter the network at once.
  static constexpr Duration kCredit = 5ms;
  // Service above the reservation postpones it by at most this time and one slice.
  static constexpr Duration kDebtMax = 20ms;

  qos::RateTag tag_;
};

}  // namespace keel::client
