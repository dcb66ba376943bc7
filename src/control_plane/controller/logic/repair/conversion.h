#pragma once

#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/state/context.h"

// A conversion changes a volume's copies while it serves. Each stripe changes its layout in one
// swap, which its holder requests. See journal/conversion.md.
//
// To three copies: a candidate is filled and becomes the third replica. The second witness is
// missing at first, so that any majority includes one of any earlier majority, and is then replaced
// like any lost member.
//
// To two copies: the holder takes the leaving replica out of its quorum, and then the stripe's
// leaving_slots are removed. Until the holder has the answer, it uses
// only quorums that are a majority of both layouts.

namespace keel::controller {

// Starts a conversion, or reverses a running one. Admission is the caller's task.
void set_target_copy_count(VolumeRecord& volume, std::uint32_t copy_count);
// Resets pending_copy_count if every stripe has that many current copies.
void finish_conversion(VolumeRecord& volume);

// Returns the changed stripe, if its conversion can start now or must yield to a repair.
// `has_replacement` says whether one of its members needs a replacement and can have one.
std::optional<StripeRecord> update_conversion(const Context& context, const VolumeRecord& volume,
                                              std::size_t stripe_index, Placer& placer,
                                              bool has_replacement,
                                              const std::set<StoreId>& avoided_store_ids);
// Returns the changed stripe, if it can go to two copies although one of the remaining members is
// lost. Call it when no store can take that member's replacement: the removal frees a domain.
std::optional<StripeRecord> start_degraded_removal(const Context& context,
                                                   const VolumeRecord& volume,
                                                   const StripeRecord& stripe);
// Returns whether the members that the stripe's running conversion needs are live.
bool can_convert(const Context& context, const StripeRecord& stripe);
// Returns what a stripe's conversion to three copies lacks to start, or nothing.
std::optional<std::string> describe_conversion_wait(const Context& context,
                                                    const VolumeRecord& volume);

// Gives a stripe with two copies the layout of three.
void add_copy(StripeRecord& stripe, const Member& replica, const Member& witness);
// Returns whether `slots` are one replica and one witness of three copies.
bool can_remove_slots(QuorumLayout layout, SlotSet slots);
// Gives a stripe with three copies the layout of two. Requires can_remove_slots.
void remove_copy(StripeRecord& stripe, SlotSet leaving_slots);
// Gives the stripe `layout`, with members that are all missing.
void reset_layout(StripeRecord& stripe, QuorumLayout layout);

}  // namespace keel::controller
