#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "data_plane/wire/frame.h"

namespace keel::shard {

// Rates a shard's device by the age of its oldest request. Every reply carries the rating.
class MediaMonitor {
 public:
  // The device is slow if one request takes `slow_threshold`, or if most take far longer than
  // `calibrated_latency`.
  MediaMonitor(Duration slow_threshold, Duration calibrated_latency);

  // Returns wire::kStatusHungMedia, wire::kStatusSlow or zero.
  wire::ShardStatus update_status(TimePoint oldest_request_time, TimePoint now);
  TimePoint get_next_deadline() const;

 private:
  TimePoint get_sample_deadline() const;
  void sample_request(TimePoint oldest_request_time, TimePoint now);

  const Duration slow_threshold_;
  const Duration late_threshold_;
  // An old request counts from this time on. It is kNever without one, and then kImmediately.
  TimePoint confirmation_time_ = kNever;
  TimePoint slow_end_;
  TimePoint hung_end_;

  TimePoint sampled_request_time_ = kNever;
  TimePoint next_sample_time_;
  int late_score_ = 0;  // A late sample adds one, and a timely sample subtracts one.
  bool has_high_latency_ = false;
};

}  // namespace keel::shard
