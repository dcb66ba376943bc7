#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Returns whether the inventories have all members of each stripe's last quorum, so that no other
// store can have a later write.
bool has_reported_quorums(const ClusterState& state, const VolumeRecord& restored);

// Takes a restored volume's members and lease epoch from its holder's claim, or else from the
// stores' inventories. The result is right if the inventories lack at most one current member of
// each stripe. Members that it does not choose stay orphans. Call it until the volume is verified.
Transaction plan_verification(const Context& context, const VolumeRecord& restored);

}  // namespace keel::controller
