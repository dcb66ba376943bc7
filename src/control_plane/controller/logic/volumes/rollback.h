#pragma once

#include "control_plane/api/snapshot.h"
#include "control_plane/controller/logic/state/context.h"

// A rollback replaces a volume with a clone of one of its snapshots, in one transaction. The clone
// takes the volume's name and settings. The previous record stays as a predecessor for as long as
// it has snapshots, which users address by the volume's name. See journal/rollback.md.

namespace keel::controller {

// `request` must have a request_id. The reply is describe_volume of get_rollback_volume.
Transaction plan_rollback(const Context& context, const api::RollbackRequest& request);
// Rolls back all volumes or none. The requests have one request_id, and name different volumes.
Transaction plan_joint_rollback(const Context& context,
                                std::span<const api::RollbackRequest> requests);
// Returns the current volume of the request's snapshot. Throws Error with kNotFound.
const VolumeRecord& get_rollback_volume(const Context& context,
                                        const api::RollbackRequest& request);

// Returns the snapshots of the lineage from which the snapshot `origin` descends, and that one.
std::vector<SnapshotRange> list_base_ranges(const ClusterState& state, const OriginRecord& origin);

std::string format_predecessor_name(VolumeId volume_id);
// Turns `volume` into a predecessor, and returns its successor without an origin or stripes.
VolumeRecord split_lineage(VolumeRecord& volume, VolumeId successor_id,
                           const std::string& request_id);

}  // namespace keel::controller
