#pragma once

#include "common/base/time.h"

// The times that several mechanisms of the request path share.

namespace keel::qos {

// Reservations and caps hold in every window of this length, so older service does not count.
inline constexpr Duration kPromiseWindow = 1s;

// How much of an unused rate a flow keeps. It absorbs short stalls and the bursts of Poisson
// arrivals, and it exceeds the bursts of both cap gates.
inline constexpr Duration kCatchUpTime = 100ms;

// How far a flow's service may be ahead of its reservation, or be held back for the budgets of
// other requests. It is below the margin of a kPromiseWindow, so that window still meets the
// reservation.
inline constexpr Duration kReservationSkewMax = 20ms;

// After a conforming request, bulk work stays in short steps and windows for this long.
inline constexpr Duration kProtectionTime = 500ms;

// How far a shard's recovery may be ahead of its limit.
inline constexpr Duration kRecoveryCredit = 15ms;

}  // namespace keel::qos
