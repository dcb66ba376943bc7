#pragma once

#include <cstdint>
#include <utility>

#include "common/base/time.h"

namespace keel::client {

// Detects that a volume's shards serve less than it submits. The backlog of a burst or a stall does
// not count, unless requests that arrive after it was found late are late too. See
// journal/bugs/long-waits-without-busy.md.
class StandingQueueDetector {
 public:
  bool is_detected(std::uint32_t request_count, TimePoint now) const {
    return now < detection_end_ && request_count >= kRequestCountMin;
  }

  // The queue stays short only because of the refusals, so each prolongs a detection while half of
  // the queue remains. Call it only if all of the backlog conforms.
  void record_refusal(TimePoint now) {
    if (now < detection_end_ && queue_time_ > kQueueTimeMax / 2)
      detection_end_ = now + kDetectionDuration;
  }

  // Call it when the oldest of `request_count` requests completes. `queue_time` is its latency
  // without the media, failovers and the volume's own caps.
  void record_completion(std::uint32_t request_count, TimePoint arrival_time, Duration queue_time,
                         TimePoint now) {
    const Duration increase = queue_time - std::exchange(queue_time_, queue_time);
    const bool is_drained = request_count < kRequestCountMin / 4;
    if (is_drained) detection_end_ = kImmediately;
    if (is_drained || queue_time <= kQueueTimeMax) {
      late_time_ = kNever;
      return;
    }
    if (late_time_ == kNever) {
      late_time_ = now;
      follows_stall_ = increase > kQueueTimeMax;
    }
    if (arrival_time >= late_time_ || (!follows_stall_ && request_count > kBurstRequestCountMax))
      detection_end_ = now + kDetectionDuration;
  }

 private:
  static constexpr Duration kQueueTimeMax = 10ms;
  // Refusals shorten the queue, which must not end them at once.
  static constexpr Duration kDetectionDuration = 200ms;
  static constexpr std::uint32_t kRequestCountMin = 32;
  // The burst of 64 requests that a budget covers, and those that arrive while it is served.
  static constexpr std::uint32_t kBurstRequestCountMax = 96;

  Duration queue_time_{};
  TimePoint late_time_ = kNever;  // Since this time, each oldest request has been late.
  bool follows_stall_ = false;    // Whether queue_time_ jumped at late_time_.
  TimePoint detection_end_ = kImmediately;
};

}  // namespace keel::client
