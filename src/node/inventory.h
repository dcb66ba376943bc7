#pragma once

#include <vector>

#include "store/store.h"

namespace keel::node {

// What a store tells a restored control plane about one of its members.
struct InventoryEntry {
  store::MemberRecord record;
  store::MemberState state;
  Sequence last_sequence{};  // Including the tail.
  std::uint64_t allocated_bytes = 0;
  std::vector<store::SnapshotSummary> snapshots;
  store::SnapshotRetention retention{};

  bool is_witness() const { return record.role == store::MemberRole::kWitness; }
};

std::vector<InventoryEntry> list_inventory(store::Store& store);

}  // namespace keel::node
