#pragma once

#include <algorithm>
#include <utility>

#include "data_plane/transport/ping_timeout.h"

namespace keel::transport {

// Decides when a shard that owes a reply has been silent for too long. Any received byte is a sign
// of life, so a busy connection is never pinged, and a request that waits in the shard's scheduler
// is not a failure: the shard answers pings ahead of it.
class FailureDetector {
 public:
  // `ping_timeout` must outlive the detector.
  explicit FailureDetector(const PingTimeout& ping_timeout)
      : ping_timeout_(ping_timeout),
        check_interval_(
            std::clamp<Duration>(ping_timeout.get_minimum() / kPingDelayDivisor, 5ms, 50ms)) {}

  // Returns how often check() is called while a reply is owed.
  Duration get_check_interval() const { return check_interval_; }

  // Resumes the checks. A probe that stalled stands for the time until the next one.
  void restart(TimePoint now) {
    const bool was_stalled = std::exchange(has_last_reply_stalled_, false) && has_recent_stalls();
    update_stall_score(now - check_time_, was_stalled);
    has_received_ = false;
    check_time_ = now;
    silence_ = next_pause_ = {};
    pause_end_ = {};
  }
  // Returns the silence that this ends.
  Duration record_receive() { return std::exchange(has_received_, true) ? Duration{} : silence_; }

  // The estimate falls at once and at most doubles, so that it follows a slow network, but the one
  // late reply of a shard that was paused does not lengthen the timeout.
  void record_round_trip(Duration sample) {
    round_trip_ = has_round_trip_ ? std::min(sample, 2 * round_trip_ + 1ms) : sample;
    round_trip_min_ = has_round_trip_ ? std::min(sample, round_trip_min_) : sample;
    has_round_trip_ = true;
    round_trip_expiry_ = check_time_ + kRoundTripLifetime;
  }

  // The shard has answered a ping and no request, so those wait in its scheduler. Silence does not
  // count for a time that doubles with each such ping, up to `pause_max`. Otherwise the pings of a
  // few thousand waiting clients would take the shard's whole core.
  void pause_pings(Duration pause_max) {
    pause_end_ = check_time_ + std::min(next_pause_, pause_max);
    next_pause_ = std::min(2 * (next_pause_ + check_interval_), pause_max);
  }
  void record_request() { pause_end_ = {}; }
  void record_reply() { next_pause_ = {}; }

  // Returns whether the shard has been silent for long enough to be pinged.
  bool check(TimePoint now) {
    // A late check means that this core stalled, which says nothing about the shard.
    const Duration elapsed = std::min(now - check_time_, 2 * check_interval_);
    check_time_ = now;
    if (now >= round_trip_expiry_) round_trip_ = round_trip_min_;
    if (has_received_) has_last_reply_stalled_ = is_stalled();
    silence_ = has_received_ || now < pause_end_ ? Duration{} : silence_ + elapsed;
    // One outage, however long, is a single stall.
    if (!has_timed_out()) update_stall_score(elapsed, is_stalled());
    has_received_ = false;
    return silence_ >= get_ping_delay();
  }

  Duration get_silence() const { return silence_; }
  bool has_timed_out() const {
    return silence_ >= get_ping_delay() + ping_timeout_.get_duration() + 2 * round_trip_;
  }
  // Returns how long a ping may take before writes avoid the shard.
  Duration get_ping_allowance() const {
    return ping_timeout_.get_duration() / kPingAllowanceDivisor + 2 * round_trip_;
  }
  // Whether the shard keeps stalling for less than the timeout.
  bool is_stalling() const { return is_stalling_; }
  // Whether probes must find out if the stalls persist. One stall is not enough.
  bool has_recent_stalls() const { return is_stalling_ || stall_score_ > kStallScoreMax / 4; }

 private:
  static constexpr int kPingDelayDivisor = 8;
  static constexpr int kPingAllowanceDivisor = 20;
  // A connection that has become fast again is not pinged, so no sample would lower the estimate.
  static constexpr Duration kRoundTripLifetime = 10s;
  // A silence is a stall once it exceeds the best round trips by this many ping delays.
  static constexpr int kStallDelayCount = 3;
  // The score rises this many times faster than it falls, so it grows if stalls take over a quarter
  // of the time. The shard is stalling from when the score reaches its maximum until it is zero.
  static constexpr int kStallScoreFactor = 3;
  static constexpr Duration kStallScoreMax = 1s;

  Duration get_ping_delay() const {
    return std::max(ping_timeout_.get_duration() / kPingDelayDivisor, check_interval_);
  }
  bool is_stalled() const {
    return silence_ >= kStallDelayCount * get_ping_delay() + 2 * round_trip_min_;
  }

  void update_stall_score(Duration elapsed, bool was_stalled) {
    stall_score_ = std::clamp(stall_score_ + (was_stalled ? kStallScoreFactor * elapsed : -elapsed),
                              Duration::zero(), kStallScoreMax);
    is_stalling_ = is_stalling_ ? stall_score_ > Duration::zero() : stall_score_ == kStallScoreMax;
  }

  const PingTimeout& ping_timeout_;
  Duration check_interval_;
  Duration round_trip_{};
  Duration round_trip_min_{};
  Duration stall_score_{};
  Duration silence_{};
  Duration next_pause_{};
  TimePoint pause_end_;
  TimePoint check_time_;
  TimePoint round_trip_expiry_;
  bool has_round_trip_ = false;
  bool has_received_ = false;
  bool has_last_reply_stalled_ = false;
  bool is_stalling_ = false;
};

}  // namespace keel::transport
