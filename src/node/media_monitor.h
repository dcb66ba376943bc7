#pragma once

#include <cstdint>

#include "base/time.h"
#include "wire/frame.h"

namespace keel::node {

// Rates a shard's device by the age of its oldest request. Every reply carries the rating.
class MediaMonitor {
 public:
  explicit MediaMonitor(Duration slow_threshold) : slow_threshold_(slow_threshold) {}

  // Returns kFlagHungMedia, kFlagSlowMedia or zero.
  std::uint8_t check(TimePoint oldest_request_time, TimePoint now) {
    if (oldest_request_time < now - slow_threshold_) slow_end_ = now + kHoldTime;
    if (oldest_request_time < now - kHungFactor * slow_threshold_) hung_end_ = now + kHoldTime;
    if (now < hung_end_) return wire::kFlagHungMedia;
    return now < slow_end_ ? wire::kFlagSlowMedia : 0;
  }

 private:
  static constexpr int kHungFactor = 10;
  // A rating outlasts its request, so that holders do not return to a device that is slow for most
  // requests.
  static constexpr Duration kHoldTime = 1s;

  Duration slow_threshold_;
  TimePoint slow_end_;
  TimePoint hung_end_;
};

}  // namespace keel::node
