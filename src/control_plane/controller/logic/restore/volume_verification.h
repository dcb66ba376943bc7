#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// The store of members that a restore did not find. No node has it: a real store would create such
// a member empty, and it would then answer for writes that it never had.
inline constexpr StoreId kMissingStoreId{UINT64_MAX};

inline Member make_missing_member(MemberId member_id) {
  return {member_id, kMissingStoreId, /*is_lost=*/true};
}

// Returns whether the inventories have both members of each stripe's last pair, so that no other
// store can have a later write.
bool has_reported_quorums(const ClusterState& state, const VolumeRecord& restored);

// Takes a restored volume's members and lease epoch from its holder's claim, or else from the
// stores' inventories. The result is right if the inventories lack at most one current member of
// each stripe. Members that it does not choose stay orphans. Call it until the volume is verified.
Transaction plan_verification(const Context& context, const VolumeRecord& restored);

}  // namespace keel::controller
