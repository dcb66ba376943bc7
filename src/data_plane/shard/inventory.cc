#include "data_plane/shard/inventory.h"

#include "data_plane/replication/member.h"

namespace keel::shard {

InventoryPage list_inventory(store::Store& store, MemberId first_member_id,
                             std::size_t weight_max) {
  constexpr std::size_t kSnapshotsPerWeight = 8;
  std::vector<InventoryEntry> entries;
  std::size_t weight = 0;
  for (store::MemberStore* const member :
       store.list_members_from(first_member_id, weight_max + 1)) {
    if (weight >= weight_max) return {std::move(entries), member->get_record().member_id};
    entries.push_back({member->get_record(), member->get_state(),
                       replication::Member(*member).get_status().last_sequence,
                       member->get_allocated_block_count() * kBlockBytes});
    for (std::size_t index = 0; index < member->get_snapshot_count(); ++index)
      entries.back().snapshots.push_back(member->describe_snapshot(index));
    for (std::size_t index = 0; index < member->get_tail_size(); ++index) {
      const Extent& extent = member->get_tail_extent(index);
      if (extent.kind != ExtentKind::kSnapshot) continue;
      entries.back().snapshots.push_back(
          {.snapshot_id = extent.snapshot_id,
           .sequence = extent.sequence,
           .allocated_block_count = member->get_allocated_block_count(),
           .added_block_count = member->get_allocated_block_count()});
    }
    entries.back().retention = member->get_retention();
    weight += 1 + std::max(entries.back().snapshots.size(),
                           entries.back().retention.kept_snapshot_ids.size()) /
                      kSnapshotsPerWeight;
  }
  return {std::move(entries)};
}

}  // namespace keel::shard
