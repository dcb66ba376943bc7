#pragma once

#include "control_plane/api/snapshot.h"
#include "control_plane/controller/logic/state/context.h"

// A snapshot is pending from its creation until a report of the volume's holder has it on every
// stripe. Each change of a SnapshotRecord also rewrites its VolumeRecord, which serializes them.

namespace keel::controller {

class Placer;

inline constexpr std::size_t kClusterSnapshotCountMax = 500'000;
// Volumes and snapshots that descend from one volume. A store counts up to 65,535 references to a
// block, and each snapshot may also have a reader.
inline constexpr std::size_t kFamilySizeMax = 16'384;

// `request` must have a request_id. The reply is describe_snapshot. Throws Error with kBusy while
// another snapshot of the volume is pending.
Transaction plan_snapshot_creation(const Context& context,
                                   const api::CreateSnapshotRequest& request,
                                   std::uint64_t creation_time_ms);
// A snapshot that does not exist counts as deleted. A predecessor is deleted with its last one, and
// a pending group with any.
Transaction plan_snapshot_deletion(const Context& context, VolumeId volume_id,
                                   SnapshotId snapshot_id);
// Deletes `snapshots`, which one request has created, in one transaction.
Transaction plan_joint_deletion(const ClusterState& state,
                                std::span<const SnapshotRecord* const> snapshots);

// The steps of plan_snapshot_creation. The first returns whether an earlier attempt of `request`
// has created the snapshot, and throws if `request` is invalid.
bool is_snapshot_created(const Context& context, const api::CreateSnapshotRequest& request);
// Throws Error with kInsufficientCapacity if the cluster or the tenant cannot have that many more.
void check_snapshot_limits(const Context& context, std::size_t added_count);
// Adds a pending snapshot to `volume` and to the bookings of `placer`, and returns it.
SnapshotRecord start_snapshot(const Context& context, const api::CreateSnapshotRequest& request,
                              std::uint64_t creation_time_ms, Placer& placer, VolumeRecord& volume);

// Returns whether a backup has taken `snapshot` for itself. A user may choose such a name too.
bool is_taken_by_backup(const SnapshotRecord& snapshot);

// Throws Error with kConflict if one of the volume's snapshots is attached.
void check_snapshots_unused(const ClusterState& state, const VolumeRecord& volume);

// If `report` has the pending snapshot on every stripe, updates `volume` and adds the snapshot's
// write to `transaction`. The member of a group stays pending.
void complete_snapshot(const ClusterState& state, const wire::LeaseReport& report,
                       VolumeRecord& volume, Transaction& transaction);

// Both throw Error with kNotFound, and the second with kConflict if the snapshot is pending.
const SnapshotRecord& get_snapshot(const Context& context, const api::SnapshotName& name);
const SnapshotRecord& get_complete_snapshot(const Context& context, const api::SnapshotName& name);
// Returns the snapshot whose name is `text` in the form VOLUME@SNAPSHOT, or null.
const SnapshotRecord* find_snapshot(const Context& context, std::string_view text);

// Both include the snapshots of the volume's predecessors. The oldest comes first.
std::vector<const SnapshotRecord*> list_snapshot_records(const ClusterState& state,
                                                         const VolumeRecord& volume);
std::size_t count_snapshots(const ClusterState& state, const VolumeRecord& volume);
// Returns the volume that lists `snapshot`. After a rollback, it has another volume_id.
const VolumeRecord& get_snapshot_volume(const ClusterState& state, const SnapshotRecord& snapshot);
// Returns VOLUME@SNAPSHOT.
std::string format_snapshot_name(const ClusterState& state, const SnapshotRecord& snapshot);

// Throws Error with kInsufficientCapacity if the family of `volume` cannot grow.
void check_family_size(const ClusterState& state, const VolumeRecord& volume);

api::SnapshotInfo describe_snapshot(const ClusterState& state, const SnapshotRecord& snapshot);
// The oldest comes first.
std::vector<api::SnapshotInfo> list_snapshots(const ClusterState& state,
                                              const VolumeRecord& volume);

}  // namespace keel::controller
