#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/settings.h"

namespace keel::qos {

// Paces one volume's requests and bytes to its caps. Performs no I/O and reads no clock.
//
// In any second, it passes at most the cap plus the larger of the burst and one charge. A charge
// that exceeds the burst waits for its own time at the cap, and delays no later one. A cap of zero
// is no cap.
class CapGate {
 public:
  // The burst of each gate, as a share of one second's cap.
  static constexpr double kSubmissionBurst = 0.02;
  static constexpr double kCompletionBurst = 0.035;
  static constexpr double kForwardingBurst = kCompletionBurst + 0.005;  // Of an export's replies.

  CapGate(const Settings& settings, double burst);
  void set_settings(const Settings& settings);
  // Treats the burst as used at `now`.
  void discard_burst(TimePoint now);
  // Takes back what `duration` before `now` has added to the burst.
  void exclude_time(Duration duration, TimePoint now);

  // Returns the earliest time at which `request_count` (0 or 1) requests and `byte_count` bytes
  // may pass. It may be in the past.
  TimePoint get_release_time(std::uint32_t request_count, std::uint32_t byte_count) const;
  // Requires get_release_time(request_count, byte_count) <= now.
  void charge(std::uint32_t request_count, std::uint32_t byte_count, TimePoint now);

  // Returns how long a backlog takes to pass at the caps.
  Duration get_drain_time(std::uint64_t request_count, std::uint64_t byte_count) const;

 private:
  TimePoint get_release_time(const RateTag& tag, std::uint32_t unit_count) const;
  void charge_tag(RateTag& tag, std::uint32_t unit_count, TimePoint now) const;

  Duration burst_;
  RateTag request_tag_;
  RateTag byte_tag_;
};

}  // namespace keel::qos
