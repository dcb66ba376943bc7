#include "data_plane/shard/family_tree.h"

namespace keel::shard {

void FamilyTree::add_member(const MemberRecord& record) {
  origins_[record.volume_id] = record.origin;
}

void FamilyTree::add_ancestors(const MemberRecord& record, const Ancestors& ancestors) {
  if (ancestors.back() != Origin{}) return;  // It may omit entries.
  VolumeId volume_id = record.origin.volume_id;
  for (const Origin& origin : ancestors) {
    if (volume_id == VolumeId{}) return;
    origins_.try_emplace(volume_id, origin);
    volume_id = origin.volume_id;
  }
}

bool FamilyTree::may_share_write(VolumeId first_id, VolumeId second_id, Sequence sequence) const {
  const std::optional<VolumeId> first_writer_id = find_writer(first_id, sequence);
  const std::optional<VolumeId> second_writer_id = find_writer(second_id, sequence);
  return !first_writer_id || !second_writer_id || first_writer_id == second_writer_id;
}

std::optional<VolumeId> FamilyTree::find_writer(VolumeId volume_id, Sequence sequence) const {
  // The bound only guards against a cycle in invalid records.
  for (std::size_t depth = 0; depth < origins_.size(); ++depth) {
    const auto entry = origins_.find(volume_id);
    if (entry == origins_.end()) break;
    if (sequence > entry->second.sequence) return volume_id;
    volume_id = entry->second.volume_id;
  }
  return std::nullopt;
}

}  // namespace keel::shard
