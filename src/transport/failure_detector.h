#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace keel::transport {

// Decides when a shard that owes a reply has been silent for too long. Any received byte is a sign
// of life, so a busy connection is never pinged, and a request that waits in the shard's scheduler
// is not a failure: the shard answers pings ahead of it.
class FailureDetector {
 public:
  // How often check() is called while a reply is owed.
  static constexpr Duration kCheckInterval = 5ms;

  explicit FailureDetector(Duration ping_timeout) : ping_timeout_(ping_timeout) {}

  void restart(TimePoint now) {
    check_time_ = now;
    silence_ = {};
  }
  void record_receive() { has_received_ = true; }

  // The estimate falls at once and at most doubles, so that it follows a slow network, but the one
  // late reply of a shard that was paused does not lengthen the timeout.
  void record_round_trip(Duration sample) {
    round_trip_ = has_round_trip_ ? std::min(sample, 2 * round_trip_ + 1ms) : sample;
    has_round_trip_ = true;
  }

  // Returns whether nothing was received since the previous check.
  bool check(TimePoint now) {
    // A late check means that this core stalled, which says nothing about the shard.
    const Duration elapsed = std::min(now - check_time_, 2 * kCheckInterval);
    check_time_ = now;
    silence_ = has_received_ ? Duration{} : silence_ + elapsed;
    return !std::exchange(has_received_, false);
  }

  Duration get_silence() const { return silence_; }
  // The first interval of a silence precedes the ping.
  bool has_timed_out() const {
    return silence_ >= kCheckInterval + ping_timeout_ + 2 * round_trip_;
  }

 private:
  Duration ping_timeout_;
  Duration round_trip_{};
  Duration silence_{};
  TimePoint check_time_;
  bool has_round_trip_ = false;
  bool has_received_ = false;
};

}  // namespace keel::transport
