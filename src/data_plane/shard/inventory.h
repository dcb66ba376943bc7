#pragma once

#include <optional>
#include <vector>

#include "common/model/shard_report.h"
#include "data_plane/store/store.h"

namespace keel::shard {

struct InventoryPage {
  std::vector<InventoryEntry> entries;
  std::optional<MemberId> next_member_id;  // Absent if no member follows.
};

// Lists members from `first_member_id` on, until their weight reaches `weight_max`. A member weighs
// 1, and 1 more for every 8 snapshots.
InventoryPage list_inventory(store::Store& store, MemberId first_member_id, std::size_t weight_max);

}  // namespace keel::shard
