#pragma once

#include <vector>

#include "common/model/shard_report.h"
#include "data_plane/store/store.h"

namespace keel::shard {

std::vector<InventoryEntry> list_inventory(store::Store& store);

}  // namespace keel::shard
