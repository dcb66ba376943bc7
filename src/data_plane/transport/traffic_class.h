#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"
#include "data_plane/qos/priority.h"

namespace keel::transport {

// A core has up to one connection of each class to a shard. Every channel starts in kDefault. The
// values between these two are the priorities of tiers.
enum class TrafficClass : std::uint16_t { kDefault = 0, kBulk = UINT16_MAX };

// What other volumes have recently sent on a channel's connection.
struct NeighborTraffic {
  bool has_conforming_requests = false;
  qos::Priority tightest_tier = qos::Priority::kBulk;
};

// Chooses a channel's class from its reads and writes, so that no conforming request waits in a
// socket behind bulk frames or the bursts of a lower tier. See journal/priority-path.md.
class TrafficClassifier {
 public:
  static constexpr std::uint32_t kBulkBlockCountMin = 128;
  static constexpr Duration kReturnDelayMin = 250ms;
  static constexpr Duration kReturnDelayMax = 64s;

  // Returns the class that the channel should have.
  TrafficClass record_request(qos::Priority priority, std::uint32_t block_count,
                              const NeighborTraffic& neighbors, TimePoint now) {
    if (priority != qos::Priority::kBulk) {
      bulk_block_count_ = 0;
      const auto tier_class = static_cast<TrafficClass>(priority);
      if (class_ != tier_class && (class_ != TrafficClass::kBulk || now >= return_time_))
        class_ = neighbors.tightest_tier < priority ? tier_class : TrafficClass::kDefault;
      return class_;
    }
    bulk_block_count_ += block_count;
    if (bulk_block_count_ < kBulkBlockCountMin) return class_;
    if (class_ != TrafficClass::kBulk && neighbors.has_conforming_requests) {
      class_ = TrafficClass::kBulk;
      // The delay doubles, so that a channel with periodic bursts ends up staying in kBulk.
      return_delay_ = std::clamp(2 * return_delay_, kReturnDelayMin, kReturnDelayMax);
    }
    return_time_ = now + return_delay_;
    return class_;
  }

 private:
  TrafficClass class_ = TrafficClass::kDefault;
  std::uint64_t bulk_block_count_ = 0;  // Since the last conforming request.
  TimePoint return_time_;
  Duration return_delay_{};
};

}  // namespace keel::transport
