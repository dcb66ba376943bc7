#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace keel::transport {

// How long a shard's device takes for a conforming read. The estimate falls at once and rises
// slowly, so only a device whose reads are all slow has a high one.
class MediaTimeEstimate {
 public:
  // Returns zero without a recent sample, so that a shard that is avoided gets another read.
  Duration get_duration(TimePoint now) const { return now < expiry_time_ ? estimate_ : Duration{}; }

  void record_sample(Duration sample, TimePoint now) {
    estimate_ = std::min(sample, estimate_ + estimate_ / 4 + kIncrement);
    expiry_time_ = now + kLifetime;
  }

 private:
  static constexpr Duration kIncrement = 20us;
  static constexpr Duration kLifetime = 1s;

  Duration estimate_{};
  TimePoint expiry_time_;
};

}  // namespace keel::transport
