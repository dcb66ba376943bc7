#pragma once

#include "control_plane/controller/logic/state/cluster_state.h"

namespace keel::controller {

// Returns the store's orphans that a later restore may need. The others are former members of a
// verified stripe that has a majority, and thus all its acknowledged writes.
std::size_t count_needed_orphans(const ClusterState& state, StoreId store_id);

}  // namespace keel::controller
