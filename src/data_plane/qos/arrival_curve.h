#pragma once

#include <algorithm>
#include <cstdint>

#include "data_plane/qos/rate_tag.h"
#include "data_plane/qos/rate_window.h"
#include "data_plane/qos/settings.h"
#include "data_plane/qos/time_scales.h"

namespace keel::qos {

// The load to which a volume's p99 budget applies, as in pClock: a burst, and then its reservation.
// Requests are charged whether or not they conform, so a volume that stays above its reservation
// has no conforming requests at all. See journal/core-scheduler.md.
class ArrivalCurve {
 public:
  static constexpr std::uint32_t kSmallBlockCountMax = 5;  // 16 KiB at any alignment.
  static constexpr std::uint32_t kSmallBurstBlockCount = 64 * kSmallBlockCountMax;
  static constexpr std::uint32_t kBurstBlockCount = 1024;  // Of small and large requests together.

  // `scale` multiplies the rate and the bursts.
  void set_settings(const Settings& settings, std::uint32_t scale = 1) {
    const bool is_enabled = settings.algorithm == Algorithm::kKeel;
    const double rate = is_enabled ? kRateMargin * scale * settings.reservation_iops : 0;
    small_requests_.set_limits(rate, scale * kSmallBurstBlockCount);
    all_requests_.set_limits(rate, scale * kBurstBlockCount);
  }

  // Returns when the next request of that size conforms. Large requests do not delay small ones.
  TimePoint get_conforming_time(bool is_small) const {
    const TokenBucket& bucket = is_small ? small_requests_ : all_requests_;
    if (!bucket.tag.has_rate()) return kNever;
    return std::max(bucket.tag.get_time(), bucket.window.get_excess_end());
  }

  // Charges `block_count` blocks of a request, and returns whether they conform.
  bool record_request(std::uint32_t block_count, bool is_small, TimePoint now) {
    const bool fits_all_requests = all_requests_.charge(block_count, now);
    return is_small ? small_requests_.charge(block_count, now) : fits_all_requests;
  }

 private:
  // Below kReservationMargin, so that a backlogged volume that gets only its reservation is bulk.
  static constexpr double kRateMargin = 1.03;
  // The margin repays this within the second after which a volume is well-behaved again.
  static constexpr Duration kDebtMax = 30ms;

  struct TokenBucket {
    void set_limits(double blocks_per_second, std::uint32_t burst_block_count) {
      tag.set_rate(blocks_per_second);
      burst_time = std::min(tag.get_duration(burst_block_count), kPromiseWindow);
      window.set_limit(static_cast<std::uint64_t>(blocks_per_second * ((burst_time + 1.0s) / 1s)));
    }
    // Returns whether the bucket held the blocks, apart from those of one small request.
    bool charge(std::uint32_t block_count, TimePoint now) {
      tag.charge(block_count, now - burst_time);
      const Duration debt = tag.get_time() - now;
      tag.cancel_debt_after(now + kDebtMax);
      window.record_units(block_count, now);
      return tag.has_rate() && now >= window.get_excess_end() &&
             debt <= tag.get_duration(std::min(block_count, kSmallBlockCountMax));
    }

    RateTag tag;
    // The debt is bounded, so the bucket alone would refill between bursts of any size.
    RateWindow window;
    Duration burst_time{};
  };

  TokenBucket small_requests_;
  TokenBucket all_requests_;
};

}  // namespace keel::qos
