#pragma once

#include <span>

#include "control_plane/api/lease.h"
#include "control_plane/controller/logic/state/context.h"

// An attachment outlives its leases (wire/view_id.h). If a repair or a restore has ended its lease,
// it gets a new one on request. For a live migration, a volume has a second attachment in standby,
// and the lease passes to whichever of the two has requests. See journal/attachments.md.

namespace keel::controller {

// The holder of an attachment that a restore has found on the members, but in no backup, log or
// claim. Its host may only be down.
inline constexpr char kUnknownHolder[] = "unknown-after-restore";

// Returns whether the attachment has the lease, or gets it on request.
bool is_active_attachment(const LeaseRecord& lease, std::optional<LeaseEpoch> attach_epoch);
bool is_standby_attachment(const LeaseRecord& lease, std::optional<LeaseEpoch> attach_epoch);
bool is_restored_standby(const LeaseRecord& lease, std::optional<LeaseEpoch> attach_epoch);
// Returns the standby, or the one that a restore has yet to confirm.
std::optional<wire::StandbyInfo> get_standby_info(const LeaseRecord& lease);
bool confirms_restored_standby(const LeaseRecord& lease, const wire::LeaseReport& report);
// Returns the holder that a live migration started from, whether or not it has the lease.
std::optional<std::string_view> get_source_holder(const LeaseRecord& lease);

// Starts the attachment that `request` asks for. Throws Error if its conditions do not hold.
void start_attachment(VolumeRecord& volume, const api::AttachRequest& request);
// Ends the active attachment. The one in standby, if any, gets the lease.
void end_attachment(VolumeRecord& volume, bool is_releasable);
// The same for a holder that may still be running, which the next lease fences.
void revoke_attachment(VolumeRecord& volume);
// Makes the attachment that a restore has found on the members the active one. The lease must have
// ended, unless it is that attachment's. Without a logged detach, the volume stays attached.
void restore_attachment(VolumeRecord& volume, LeaseEpoch attach_epoch);
void remove_standby(VolumeRecord& volume);

// Returns the next writes for those of `reports` that have a suspension.
Transaction plan_suspensions(const Context& context, std::span<const api::HolderReport> reports);

// `host` is a holder's name, or the result of get_holder_host.
bool is_holder_on_host(std::string_view holder, std::string_view host);
// Both count an attachment in standby too.
bool is_attached_on_host(const LeaseRecord& lease, std::string_view host);
std::vector<const VolumeRecord*> list_host_volumes(const ClusterState& state,
                                                   std::string_view host);
// Ends the attachments of `volume` on `host`, which may still be running.
void release_volume(VolumeRecord& volume, std::string_view host);
// Returns the next writes that do so for all volumes.
Transaction plan_release(const ClusterState& state, std::string_view host);

}  // namespace keel::controller
