#pragma once

#include <algorithm>
#include <cstdint>

namespace keel::qos {

// Extracts the service of other shards from one of a volume's ServiceCounters.
//
// The counter includes local service, but only after its completion. Each increase is therefore
// attributed first to the local service that no earlier increase has covered. Local plus remote
// service then never exceeds the true total, and a write that two shards serve counts once on each.
class RemoteCounter {
 public:
  void record_local_service(std::uint32_t unit_count) {
    unreported_count_ = std::min(unreported_count_ + unit_count, kLagMax);
  }

  // Returns the remote service since the previous call, and zero on the first call.
  std::uint32_t advance_to(std::uint32_t value) {
    const auto increase = static_cast<std::int32_t>(value - last_value_);
    if (!has_value_ || increase < -static_cast<std::int32_t>(kLagMax)) {
      has_value_ = true;
      last_value_ = value;
      return 0;
    }
    if (increase <= 0) return 0;  // A resent request carries an outdated value.
    last_value_ = value;
    const std::uint32_t local_count = std::min<std::uint32_t>(increase, unreported_count_);
    unreported_count_ -= local_count;
    return increase - local_count;
  }

 private:
  // The most that a compliant counter lags: 4,096 requests of one chunk.
  static constexpr std::uint32_t kLagMax = 1 << 16;

  bool has_value_ = false;
  std::uint32_t last_value_ = 0;
  std::uint32_t unreported_count_ = 0;
};

}  // namespace keel::qos
