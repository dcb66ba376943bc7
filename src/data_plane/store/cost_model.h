#pragma once

#include <algorithm>
#include <cstdint>

#include "data_plane/store/admitted_pages.h"

// What the maps cost in steady state, for uniformly scattered requests of one block. Admission can
// book it for the size that a store may reach. keel_store_bench prints it beside its measurements.

namespace keel::store {

// By default, the map cache gets what the other structures leave of this, so that a store takes 1
// GiB for each TiB of data. That is kCacheBytesPerLeaf without snapshots, and at least 3/4 of it.
inline constexpr std::uint64_t kMemoryBytesPerLeaf = 1012;
inline constexpr std::uint64_t kCacheBytesPerLeaf = 840;
// The backlogs' target size. A leaf is merged with twice as many updates.
inline constexpr std::uint64_t kBacklogEntryCountPerPage = 3;
// These bound the memory and the recovery time if the maps are sparse, or have many snapshots.
inline constexpr std::uint64_t kDeviceBlocksPerBacklogEntry = 96;
inline constexpr std::uint64_t kUsedBlocksPerBacklogEntry = 72;
// The second bound does not apply below this count, which takes 60 MB.
inline constexpr std::uint64_t kUnboundedBacklogEntryCount = 1 << 21;
// Each entry may keep a replaced block from being freed.
inline constexpr std::uint64_t kFreeBlocksPerBacklogEntry = 16;

inline std::uint64_t get_default_cache_bytes(std::uint64_t data_block_count) {
  return data_block_count / kLeafEntryCount * kCacheBytesPerLeaf;
}

// Returns the bound of the backlogs' target size, which applies besides their entries for each
// page.
inline std::uint64_t get_backlog_entry_count_max(std::uint64_t used_block_count,
                                                 std::uint64_t device_block_count) {
  return std::min(
      std::max(used_block_count / kUsedBlocksPerBacklogEntry, kUnboundedBacklogEntryCount),
      device_block_count / kDeviceBlocksPerBacklogEntry);
}

// In device blocks. They exclude the request's data and its share of a log block.
struct MapCosts {
  double reads_per_read = 0;
  double reads_per_write = 0;
  double writes_per_write = 0;
};

inline MapCosts estimate_map_costs(std::uint64_t data_block_count, std::uint64_t device_block_count,
                                   std::uint64_t map_cache_bytes) {
  constexpr double kCachedLeafBytes = AdmittedPages::kCompactPageBytes;
  constexpr double kOtherPagesPerWrite = 0.04;  // The journals, the planes and the root chain.
  const std::uint64_t leaf_count = data_block_count / kLeafEntryCount + 1;
  const std::uint64_t free_count =
      device_block_count - std::min(device_block_count, data_block_count + data_block_count / 32);
  const std::uint64_t entry_count =
      std::min({kBacklogEntryCountPerPage * leaf_count,
                get_backlog_entry_count_max(data_block_count, device_block_count),
                free_count / kFreeBlocksPerBacklogEntry});
  const double leaves_per_write =
      static_cast<double>(leaf_count) / static_cast<double>(std::max(2 * entry_count, leaf_count));
  const double miss_ratio =
      std::max(0.0, 1 - static_cast<double>(map_cache_bytes) / kCachedLeafBytes /
                            static_cast<double>(leaf_count));
  return {miss_ratio, miss_ratio * leaves_per_write, leaves_per_write + kOtherPagesPerWrite};
}

}  // namespace keel::store
