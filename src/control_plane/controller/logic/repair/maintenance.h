#pragma once

#include "control_plane/controller/logic/state/context.h"

// A node in maintenance keeps its members, and holders use them only if another member fails. See
// journal/maintenance.md.

namespace keel::controller {

inline bool is_in_maintenance(const StoreEntry& store) {
  return store.is_current && store.node_state == api::NodeState::kMaintenance;
}

// Returns the slot whose node is in maintenance.
std::optional<std::uint32_t> find_avoided_slot(const ClusterState& state,
                                               const StripeRecord& stripe);

// Throws Error with kConflict unless each stripe of the node can serve I/O without it.
void check_maintenance(const Context& context, const NodeEntry& node);

// See NodeInfo::dependent_stripe_count.
std::uint64_t count_dependent_stripes(const Context& context, const NodeEntry& node);

}  // namespace keel::controller
