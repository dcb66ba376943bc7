#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "data_plane/store/member_store.h"

namespace keel::shard {

// The damaged blocks for which the witness has no write. That shows a stale replica's copy of them
// to be current. Each entry is a fact about the stripe's history, so none ever becomes false.
class UnwrittenRanges {
 public:
  // Records that no write to `extent` has a sequence in (after_sequence, extent.sequence].
  void add_range(Extent extent, Sequence layer, Sequence after_sequence) {
    Range range{extent.first_block, after_sequence, extent.sequence};
    if (const auto previous = ranges_.extract({layer, extent.first_block})) {
      range = {previous.mapped().first_block,
               std::max(previous.mapped().after_sequence, after_sequence),
               std::min(previous.mapped().through_sequence, extent.sequence)};
    }
    if (ranges_.size() < kRangeCountMax) ranges_[{layer, extent.get_end_block()}] = range;
  }

  // Whether add_range has recorded that, or more.
  bool contains(const Extent& extent, Sequence layer, Sequence after_sequence) const {
    const auto found = ranges_.lower_bound({layer, extent.get_end_block()});
    if (found == ranges_.end() || found->first.first != layer) return false;
    const Range& range = found->second;
    return range.first_block <= extent.first_block && range.after_sequence <= after_sequence &&
           extent.sequence <= range.through_sequence;
  }

 private:
  // The next round of repair handles the rest.
  static constexpr std::size_t kRangeCountMax = 16384;

  struct Range {
    std::uint64_t first_block = 0;
    Sequence after_sequence{};
    Sequence through_sequence{};
  };

  absl::btree_map<std::pair<Sequence, std::uint64_t>, Range> ranges_;  // By layer and end block.
};

}  // namespace keel::shard
