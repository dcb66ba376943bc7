#include "client/allocation_map.h"

#include <algorithm>

namespace keel::client {

void AllocationMap::add_listing(StripeLayout layout, std::uint32_t stripe_index,
                                const wire::ReceivedList& list, std::uint64_t end_stripe_block) {
  if (list.next_block < end_stripe_block) {
    end_block_ = std::min(end_block_, layout.get_volume_block(stripe_index, list.next_block));
  }
  for (const store::Extent& extent : list.extents) {
    const std::uint64_t end = extent.first_block + extent.get_data_block_count();
    for (std::uint64_t block = extent.first_block; block < end;) {
      const std::uint64_t run_end =
          std::min(end, (block / kChunkBlockCount + 1) * kChunkBlockCount);
      const std::uint64_t volume_block = layout.get_volume_block(stripe_index, block);
      allocated_runs_.emplace_back(volume_block, volume_block + run_end - block);
      block = run_end;
    }
  }
}

std::vector<VolumeExtent> AllocationMap::get_extents(std::uint64_t offset_bytes,
                                                     std::uint64_t length_bytes) {
  const std::uint64_t end_bytes = std::min(offset_bytes + length_bytes, end_block_ * kBlockBytes);
  std::vector<VolumeExtent> extents;
  const auto extend_to = [&](std::uint64_t block, bool is_allocated) {
    const std::uint64_t next_offset = std::clamp(block * kBlockBytes, offset_bytes, end_bytes);
    if (next_offset == offset_bytes) return;
    if (extents.empty() || extents.back().is_allocated != is_allocated) {
      extents.push_back({.is_allocated = is_allocated});
    }
    extents.back().length_bytes += next_offset - offset_bytes;
    offset_bytes = next_offset;
  };
  std::ranges::sort(allocated_runs_);
  for (const auto& [first_block, end_block] : allocated_runs_) {
    extend_to(first_block, false);
    extend_to(end_block, true);
  }
  extend_to(end_block_, false);
  return extents;
}

}  // namespace keel::client
