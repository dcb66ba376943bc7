#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"

namespace keel::controller {

// The bytes that recent deletions have unbooked on one store, which may not have freed them yet.
class ReleasedSpace {
 public:
  // A store starts a checkpoint a second after it has learned of a deletion, which is about when
  // its heartbeat confirms that.
  static constexpr Duration kReclaimTime = 1500ms;

  void record_release(std::uint64_t bytes, Revision revision) {
    releases_.push_back({revision, bytes});
  }

  // The store has applied the deletions up to `reconciled_revision`.
  void record_heartbeat(Revision reconciled_revision, TimePoint now) {
    std::erase_if(releases_, [now](const Release& release) { return release.reclaim_time <= now; });
    for (Release& release : releases_) {
      if (release.revision <= reconciled_revision)
        release.reclaim_time = std::min(release.reclaim_time, now + kReclaimTime);
    }
  }

  std::uint64_t get_bytes(TimePoint now) const {
    std::uint64_t total_bytes = 0;
    for (const Release& release : releases_)
      total_bytes += release.reclaim_time > now ? release.bytes : 0;
    return total_bytes;
  }

 private:
  struct Release {
    Revision revision{};
    std::uint64_t bytes = 0;
    TimePoint reclaim_time = kNever;
  };

  std::vector<Release> releases_;
};

}  // namespace keel::controller
