#include "data_plane/shard/media_monitor.h"

#include <algorithm>

namespace keel::shard {
namespace {

constexpr int kHungFactor = 10;
// A rating outlasts its request, so that holders do not return to a device that is slow for most
// requests.
constexpr Duration kHoldTime = 1s;
constexpr Duration kConfirmationDelay = 2ms;

constexpr int kLateFactor = 10;
constexpr Duration kLateThresholdMin = 2ms;
constexpr Duration kSampleInterval = 10ms;
// The device is slow from when the score reaches this until it is zero.
constexpr int kLateScoreMax = 30;

}  // namespace

MediaMonitor::MediaMonitor(Duration slow_threshold, Duration calibrated_latency)
    : slow_threshold_(slow_threshold),
      late_threshold_(std::max(kLateFactor * calibrated_latency, kLateThresholdMin)) {}

wire::ShardStatus MediaMonitor::update_status(TimePoint oldest_request_time, TimePoint now) {
  // After a pause of the shard, a request is old although the device has had no chance to run it.
  if (oldest_request_time >= now - slow_threshold_) {
    confirmation_time_ = kNever;
  } else if (confirmation_time_ == kNever) {
    confirmation_time_ = now + kConfirmationDelay;
  } else if (now >= confirmation_time_) {
    confirmation_time_ = kImmediately;
    slow_end_ = now + kHoldTime;
    if (oldest_request_time < now - kHungFactor * slow_threshold_) hung_end_ = now + kHoldTime;
  }
  if (now >= next_sample_time_) sample_request(oldest_request_time, now);
  if (now < hung_end_) return wire::kStatusHungMedia;
  return now < slow_end_ || has_high_latency_ ? wire::kStatusSlow : 0;
}

TimePoint MediaMonitor::get_next_deadline() const {
  return std::min(get_sample_deadline(),
                  confirmation_time_ == kImmediately ? kNever : confirmation_time_);
}

TimePoint MediaMonitor::get_sample_deadline() const {
  return sampled_request_time_ == kNever ? kNever : sampled_request_time_ + late_threshold_;
}

// A request counts as late only while it is outstanding, so a pause of the shard does not count.
void MediaMonitor::sample_request(TimePoint oldest_request_time, TimePoint now) {
  if (sampled_request_time_ == kNever) {
    // A request that is already outstanding is more likely a late one, because those last longer.
    // That bias finds a slow device sooner, but alone it would rate a busy one as slow.
    const bool allows_bias = !has_high_latency_ && late_score_ < kLateScoreMax / 2;
    if (allows_bias || oldest_request_time >= next_sample_time_)
      sampled_request_time_ = oldest_request_time;
    return;
  }
  const bool is_outstanding = oldest_request_time == sampled_request_time_;
  if (is_outstanding && now < get_sample_deadline()) return;
  sampled_request_time_ = kNever;
  next_sample_time_ = now + kSampleInterval;
  late_score_ = std::clamp(late_score_ + (is_outstanding ? 1 : -1), 0, kLateScoreMax);
  has_high_latency_ = has_high_latency_ ? late_score_ > 0 : late_score_ == kLateScoreMax;
}

}  // namespace keel::shard
