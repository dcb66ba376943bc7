#include "data_plane/shard/inventory.h"

#include "data_plane/replication/member.h"

namespace keel::shard {

std::vector<InventoryEntry> list_inventory(store::Store& store) {
  std::vector<InventoryEntry> entries;
  for (store::MemberStore* const member : store.list_members()) {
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
  }
  return entries;
}

}  // namespace keel::shard
