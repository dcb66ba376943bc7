#include "node/corrupt_blocks.h"

namespace keel::node {

std::vector<std::uint64_t> CorruptBlocks::select_batch(std::uint64_t first_block) const {
  std::vector<std::uint64_t> blocks;
  for (auto entry = entries_.lower_bound({first_block, {}});
       entry != entries_.end() && blocks.size() < kChunkBlockCount;
       entry = entries_.lower_bound({blocks.back() + 1, {}})) {
    blocks.push_back(entry->first.first);
  }
  return blocks;
}

void CorruptBlocks::record_read(store::ReadOperation& read) {
  for (std::uint32_t index = 0; index < read.block_count; ++index) {
    const std::pair key{read.block_indexes[index], read.layer};
    store::BlockInfo& info = read.blocks[index];
    if (info.state != store::BlockState::kCorrupt) {
      if (!is_empty()) entries_.erase(key);
      continue;
    }
    // The next scrub finds a forgotten block again.
    if (entries_.size() == kEntryCountMax && !entries_.contains(key))
      entries_.erase(entries_.begin());
    Entry& entry = entries_[key];
    if (entry.sequence != info.sequence) {
      last_id_ = get_successor(last_id_);
      entry = {info.sequence, last_id_};
    }
    info.checksum = to_integer(entry.id);
  }
}

void CorruptBlocks::record_repair(const store::Extent& extent, Sequence layer) {
  for (std::uint64_t block = extent.first_block; block < extent.get_end_block(); ++block) {
    const auto entry = entries_.find({block, layer});
    if (entry != entries_.end() && entry->second.sequence <= extent.sequence) entries_.erase(entry);
  }
}

void CorruptBlocks::forget_deleted_layers(const store::MemberStore& store) {
  absl::erase_if(entries_, [&](const auto& entry) {
    const Sequence layer = entry.first.second;
    return layer != store::kLiveLayer && store.select_snapshot(layer).sequence != layer;
  });
}

}  // namespace keel::node
