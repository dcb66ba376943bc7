#pragma once

#include "control_plane/controller/logic/placement/placement.h"

namespace keel::controller {

// Returns whether the store refuses writes for lack of space, or is about to.
bool is_nearly_full(const StoreEntry& store);

// Returns whether the store refuses syncs for lack of space.
bool is_refusing_syncs(const StoreEntry& store);
// Returns whether the store has the free space for a copy of the member in `slot`. Its bookings do
// not tell, if space is overcommitted or other files have filled its file system. Each of
// `running_copy_count` other copies may take as much space until this one is complete.
bool has_space_for_copy(const ClusterState& state, const StoreEntry& store,
                        const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot,
                        std::uint32_t running_copy_count = 0);

// A stale replica in a full store cannot catch up, so the stripe would stay degraded, and stop at
// the next failure. Neither can one on a slow device, which is left to the rebalancer unless the
// drain or the move of another member waits for it. Returns the stripe with a destination for that
// replica, if a store can take it. One of `avoided_store_ids` is the last choice.
std::optional<StripeRecord> move_unsyncable_replica(const Context& context,
                                                    const VolumeRecord& volume,
                                                    std::size_t stripe_index, Placer& placer,
                                                    const std::set<StoreId>& avoided_store_ids);

// Returns the status text for a stripe whose holder cannot change the view, because a store is
// full.
std::optional<std::string> describe_space_wait(const Context& context, const StripeRecord& stripe);

}  // namespace keel::controller
