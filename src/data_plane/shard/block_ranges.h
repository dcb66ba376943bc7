#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace keel::shard {

struct BlockRange {
  std::uint64_t first_block = 0;
  std::uint64_t end_block = 0;

  bool operator==(const BlockRange&) const = default;
};

// A set of blocks in bounded memory. Beyond kRangeCountMax ranges it closes the smallest gaps, so
// it may contain blocks that were not added, but it never omits one that was.
class BlockRanges {
 public:
  static constexpr std::size_t kRangeCountMax = 4096;

  bool is_empty() const { return ranges_.empty(); }
  bool contains(const BlockRange& range) const;
  // Returns the first range, without its blocks below `first_block`.
  std::optional<BlockRange> find_range(std::uint64_t first_block) const;
  // Returns up to `count_max` ascending ranges that cover the set. `count_max` must be positive.
  std::vector<BlockRange> list_ranges(std::size_t count_max = kRangeCountMax) const;

  void add_range(BlockRange range);
  void erase_range(const BlockRange& range);

 private:
  void limit_range_count();

  // The first block of each range, by its end. No two ranges overlap or touch.
  absl::btree_map<std::uint64_t, std::uint64_t> ranges_;
};

}  // namespace keel::shard
