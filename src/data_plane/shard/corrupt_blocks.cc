#include "data_plane/shard/corrupt_blocks.h"

#include <algorithm>

namespace keel::shard {
namespace {

// Lost ranges are rounded to 128 MiB, which bounds their count. A repair lists the exact blocks.
constexpr std::uint64_t kLostRangeBlockCount = 32768;

}  // namespace

std::vector<std::uint64_t> CorruptBlocks::select_batch(std::uint64_t first_block) const {
  std::vector<std::uint64_t> blocks;
  for (auto entry = entries_.lower_bound({first_block, {}});
       entry != entries_.end() && blocks.size() < kChunkBlockCount;
       entry = entries_.lower_bound({blocks.back() + 1, {}})) {
    blocks.push_back(entry->first.first);
  }
  return blocks;
}

std::optional<BlockRange> CorruptBlocks::find_lost_range(std::uint64_t first_block) const {
  const auto range = lost_ranges_.upper_bound(first_block);
  if (range == lost_ranges_.end()) return std::nullopt;
  return BlockRange{std::max(range->second, first_block), range->first};
}

void CorruptBlocks::record_read(store::ReadOperation& read, const replication::Member& member,
                                bool needs_id) {
  for (std::uint32_t index = 0; index < read.block_count; ++index) {
    const std::pair key{read.block_indexes[index], read.layer};
    BlockInfo& info = read.blocks[index];
    if (info.state != BlockState::kCorrupt) {
      if (const auto entry = entries_.find(key);
          entry != entries_.end() && !member.find_tail_index(entry->second.sequence)) {
        entries_.erase(entry);
      }
      if (info.state == BlockState::kLost) {
        add_lost_range({key.first, key.first + 1});
        info = wire::make_corrupt_block_info(info.sequence, get_reported_id(read, loss_id_));
      }
      continue;
    }
    info = wire::make_corrupt_block_info(
        info.sequence,
        get_reported_id(read, add_block(key.first, read.layer, info.sequence, needs_id)));
  }
}

void CorruptBlocks::record_tail_read(const store::ReadOperation& read) {
  for (std::uint32_t index = 0; index < read.block_count; ++index) {
    if (read.blocks[index].state == BlockState::kCorrupt)
      add_block(read.block_indexes[index], kLiveLayer, read.blocks[index].sequence,
                /*needs_id=*/false);
  }
}

wire::CorruptionId CorruptBlocks::allocate_id() {
  last_id_ = static_cast<wire::CorruptionId>((to_integer(last_id_) + 1) % wire::kCorruptionIdCount);
  return last_id_;
}

wire::CorruptionId CorruptBlocks::get_reported_id(const store::Operation& operation,
                                                  wire::CorruptionId id) {
  return operation.has_temporary_error ? wire::make_temporary(allocate_id()) : id;
}

wire::CorruptionId CorruptBlocks::add_block(std::uint64_t block, Sequence layer, Sequence sequence,
                                            bool needs_id) {
  // The next scrub finds a forgotten block again.
  if (entries_.size() == kEntryCountMax && !entries_.contains({block, layer})) {
    if (!needs_id) return {};
    absl::erase_if(entries_, [this](const auto& entry) {
      const std::uint64_t number = entry.second.request_number;
      return number == 0 || number + kRetainedCountMin <= requested_block_count_;
    });
  }
  Entry& entry = entries_[{block, layer}];
  if (entry.sequence != sequence) entry = {sequence, allocate_id()};
  if (needs_id) entry.request_number = ++requested_block_count_;
  return entry.id;
}

std::optional<wire::CorruptionId> CorruptBlocks::record_list(const store::ListOperation& list) {
  std::optional<wire::CorruptionId> id;
  for (const Extent& extent : list.extents) {
    if (extent.kind != ExtentKind::kLost) continue;
    add_lost_range({extent.first_block, extent.get_end_block()});
    id = get_reported_id(list, loss_id_);
  }
  return id;
}

bool CorruptBlocks::add_lost_range(BlockRange range) {
  range.first_block -= range.first_block % kLostRangeBlockCount;
  range.end_block =
      divide_rounding_up(range.end_block, kLostRangeBlockCount) * kLostRangeBlockCount;
  for (auto known = lost_ranges_.lower_bound(range.first_block);
       known != lost_ranges_.end() && known->second <= range.end_block;
       known = lost_ranges_.erase(known)) {
    const auto [end_block, first_block] = *known;
    if (first_block <= range.first_block && range.end_block <= end_block) return false;
    range = {std::min(range.first_block, first_block), std::max(range.end_block, end_block)};
  }
  lost_ranges_[range.end_block] = range.first_block;
  renew_loss_id();
  return true;
}

void CorruptBlocks::erase_lost_range(const BlockRange& range) {
  const auto known = lost_ranges_.lower_bound(range.end_block);
  if (known == lost_ranges_.end() || known->second > range.first_block) return;
  const auto [end_block, first_block] = *known;
  lost_ranges_.erase(known);
  if (first_block < range.first_block) lost_ranges_[range.first_block] = first_block;
  if (range.end_block < end_block) lost_ranges_[end_block] = range.end_block;
}

void CorruptBlocks::record_repair(const Extent& extent, Sequence layer) {
  auto entry = entries_.lower_bound({extent.first_block, {}});
  while (entry != entries_.end() && entry->first.first < extent.get_end_block()) {
    const bool is_repaired =
        entry->first.second == layer && entry->second.sequence <= extent.sequence;
    entry = is_repaired ? entries_.erase(entry) : std::next(entry);
  }
}

void CorruptBlocks::erase_deleted_layers(const store::MemberStore& store) {
  absl::erase_if(entries_, [&](const auto& entry) {
    const Sequence layer = entry.first.second;
    return layer != kLiveLayer && store.select_snapshot(layer).sequence != layer;
  });
}

void CorruptBlocks::export_ranges(MemberId member_id, std::size_t count_max,
                                  std::vector<store::CorruptRange>& ranges) const {
  const std::size_t size_max = ranges.size() + count_max;
  for (const auto& [end_block, first_block] : lost_ranges_) {
    if (ranges.size() == size_max) return;
    ranges.push_back({.member_id = member_id,
                      .first_block = first_block,
                      .lost_block_count = end_block - first_block});
  }
  for (const auto& [key, entry] : entries_) {
    if (ranges.size() == size_max) return;
    ranges.push_back({.member_id = member_id,
                      .first_block = key.first,
                      .layer = key.second,
                      .sequence = entry.sequence});
  }
}

void CorruptBlocks::restore_range(const store::CorruptRange& range) {
  if (range.lost_block_count > 0) {
    add_lost_range({range.first_block, range.first_block + range.lost_block_count});
  } else {
    add_block(range.first_block, range.layer, range.sequence, /*needs_id=*/false);
  }
}

}  // namespace keel::shard
