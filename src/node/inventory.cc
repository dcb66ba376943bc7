#include "node/inventory.h"

#include "replication/member.h"

namespace keel::node {

std::vector<InventoryEntry> list_inventory(store::Store& store) {
  std::vector<InventoryEntry> entries;
  for (store::MemberStore* const member : store.list_members()) {
    entries.push_back({member->get_record(), member->get_state(),
                       replication::Member(*member).get_status().last_sequence,
                       member->get_allocated_block_count() * kBlockBytes});
  }
  return entries;
}

}  // namespace keel::node
