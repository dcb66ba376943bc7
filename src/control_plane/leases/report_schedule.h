#pragma once

#include <algorithm>

#include "common/base/backoff.h"

namespace keel::leases {

// Decides when a process sends its lease reports. The failure of one node changes the reports of
// thousands of holders, and a restarted node serves only after its heartbeat has passed through the
// same queue at the controller. See journal/reconnect-storm.md.
class ReportSchedule {
 public:
  explicit ReportSchedule(std::uint64_t random_seed) : random_(random_seed) {}

  TimePoint get_call_time() const {
    if (is_immediate_) return kImmediately;
    const TimePoint due_time = std::max(std::min(change_time_, periodic_time_), throttle_end_);
    return std::max(is_urgent_ ? kImmediately : due_time, earliest_time_);
  }

  // A stripe cannot fail over until an urgent change is answered.
  void record_change(TimePoint now, bool is_urgent) {
    is_urgent_ |= is_urgent;
    if (change_time_ == kNever) change_time_ = now + draw_between(kChangeDelayMin, kChangeDelayMax);
  }

  // A snapshot or a handover takes several calls in a row, and a user waits for it.
  void request_immediate_call() { is_immediate_ = true; }

  // Returns whether the call is the periodic one, and not only for the changed reports.
  bool start_call(TimePoint now) {
    call_start_ = now;
    change_time_ = kNever;
    is_urgent_ = is_immediate_ = false;
    return now >= periodic_time_;
  }

  void record_success(TimePoint now) {
    backoff_.reset();
    earliest_time_ = now + kCallGap;
    const Duration throttle = std::min(kThrottleFactor * (now - call_start_), kDelayMax);
    throttle_end_ = now + draw_between(throttle / 2, throttle);
    if (call_start_ >= periodic_time_) periodic_time_ = now + draw_between(kPeriodMin, kPeriodMax);
  }

  void record_failure(TimePoint now) {
    periodic_time_ = earliest_time_ = now + backoff_.draw_delay(random_);
  }

 private:
  // The period is jittered, so that holders that started together do not report together. It
  // bounds the time until a change of a volume's settings takes effect.
  static constexpr Duration kPeriodMin = 550ms;
  static constexpr Duration kPeriodMax = 750ms;
  // Each reported change is a write to etcd, and a view change is several changes in a row.
  static constexpr Duration kChangeDelayMin = 50ms;
  static constexpr Duration kChangeDelayMax = 150ms;
  // A slow answer means a queue at the controller, which shrinks if its clients wait in proportion.
  static constexpr int kThrottleFactor = 6;
  static constexpr Duration kCallGap = 10ms;
  static constexpr Duration kDelayMax = 2s;

  Duration draw_between(Duration minimum, Duration maximum) {
    return minimum + draw_duration(random_, maximum - minimum);
  }

  RandomEngine random_;
  Backoff backoff_{200ms, 5s};
  TimePoint call_start_;
  TimePoint earliest_time_;
  TimePoint throttle_end_;
  TimePoint periodic_time_;
  TimePoint change_time_ = kNever;
  bool is_urgent_ = false;
  bool is_immediate_ = false;
};

}  // namespace keel::leases
