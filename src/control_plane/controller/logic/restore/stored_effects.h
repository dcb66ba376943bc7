#pragma once

#include "control_plane/controller/logic/state/context.h"

// A restore notices that its logs lack a change only if a node has stored the change's revision.
// See journal/bugs/restore-misses-end-of-logs.md.

namespace keel::controller {

// Returns whether nodes of two failure domains have reported `effect_revision` or a later one, or
// no node that is up can add to those that have.
bool is_effect_stored(const Context& context, Revision effect_revision);

// Returns HeartbeatReply::needs_repetition for a reply with `effect_revision`.
bool needs_repetition(const Context& context, const api::Heartbeat& heartbeat,
                      Revision effect_revision);

// Returns the write that records a higher effect_revision in a repetition of the last recorded
// heartbeat, or nothing.
Transaction plan_repeated_heartbeat(const ClusterState& state, const api::Heartbeat& heartbeat);

}  // namespace keel::controller
