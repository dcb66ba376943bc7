#pragma once

#include <span>

#include "control_plane/api/lease.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// `request` must have a request_id. The reply is build_attach_reply of the volume, or of the
// snapshot's reader, which has the same name.
Transaction plan_attach(const Context& context, const api::AttachRequest& request);
wire::Lease build_attach_reply(const Context& context, const VolumeRecord& volume);
wire::Lease build_lease(const Context& context, const VolumeRecord& volume);

// Applies changed reports and their swaps. A large batch takes several transactions.
Transaction plan_reports(const Context& context, std::span<const api::HolderReport> reports);
// Never fences a current lease, even if the state is stale.
api::LeaseUpdate build_lease_update(const Context& context, const api::HolderReport& report);
api::LeaseDigest compute_lease_digest(const ClusterState& state, const std::string& holder);
// Returns whether a user or a request waits until the holder has the volume's grants.
bool has_urgent_grants(const VolumeRecord& volume);
api::LeaseEvents list_lease_events(const Context& context, const std::string& holder,
                                   Revision after_revision);

Transaction plan_detach(const Context& context, const wire::LeaseReport& report);

// Throws Error if no epoch is left.
LeaseEpoch get_next_epoch(const VolumeRecord& volume);
// Gives the volume's lease, under the next epoch, to `holder`.
void start_lease(VolumeRecord& volume, HolderKind holder_kind, const std::string& holder);
void end_lease(VolumeRecord& volume, bool is_releasable);

// Returns whether a node reports corrupt blocks in one of the stripe's three members.
bool needs_inspection(const ClusterState& state, const StripeRecord& stripe);

}  // namespace keel::controller
