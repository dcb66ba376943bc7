#include "data_plane/client/allocation_map.h"

#include <algorithm>

namespace keel::client {
namespace {

// For one listing. Data extents stay within it; a trim, which is a run for each chunk, may not.
constexpr std::size_t kRunCountMax = 2 * kListedExtentCountMax;

}  // namespace

void AllocationMap::add_listing(StripeLayout layout, std::uint32_t stripe_index,
                                const wire::ReceivedList& list, std::uint64_t end_stripe_block) {
  if (list.next_block < end_stripe_block) {
    end_block_ = std::min(end_block_, layout.get_volume_block(stripe_index, list.next_block));
  }
  std::size_t run_count = 0;
  for (const Extent& extent : list.extents) {
    const bool is_allocated = extent.kind == ExtentKind::kData;
    if (!is_allocated && !lists_changes_) continue;
    const std::uint64_t end = extent.get_end_block();
    for (std::uint64_t block = extent.first_block; block < end;) {
      const std::uint64_t run_end =
          std::min(end, (block / kChunkBlockCount + 1) * kChunkBlockCount);
      const std::uint64_t volume_block = layout.get_volume_block(stripe_index, block);
      if (++run_count > kRunCountMax) {
        end_block_ = std::min(end_block_, volume_block);
        return;
      }
      runs_.push_back({volume_block, volume_block + run_end - block, is_allocated});
      block = run_end;
    }
  }
}

std::vector<VolumeExtent> AllocationMap::get_extents(std::uint64_t offset_bytes,
                                                     std::uint64_t length_bytes) {
  const std::uint64_t end_bytes = std::min(offset_bytes + length_bytes, end_block_ * kBlockBytes);
  std::vector<VolumeExtent> extents;
  const auto extend_to = [&](std::uint64_t block, bool is_allocated, bool is_changed) {
    const std::uint64_t next_offset = std::clamp(block * kBlockBytes, offset_bytes, end_bytes);
    if (next_offset == offset_bytes) return;
    if (extents.empty() || extents.back().is_allocated != is_allocated ||
        extents.back().is_changed != is_changed) {
      extents.push_back({.is_allocated = is_allocated, .is_changed = is_changed});
    }
    extents.back().length_bytes += next_offset - offset_bytes;
    offset_bytes = next_offset;
  };
  std::ranges::sort(runs_, {}, &Run::first_block);
  for (const Run& run : runs_) {
    extend_to(run.first_block, false, false);
    extend_to(run.end_block, run.is_allocated, lists_changes_);
  }
  extend_to(end_block_, false, false);
  return extents;
}

}  // namespace keel::client
