#pragma once

#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Why members must leave a store, from the least to the most urgent.
enum class Urgency : std::uint8_t {
  kNone,
  kMove,   // The member has a destination.
  kDrain,  // The member is intact.
  // The member's store is missing, its node is removed or has timed out, or a holder reported it
  // lost.
  kLoss,
};

Urgency get_urgency(const Context& context, const StoreEntry& store);
Urgency get_member_urgency(const Context& context, const Member& member);

// Returns whether the other members allow a replacement of the one in `slot` now.
bool can_replace(const Context& context, const StripeRecord& stripe, std::uint32_t slot);

bool has_lost_member(const Context& context, const VolumeRecord& volume);
// Returns the fewest replicas, and then members, that any stripe with a lost member has left. Lower
// is more urgent. Both are above their range if no member is lost.
std::pair<std::uint32_t, std::uint32_t> get_redundancy(const Context& context,
                                                       const VolumeRecord& volume);

// What StallTracker knows about the candidates of one volume.
struct CandidateStalls {
  std::set<MemberId> member_ids;  // These candidates are obsolete.
  // These stores have had such a candidate, and get another only if no other store can.
  std::set<StoreId> avoided_store_ids;
};

// Returns the volume with obsolete candidates cancelled and with a candidate for each stripe that
// needs one and can have one now, or nothing if that changes no stripe.
std::optional<VolumeRecord> update_candidates(const Context& context, const VolumeRecord& volume,
                                              Placer& placer, const CandidateStalls& stalls);
// Gives each stripe with needs_witness a candidate for its witness, if a store can take one.
// Returns whether that has changed `volume`.
bool add_witness_candidates(const Context& context, VolumeRecord& volume, Placer& placer);
// Returns whether a stripe without a candidate could use one now.
bool awaits_candidate(const Context& context, const VolumeRecord& volume);
// Returns whether all stores that the copy to the stripe's candidate needs are up.
bool can_fill_candidate(const Context& context, const StripeRecord& stripe);

// Removes the volume's destinations, and the candidates that only serve them.
void cancel_moves(const Context& context, VolumeRecord& volume);

// Returns whether a lease holder could improve one of the volume's stripes now, or fence a previous
// holder.
bool has_repair_work(const Context& context, const VolumeRecord& volume);
// Returns whether the stripe needs a copy or an inspection, and the stores for that are up.
bool can_copy(const Context& context, const StripeRecord& stripe);

}  // namespace keel::controller
