#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "common/base/time.h"

namespace keel::transport {

// How long a shard has been silent while it owes a prompt reply. Any received byte ends it.
enum class Lateness : std::uint8_t {
  kNone,
  kLate,     // Longer than for 99 replies in 100. A datagram may be lost, so the shard is pinged.
  kStalled,  // That ping is overdue too.
};

// Notices within a millisecond that a shard has stopped answering. The timeout grows with each
// false alarm and shrinks with each timely reply, so about one reply in a hundred is late, on any
// network and at any load. A stall leaves it unchanged. See journal/late-replicas.md.
class LatenessDetector {
 public:
  Lateness get_lateness() const { return lateness_; }
  Duration get_timeout() const { return timeout_; }
  // Returns when check() is due, or kNever.
  TimePoint get_deadline() const { return deadline_; }

  void start_waiting(TimePoint now) {
    if (lateness_ == Lateness::kNone) deadline_ = std::min(deadline_, now + timeout_);
  }
  void stop_waiting() {
    if (lateness_ == Lateness::kNone) deadline_ = kNever;
  }

  // Returns the lateness that this ends.
  Lateness record_receive(TimePoint now) {
    if (lateness_ == Lateness::kLate) {
      timeout_ = std::min(timeout_ + timeout_ / 2, kTimeoutMax);
      deadline_ = kNever;
    } else if (deadline_ != kNever) {
      timeout_ = std::max(timeout_ - timeout_ / kDecayDivisor, kTimeoutMin);
      deadline_ = now + timeout_;
    }
    return std::exchange(lateness_, Lateness::kNone);
  }

  // Returns whether the lateness has risen. A ping is given at least `ping_allowance`.
  bool check(TimePoint now, Duration ping_allowance) {
    if (now < deadline_) return false;
    // An overdue check means that this core stalled, perhaps before it sent the request.
    if (now - deadline_ > timeout_) {
      deadline_ = now + timeout_;
      return false;
    }
    const bool was_late = lateness_ == Lateness::kLate;
    lateness_ = was_late ? Lateness::kStalled : Lateness::kLate;
    deadline_ = was_late ? kNever : now + std::max(timeout_, ping_allowance);
    return true;
  }

 private:
  static constexpr Duration kTimeoutMin = 500us;
  static constexpr Duration kTimeoutMax = 32ms;
  static constexpr int kDecayDivisor = 256;

  Duration timeout_ = kTimeoutMin;
  TimePoint deadline_ = kNever;
  Lateness lateness_ = Lateness::kNone;
};

}  // namespace keel::transport
