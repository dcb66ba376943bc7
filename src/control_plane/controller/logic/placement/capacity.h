#pragma once

#include "control_plane/controller/logic/state/context.h"

// What admission may book on a store.

namespace keel::controller {

// Returns whether admission checks the store's limits. An offline store may return with its
// members, so only one that no node has reported is exempt, such as the placeholder
// kMissingStoreId.
inline bool has_known_capacity(const StoreEntry& store) { return !store.node_name.empty(); }

std::uint64_t get_recovery_iops(const Context& context, const StoreEntry& store);
// Includes the recovery reservation.
std::uint64_t get_booked_iops(const Context& context, const StoreEntry& store);

// The limits of Booking::get_iops and Booking::get_bytes. The latter may be infinite.
std::uint64_t get_bookable_iops(const Context& context, const StoreEntry& store);
double get_bookable_bytes(const Policy& policy, const StoreEntry& store);
// The same with the space of the store's orphans, which cannot be discarded before the rebuilds.
double get_rebuildable_bytes(const Policy& policy, const StoreEntry& store);
bool is_overbooked(const Context& context, const StoreEntry& store, const Booking& booking);
// Returns the larger of the two fractions of those limits that `booking` takes.
double get_booked_share(const Context& context, const StoreEntry& store, const Booking& booking);

// Returns the space that neither replicas nor the quotas of witnesses have booked. If a rebuild has
// overbooked the store, the witnesses of the lost replicas still get what they have booked.
std::uint64_t get_witness_space_bytes(const Context& context, const StoreEntry& store);

}  // namespace keel::controller
