#pragma once

#include <cstdint>

namespace keel {

// Sums over the members of one shard, from which the controller estimates what recovery must copy.
struct MemberSizes {
  std::uint64_t replica_bytes = 0;
  std::uint64_t witness_bytes = 0;  // What their stripes' stale replicas have missed.
  std::uint64_t syncing_bytes = 0;  // What the syncs in progress have pulled so far.
  // The replicas from which a candidate is being filled.
  std::uint64_t source_count = 0;
  std::uint64_t source_bytes = 0;
};

}  // namespace keel
