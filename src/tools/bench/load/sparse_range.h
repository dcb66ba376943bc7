#pragma once

#include <cstdint>

#include "common/base/geometry.h"

namespace keel::bench {

// A range of a volume of which only one extent in each leaf of the stores' maps has data. The
// verifier's blocks are those of the working set, followed by those of the extents.
struct SparseRange {
  // The part of a stripe that one leaf maps.
  static constexpr std::uint64_t kLeafBytes = std::uint64_t{1} << 20;

  std::uint64_t offset_bytes = 0;  // A multiple of stripe_count * kLeafBytes.
  std::uint64_t extent_count = 0;  // A multiple of stripe_count.
  std::uint32_t extent_block_count = 0;
  std::uint32_t stripe_count = 1;
  bool is_aged = false;  // The extents have data that reads as zeros, and need no prefill.

  std::uint64_t get_block_count() const { return extent_count * extent_block_count; }
  std::uint64_t get_end_bytes() const { return offset_bytes + extent_count * kLeafBytes; }

  // `block_index` is below get_block_count().
  std::uint64_t get_offset_bytes(std::uint64_t block_index) const {
    const std::uint64_t extent_index = block_index / extent_block_count;
    const std::uint64_t stripe_block =
        extent_index / stripe_count * (kLeafBytes / kBlockBytes) + block_index % extent_block_count;
    const std::uint64_t volume_block =
        StripeLayout{stripe_count}.get_volume_block(extent_index % stripe_count, stripe_block);
    return offset_bytes + volume_block * kBlockBytes;
  }
};

}  // namespace keel::bench
