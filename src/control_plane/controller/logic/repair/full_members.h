#pragma once

#include "control_plane/controller/logic/placement/placement.h"

namespace keel::controller {

// Returns whether the store refuses writes for lack of space, or is about to.
bool is_nearly_full(const StoreEntry& store);

// A stale replica in a full store cannot catch up, so the stripe would stay degraded, and stop at
// the next failure. Returns the stripe with a destination for that replica, if one has space.
std::optional<StripeRecord> move_full_stale_replica(const Context& context,
                                                    const VolumeRecord& volume,
                                                    std::size_t stripe_index, Placer& placer);

// Returns the status text for a stripe whose holder cannot change the view, because a store is
// full.
std::optional<std::string> describe_space_wait(const Context& context, const StripeRecord& stripe);

}  // namespace keel::controller
