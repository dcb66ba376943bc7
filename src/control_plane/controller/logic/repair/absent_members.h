#pragma once

#include <span>

#include "control_plane/controller/logic/state/context.h"

// A member that has restarted since a holder last confirmed it may have lost its last writes. A
// takeover that has its promise in a bare majority therefore waits for another member, and reports
// that. The leader abandons that member once it counts as lost. See docs/design/replication.md.

namespace keel::controller {

// A new member looks to a holder like one that its store has lost. The controller can tell them
// apart for as long as the store stays open. Call this before a lease starts.
void record_initial_generations(const ClusterState& state, VolumeRecord& volume);

// Records the member that the holder waits for, and forgets the absences that have ended.
void apply_absences(const wire::StripeReport& report, StripeRecord& stripe);

// Keeps the stripe's earlier entries. One whose member has rejoined since matches no write.
void add_abandoned_members(std::span<const wire::AbsentMember> absences, StripeRecord& stripe);

// Returns what the stripe's takeover waits for and how to end that, or nothing.
std::optional<std::string> describe_takeover_wait(const Context& context,
                                                  const StripeRecord& stripe);

// Returns the changed stripe, if its takeover waits for a member that will not return, or that
// it does not need.
std::optional<StripeRecord> abandon_awaited_member(const Context& context,
                                                   const StripeRecord& stripe);

}  // namespace keel::controller
