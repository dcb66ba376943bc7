#include "data_plane/shard/corruption_ids.h"

namespace keel::shard {

bool CorruptionIds::has_block(std::uint64_t block) const {
  const auto entry = entries_.lower_bound({block, {}});
  return entry != entries_.end() && entry->first.first == block;
}

bool CorruptionIds::has_version(std::uint64_t block, Sequence layer, Sequence sequence) const {
  const auto entry = entries_.find({block, layer});
  return entry != entries_.end() && entry->second.sequence == sequence;
}

wire::CorruptionId CorruptionIds::add_block(std::uint64_t block, Sequence layer, Sequence sequence,
                                            bool needs_id) {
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

void CorruptionIds::record_repair(const Extent& extent, Sequence layer) {
  auto entry = entries_.lower_bound({extent.first_block, {}});
  while (entry != entries_.end() && entry->first.first < extent.get_end_block()) {
    const bool is_repaired =
        entry->first.second == layer && entry->second.sequence <= extent.sequence;
    entry = is_repaired ? entries_.erase(entry) : std::next(entry);
  }
}

void CorruptionIds::erase_deleted_layers(const store::MemberStore& store) {
  absl::erase_if(entries_, [&](const auto& entry) {
    const Sequence layer = entry.first.second;
    return layer != kLiveLayer && store.select_snapshot(layer).sequence != layer;
  });
}

wire::CorruptionId CorruptionIds::get_loss_id(DamageTable::ReportNumber loss_number) {
  if (std::exchange(loss_number_, loss_number) != loss_number) renew_loss_id();
  return loss_id_;
}

wire::CorruptionId CorruptionIds::get_reported_id(const store::Operation& operation,
                                                  wire::CorruptionId id) {
  return operation.has_temporary_error ? wire::make_temporary(allocate_id()) : id;
}

wire::CorruptionId CorruptionIds::allocate_id() {
  last_id_ = static_cast<wire::CorruptionId>((to_integer(last_id_) + 1) % wire::kCorruptionIdCount);
  return last_id_;
}

}  // namespace keel::shard
