#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::transport {

// A core has up to one connection of each class to a shard. Every channel starts in kDefault.
enum class TrafficClass : std::uint8_t { kDefault, kBulk };

// Chooses a channel's class from its reads and writes, so that priority requests do not wait behind
// bulk frames in a socket. See journal/priority-path.md.
class TrafficClassifier {
 public:
  static constexpr std::uint32_t kBulkBlockCountMin = 128;
  static constexpr Duration kReturnDelayMin = 250ms;
  static constexpr Duration kReturnDelayMax = 64s;

  // Returns the class that the channel should have. `has_priority_neighbor` tells whether another
  // volume sends priority requests on the channel's connection.
  TrafficClass record_request(bool has_priority, std::uint32_t block_count,
                              bool has_priority_neighbor, TimePoint now) {
    if (has_priority) {
      bulk_block_count_ = 0;
      if (now >= bulk_time_ + return_delay_) class_ = TrafficClass::kDefault;
      return class_;
    }
    bulk_block_count_ += block_count;
    if (bulk_block_count_ < kBulkBlockCountMin) return class_;
    bulk_time_ = now;
    if (class_ == TrafficClass::kDefault && has_priority_neighbor) {
      class_ = TrafficClass::kBulk;
      // The delay doubles, so that a channel with periodic bursts ends up staying in kBulk.
      return_delay_ = std::clamp(2 * return_delay_, kReturnDelayMin, kReturnDelayMax);
    }
    return class_;
  }

 private:
  TrafficClass class_ = TrafficClass::kDefault;
  std::uint64_t bulk_block_count_ = 0;  // Since the last priority request.
  TimePoint bulk_time_;
  Duration return_delay_{};
};

}  // namespace keel::transport
