#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::qos {

// An mClock tag: the time until which the units charged so far would last at a given rate.
class RateTag {
 public:
  // With a rate of zero, charges are free.
  void set_rate(double units_per_second) {
    const double interval_ns = units_per_second > 0 ? 1e9 / units_per_second : 0;
    interval_ = static_cast<std::uint64_t>(std::min(interval_ns, kIntervalNsMax) * kFractionScale);
  }
  bool has_rate() const { return interval_ != 0; }

  TimePoint get_time() const { return time_; }

  // Rounds up to 1 ns, which is at most 1% of the interval at kLimitIopsMax.
  Duration get_duration(std::uint64_t unit_count) const {
    const __uint128_t duration =
        (static_cast<__uint128_t>(unit_count) * interval_ + kFractionScale - 1) / kFractionScale;
    return Duration{std::min<__uint128_t>(duration, kDurationMax.count())};
  }

  // Charges units that are used now. Unused time before `earliest_start` is forfeited.
  void charge(std::uint64_t unit_count, TimePoint earliest_start) {
    time_ = std::max(time_, earliest_start) + get_duration(unit_count);
  }

  // Charges units that were used at any time since the last charge. The part of the charge that
  // would move the tag past `latest_end` is dropped.
  void charge_until(std::uint64_t unit_count, TimePoint latest_end) {
    time_ = std::max(time_, std::min(time_ + get_duration(unit_count), latest_end));
  }

  void postpone(Duration duration, TimePoint latest_end) {
    time_ = std::min(time_ + duration, latest_end);
  }
  void cancel_debt_after(TimePoint time) { time_ = std::min(time_, time); }

 private:
  // The fixed-point range covers 0.001 units to 64 Gi units per second, to 5 parts per million.
  static constexpr std::uint64_t kFractionScale = std::uint64_t{1} << 24;
  static constexpr double kIntervalNsMax = 1e12;
  static constexpr Duration kDurationMax = 24h;

  std::uint64_t interval_ = 0;  // Nanoseconds per unit, times kFractionScale.
  TimePoint time_ = kImmediately - kDurationMax;
};

}  // namespace keel::qos
