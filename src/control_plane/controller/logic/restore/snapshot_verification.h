#pragma once

#include <span>

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Returns the next change that makes a restored volume's snapshots those which the members of its
// stripes have, or nothing. A snapshot that is newer than the backup is named "restored-<id>",
// and has a size of `granted_bytes`. Each stripe must have a replica.
Transaction plan_snapshot_correction(const ClusterState& state, const VolumeRecord& volume,
                                     std::uint64_t granted_bytes,
                                     std::span<const Orphans> stripe_members);

// Returns the highest id that the backup or a node knows, including those of incomplete snapshots.
SnapshotId find_last_snapshot_id(const ClusterState& state, const VolumeRecord& volume);

}  // namespace keel::controller
