#include "node/corrupt_blocks.h"

namespace keel::node {

void CorruptBlocks::select_batch(std::uint64_t first_block, store::ReadOperation& read) const {
  read.block_count = 0;
  for (auto entry = entries_.lower_bound(first_block);
       entry != entries_.end() && read.block_count < kChunkBlockCount; ++entry) {
    read.block_indexes[read.block_count++] = entry->first;
  }
}

void CorruptBlocks::record_read(store::ReadOperation& read) {
  for (std::uint32_t index = 0; index < read.block_count; ++index) {
    const std::uint64_t block = read.block_indexes[index];
    store::BlockInfo& info = read.blocks[index];
    if (info.state != store::BlockState::kCorrupt) {
      if (!is_empty()) entries_.erase(block);
      continue;
    }
    // The next scrub finds a forgotten block again.
    if (entries_.size() == kEntryCountMax && !contains(block)) entries_.erase(entries_.begin());
    Entry& entry = entries_[block];
    if (entry.sequence != info.sequence) {
      last_id_ = get_successor(last_id_);
      entry = {info.sequence, last_id_};
    }
    info.checksum = to_integer(entry.id);
  }
}

void CorruptBlocks::record_repair(const store::Extent& extent) {
  auto entry = entries_.lower_bound(extent.first_block);
  while (entry != entries_.end() && entry->first < extent.get_end_block()) {
    entry = entry->second.sequence <= extent.sequence ? entries_.erase(entry) : std::next(entry);
  }
}

}  // namespace keel::node
