#pragma once

#include <absl/container/flat_hash_set.h>

#include "control_plane/controller/logic/state/cluster_state.h"

namespace keel::controller {

// The few stores that satisfy a predicate. A scan of many stripes asks this set, which stays in the
// CPU's cache, in place of each member's StoreEntry. See journal/controller-scale.md.
class StoreFilter {
 public:
  StoreFilter(const ClusterState& state, const auto& predicate) {
    for (const StoreId store_id : state.get_store_ids())
      if (predicate(state.get_store(store_id))) store_ids_.insert(store_id);
  }

  bool contains(StoreId store_id) const { return store_ids_.contains(store_id); }
  bool has_member(const StripeRecord& stripe) const {
    return std::ranges::any_of(stripe.members,
                               [&](const Member& member) { return contains(member.store_id); });
  }

 private:
  absl::flat_hash_set<StoreId> store_ids_;
};

}  // namespace keel::controller
