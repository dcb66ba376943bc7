#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "common/base/time.h"

namespace keel::qos {

// Counts units in a sliding window of one second, which advances by a quarter at a time.
class RateWindow {
 public:
  void set_limit(std::uint64_t unit_count_max) {
    unit_count_max_ = unit_count_max;
    excess_end_ = kImmediately;
  }

  // Until this time, the preceding second certainly has more units than the limit.
  TimePoint get_excess_end() const { return excess_end_; }

  void record_units(std::uint32_t unit_count, TimePoint now) {
    if (now >= slot_start_ + kSlotDuration) advance_slots(now);
    unit_counts_.front() += unit_count;
    std::uint64_t total_count = 0;
    for (int age = 0; age < kSlotCount; ++age) {
      total_count += unit_counts_[age];
      if (total_count <= unit_count_max_) continue;
      excess_end_ = slot_start_ + (kSlotCount - age) * kSlotDuration;
      return;
    }
  }

 private:
  static constexpr int kSlotCount = 4;
  static constexpr Duration kSlotDuration = Duration{1s} / kSlotCount;

  void advance_slots(TimePoint now) {
    const std::int64_t slot_count = (now - slot_start_) / kSlotDuration;
    std::fill(unit_counts_.begin(),
              std::shift_right(unit_counts_.begin(), unit_counts_.end(), slot_count), 0);
    slot_start_ += slot_count * kSlotDuration;
  }

  std::uint64_t unit_count_max_ = 0;
  TimePoint excess_end_ = kImmediately;
  TimePoint slot_start_;
  std::array<std::uint32_t, kSlotCount> unit_counts_{};  // The newest slot is first.
};

}  // namespace keel::qos
