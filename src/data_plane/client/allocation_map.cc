#include "data_plane/client/allocation_map.h"

#include <algorithm>
#include <functional>

namespace keel::client {
namespace {

// For one listing. Data extents stay within it; a trim, which is a run for each chunk, may not.
constexpr std::size_t kRunCountMax = 2 * kListedExtentCountMax;

constexpr auto kGetLowestBlock = [](const auto& runs) { return runs.back().first_block; };

}  // namespace

void AllocationMap::add_listing(StripeLayout layout, std::uint32_t stripe_index,
                                const wire::ReceivedList& list, std::uint64_t end_stripe_block) {
  if (list.next_block < end_stripe_block)
    limit_range(layout.get_volume_block(stripe_index, list.next_block));
  std::vector<Run> runs;
  for (const Extent& extent : list.extents) {
    const bool is_allocated = extent.kind == ExtentKind::kData;
    if (!is_allocated && !lists_changes_) continue;
    const std::uint64_t end = extent.get_end_block();
    for (std::uint64_t block = extent.first_block; block < end;) {
      const std::uint64_t run_end =
          std::min(end, (block / kChunkBlockCount + 1) * kChunkBlockCount);
      const std::uint64_t volume_block = layout.get_volume_block(stripe_index, block);
      if (runs.size() == kRunCountMax) {
        limit_range(volume_block);
        break;
      }
      runs.push_back({volume_block, volume_block + run_end - block, is_allocated});
      block = run_end;
    }
  }
  if (runs.empty()) return;
  std::ranges::reverse(runs);
  listings_.push_back(std::move(runs));
  std::ranges::push_heap(listings_, std::greater{}, kGetLowestBlock);
}

std::size_t AllocationMap::merge_runs(std::size_t run_count_max) {
  std::size_t run_count = 0;
  for (; run_count < run_count_max && !listings_.empty(); ++run_count) {
    std::ranges::pop_heap(listings_, std::greater{}, kGetLowestBlock);
    std::vector<Run>& runs = listings_.back();
    extend_to(runs.back().first_block * kBlockBytes, false, false);
    extend_to(runs.back().end_block * kBlockBytes, runs.back().is_allocated, lists_changes_);
    runs.pop_back();
    if (runs.empty() || offset_bytes_ >= end_bytes_) {
      listings_.pop_back();
    } else {
      std::ranges::push_heap(listings_, std::greater{}, kGetLowestBlock);
    }
  }
  return run_count;
}

std::vector<VolumeExtent> AllocationMap::take_extents() {
  extend_to(end_bytes_, false, false);
  return std::move(extents_);
}

void AllocationMap::limit_range(std::uint64_t end_block) {
  end_bytes_ = std::min(end_bytes_, end_block * kBlockBytes);
}

void AllocationMap::extend_to(std::uint64_t end_bytes, bool is_allocated, bool is_changed) {
  const std::uint64_t next_offset = std::min(end_bytes, end_bytes_);
  if (next_offset <= offset_bytes_) return;
  if (extents_.empty() || extents_.back().is_allocated != is_allocated ||
      extents_.back().is_changed != is_changed) {
    extents_.push_back({.is_allocated = is_allocated, .is_changed = is_changed});
  }
  extents_.back().length_bytes += next_offset - offset_bytes_;
  offset_bytes_ = next_offset;
}

}  // namespace keel::client
