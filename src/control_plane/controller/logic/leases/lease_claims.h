#pragma once

#include <span>

#include "control_plane/api/lease.h"
#include "control_plane/controller/logic/state/context.h"

// After a restore, a holder's signed grants are newer than the backup. Its claim brings the
// volume's record up to date, or creates it, so that the volume serves I/O throughout. See
// restore.h.

namespace keel::controller {

bool needs_claim(const ClusterState& state, VolumeId volume_id, LeaseEpoch lease_epoch);
bool is_standby_report(const wire::LeaseReport& report);
// Returns whether a standby with these grants knows more than the backup, the logs and all claims.
bool needs_standby_claim(const ClusterState& state, VolumeId volume_id, Revision grants_revision);

// Returns why `claim` is refused, if it is needed and invalid.
std::optional<std::string> find_claim_error(const Context& context, const wire::Lease& claim);

// Returns the next writes for the claims among `reports`, other than the refused ones.
Transaction plan_claims(const Context& context, std::span<const api::HolderReport> reports);

}  // namespace keel::controller
