#include "data_plane/shard/block_ranges.h"

#include <algorithm>
#include <numeric>

namespace keel::shard {

bool BlockRanges::contains(const BlockRange& range) const {
  const auto known = ranges_.lower_bound(range.end_block);
  return known != ranges_.end() && known->second <= range.first_block;
}

std::optional<BlockRange> BlockRanges::find_range(std::uint64_t first_block) const {
  const auto range = ranges_.upper_bound(first_block);
  if (range == ranges_.end()) return std::nullopt;
  return BlockRange{std::max(range->second, first_block), range->first};
}

std::vector<BlockRange> BlockRanges::list_ranges(std::size_t count_max) const {
  std::vector<BlockRange> ranges;
  for (const auto& [end_block, first_block] : ranges_) ranges.push_back({first_block, end_block});
  if (ranges.size() <= count_max) return ranges;

  // Each of the largest gaps precedes a range of the result, and so does index 0.
  std::vector<std::size_t> first_indexes(ranges.size());
  std::iota(first_indexes.begin(), first_indexes.end(), 0);
  const auto get_gap = [&](std::size_t index) {
    return index == 0 ? UINT64_MAX : ranges[index].first_block - ranges[index - 1].end_block;
  };
  std::ranges::stable_sort(first_indexes, std::greater{}, get_gap);
  first_indexes.resize(count_max);
  std::ranges::sort(first_indexes);
  first_indexes.push_back(ranges.size());
  std::vector<BlockRange> merged_ranges;
  for (std::size_t index = 0; index < count_max; ++index) {
    merged_ranges.push_back(
        {ranges[first_indexes[index]].first_block, ranges[first_indexes[index + 1] - 1].end_block});
  }
  return merged_ranges;
}

void BlockRanges::add_range(BlockRange range) {
  for (auto known = ranges_.lower_bound(range.first_block);
       known != ranges_.end() && known->second <= range.end_block; known = ranges_.erase(known)) {
    range = {std::min(range.first_block, known->second), std::max(range.end_block, known->first)};
  }
  ranges_[range.end_block] = range.first_block;
  limit_range_count();
}

void BlockRanges::erase_range(const BlockRange& range) {
  for (auto known = ranges_.upper_bound(range.first_block);
       known != ranges_.end() && known->second < range.end_block;
       known = ranges_.upper_bound(range.first_block)) {
    const auto [end_block, first_block] = *known;
    ranges_.erase(known);
    if (first_block < range.first_block) ranges_[range.first_block] = first_block;
    if (range.end_block < end_block) ranges_[end_block] = range.end_block;
  }
  limit_range_count();
}

// Frees a quarter of the ranges at once, which amortizes the sort.
void BlockRanges::limit_range_count() {
  if (ranges_.size() <= kRangeCountMax) return;
  const std::vector<BlockRange> ranges = list_ranges(kRangeCountMax / 4 * 3);
  ranges_.clear();
  for (const auto& [first_block, end_block] : ranges) ranges_[end_block] = first_block;
}

}  // namespace keel::shard
