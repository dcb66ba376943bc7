#pragma once

#include <algorithm>
#include <cstdint>

#include "qos/rate_tag.h"
#include "qos/settings.h"

namespace keel::qos {

// Classifies one volume's requests as they arrive. A *priority* request is one that a p99 budget
// applies to: it is small, and its volume stays near its reservation. All others are *bulk*.
//
// It is a token bucket that charges every request, so a volume above its rate gets no priority at
// all. With Poisson arrivals at the full reservation, it is empty for about one request in 20,000.
class PriorityMeter {
 public:
  static constexpr std::uint32_t kBlockCountMax = 5;  // 16 KiB at any alignment.
  // For this long after a priority request, a core does its bulk work in short steps.
  static constexpr Duration kProtectionTime = 500ms;

  void set_settings(const Settings& settings) {
    const bool is_enabled = settings.algorithm == Algorithm::kKeel;
    tag_.set_rate(is_enabled ? kRateFactor * static_cast<double>(settings.reservation_iops) : 0);
  }

  TimePoint get_credit_time() const { return tag_.has_rate() ? tag_.get_time() : kNever; }
  bool has_credit(TimePoint now) const { return get_credit_time() <= now; }

  // A volume with this many incomplete requests offers more than it gets, however low its rate is.
  bool is_backlogged(std::uint32_t request_count) const {
    return request_count > kBacklogRequestCountMin && tag_.get_duration(request_count) > kBurstMin;
  }

  // Returns whether the request has priority.
  bool record_request(std::uint32_t block_count, TimePoint now) {
    const bool has_priority = has_credit(now) && block_count <= kBlockCountMax;
    const std::uint64_t burst_block_count =
        kBurstRequestCount * std::min(block_count, kBlockCountMax);
    tag_.charge(block_count, now - std::max(kBurstMin, tag_.get_duration(burst_block_count)));
    tag_.cancel_debt_after(now + kDebtMax);
    return has_priority;
  }

 private:
  static constexpr double kRateFactor = 2;
  static constexpr std::uint64_t kBurstRequestCount = 8;
  static constexpr std::uint32_t kBacklogRequestCountMin = 24;
  static constexpr Duration kBurstMin = 2ms;
  static constexpr Duration kDebtMax = 200ms;

  RateTag tag_;
};

}  // namespace keel::qos
