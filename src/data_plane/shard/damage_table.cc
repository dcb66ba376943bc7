#include "data_plane/shard/damage_table.h"

#include <algorithm>
#include <array>

namespace keel::shard {
namespace {

constexpr std::array kDamageKinds{DamageKind::kLost, DamageKind::kCorrupt};

}  // namespace

DamageTable::DamageTable(store::Store& store) : store_(store) {
  for (const store::CorruptRange& range : store.get_corrupt_ranges()) {
    report_range(range.member_id, range.kind,
                 {range.first_block, range.first_block + range.block_count});
    const store::MemberStore* const member = store.find_member(range.member_id);
    if (range.kind == DamageKind::kLost || member == nullptr || member->get_tail_size() == 0)
      continue;
    members_[range.member_id].tail_sequence =
        member->get_tail_extent(member->get_tail_size() - 1).sequence;
  }
  has_new_range_ = false;
}

const DamageTable::Damage& DamageTable::get_damage(MemberId member_id) const {
  static const Damage kNoDamage;
  const auto entry = members_.find(member_id);
  return entry == members_.end() ? kNoDamage : entry->second;
}

std::vector<MemberId> DamageTable::list_member_ids() const {
  std::vector<MemberId> member_ids;
  member_ids.reserve(members_.size());
  for (const auto& [member_id, damage] : members_) member_ids.push_back(member_id);
  return member_ids;
}

void DamageTable::report_range(MemberId member_id, DamageKind kind, const BlockRange& range) {
  Damage& damage = members_[member_id];
  damage.report_number = last_report_number_ = get_successor(last_report_number_);
  if (damage.get_ranges(kind).contains(range)) return;
  damage.get_ranges(kind).add_range(range);
  if (kind == DamageKind::kLost) damage.loss_number = last_report_number_;
  has_new_range_ = true;
}

void DamageTable::report_tail_block(MemberId member_id, std::uint64_t block, Sequence sequence) {
  report_range(member_id, DamageKind::kCorrupt, {block, block + 1});
  Sequence& tail_sequence = members_[member_id].tail_sequence;
  tail_sequence = std::max(tail_sequence, sequence);
}

void DamageTable::inherit_damage(MemberId member_id, MemberId source_id) {
  for (const DamageKind kind : kDamageKinds) {
    for (const BlockRange& range : get_damage(source_id).get_ranges(kind).list_ranges())
      report_range(member_id, kind, range);
  }
}

void DamageTable::complete_check(MemberId member_id, DamageKind kind, const BlockRange& range,
                                 const BlockRanges& damaged_ranges, ReportNumber report_number) {
  const auto entry = members_.find(member_id);
  if (entry == members_.end() || entry->second.report_number != report_number) return;
  Damage& damage = entry->second;
  BlockRanges& ranges = damage.get_ranges(kind);
  ranges.erase_range(range);
  for (const BlockRange& damaged_range : damaged_ranges.list_ranges())
    ranges.add_range(damaged_range);
  if (damage.lost.is_empty() && damage.corrupt.is_empty()) members_.erase(entry);
}

void DamageTable::erase_deleted_members() {
  std::erase_if(members_,
                [this](const auto& entry) { return store_.find_member(entry.first) == nullptr; });
}

// The sets share the list equally. One that exceeds its share is saved with fewer, larger ranges.
void DamageTable::save_ranges() {
  std::size_t set_count = 0;
  for (const auto& [member_id, damage] : members_)
    for (const DamageKind kind : kDamageKinds) set_count += !damage.get_ranges(kind).is_empty();
  const std::size_t share = std::max<std::size_t>(
      store_.get_corrupt_range_count_max() / std::max<std::size_t>(set_count, 1), 1);
  std::vector<store::CorruptRange> ranges;
  for (const auto& [member_id, damage] : members_) {
    for (const DamageKind kind : kDamageKinds) {
      for (const auto& [first_block, end_block] : damage.get_ranges(kind).list_ranges(share))
        ranges.push_back({member_id, first_block, end_block - first_block, kind});
    }
  }
  has_new_range_ = false;
  store_.set_corrupt_ranges(std::move(ranges));
}

void DamageTable::save_new_ranges() {
  if (has_new_range_) save_ranges();
}

}  // namespace keel::shard
