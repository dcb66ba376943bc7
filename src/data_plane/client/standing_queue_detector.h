#pragma once

#include <cstdint>
#include <utility>

#include "common/base/time.h"

namespace keel::client {

// Detects that a volume's shards serve less than it submits. A backlog that a stall has left behind
// does not count, unless the requests that arrive after the stall are late too. See
// journal/bug-long-waits-without-busy.md.
class StandingQueueDetector {
 public:
  bool is_detected(std::uint32_t request_count, TimePoint now) const {
    return now < detection_end_ && request_count >= kRequestCountMin;
  }

  // Call it when the oldest of `request_count` requests completes. `queue_time` is its latency
  // without the media, failovers and the volume's own caps.
  void record_completion(std::uint32_t request_count, TimePoint arrival_time, Duration queue_time,
                         TimePoint now) {
    const bool follows_stall = queue_time - std::exchange(queue_time_, queue_time) > kQueueTimeMax;
    if (queue_time <= kQueueTimeMax || request_count < kRequestCountMin / 4) {
      late_arrival_time_min_ = kNever;
      return;
    }
    if (late_arrival_time_min_ == kNever)
      late_arrival_time_min_ = follows_stall ? now : kImmediately;
    if (arrival_time >= late_arrival_time_min_) detection_end_ = now + kDetectionDuration;
  }

 private:
  static constexpr Duration kQueueTimeMax = 10ms;
  // Refusals shorten the queue, which must not end them at once.
  static constexpr Duration kDetectionDuration = 200ms;
  static constexpr std::uint32_t kRequestCountMin = 32;

  Duration queue_time_{};
  // A late request shows a standing queue if it has arrived at or after this time.
  TimePoint late_arrival_time_min_ = kNever;
  TimePoint detection_end_ = kImmediately;
};

}  // namespace keel::client
