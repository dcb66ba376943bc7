#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>

#include "common/base/time.h"

namespace keel::transport {

// Estimates the standing delay of a connection: that of the network, and of the shard's sockets. A
// queue delays most round trips and a stall delays few, so the estimate is the third longest of the
// last eight. See journal/false-failovers.md.
class RoundTripEstimator {
 public:
  static constexpr Duration kTimeoutMin = 500us;

  Duration get_round_trip() const { return round_trip_; }
  // A queue's delay varies, but few round trips exceed this time.
  Duration get_timeout() const { return std::max(3 * round_trip_, kTimeoutMin); }

  // A late sample may include the wait for a lost packet, or be in phase with a shard's stalls, so
  // late samples alone never decide the estimate. For a third one, the result is false, and the
  // caller at once measures a round trip of the stream instead.
  [[nodiscard]] bool record_sample(Duration sample, TimePoint now) {
    const std::size_t index = sample_count_ % samples_.size();
    late_samples_[index] = sample > get_timeout() && !is_confirming_;
    is_confirming_ = late_samples_.count() >= kRank;
    if (is_confirming_) return false;
    samples_[index] = std::min(sample, kRoundTripMax);
    std::array<Duration, kRank> longest{};
    for (Duration value : samples_) {
      for (Duration& entry : longest) {
        const Duration longer = std::max(entry, value);
        value = std::min(entry, value);
        entry = longer;
      }
    }
    round_trip_ = longest.back();
    expiry_time_ = now + kLifetime;
    ++sample_count_;
    return true;
  }

  // A bulk connection that has become fast again is not pinged, so no sample would lower the
  // estimate.
  void discard_expired_samples(TimePoint now) {
    if (now >= expiry_time_) *this = {};
  }

 private:
  static constexpr std::size_t kSampleCount = 8;
  static constexpr std::size_t kRank = 3;
  static constexpr Duration kRoundTripMax = 500ms;
  static constexpr Duration kLifetime = 10s;

  Duration round_trip_{};
  TimePoint expiry_time_ = kNever;
  bool is_confirming_ = false;
  std::size_t sample_count_ = 0;
  std::array<Duration, kSampleCount> samples_{};
  std::bitset<kSampleCount> late_samples_;
};

}  // namespace keel::transport
