#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "common/base/time.h"

namespace keel::controller {

// The bytes that recent deletions have unbooked on one store, which may not have freed them yet.
class ReleasedSpace {
 public:
  // A node learns of a deletion with its next heartbeat, and starts a checkpoint a second later.
  static constexpr Duration kReclaimTime = 3s;

  void record_release(std::uint64_t bytes, TimePoint now) {
    std::erase_if(releases_, [now](const auto& release) { return release.first <= now; });
    releases_.emplace_back(now + kReclaimTime, bytes);
  }

  std::uint64_t get_bytes(TimePoint now) const {
    std::uint64_t total_bytes = 0;
    for (const auto& [reclaim_time, bytes] : releases_)
      total_bytes += reclaim_time > now ? bytes : 0;
    return total_bytes;
  }

 private:
  std::vector<std::pair<TimePoint, std::uint64_t>> releases_;
};

}  // namespace keel::controller
