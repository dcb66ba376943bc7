#pragma once

#include "control_plane/api/snapshot_group.h"
#include "control_plane/controller/logic/state/context.h"

// A group has no record: each of its snapshots has a GroupMembership. One transaction creates them
// all as pending, and another completes or deletes them all. In between, each volume's
// PendingGroupRecord collects what its holder reports. See journal/group-snapshots.md.

namespace keel::controller {

using GroupMembers = std::vector<const SnapshotRecord*>;

// `request` must have a request_id. The reply is describe_group of get_created_group.
Transaction plan_group_creation(const Context& context,
                                const api::CreateSnapshotGroupRequest& request,
                                std::uint64_t creation_time_ms);
GroupMembers get_created_group(const Context& context,
                               const api::CreateSnapshotGroupRequest& request);

// Returns what the grants of the volume's current lease say about its pending group.
std::optional<wire::SnapshotBarrier> find_snapshot_barrier(const VolumeRecord& volume);
// Both take a report of the current holder, and the second its last, before the lease ends.
void apply_barrier_progress(const wire::LeaseReport& report, VolumeRecord& volume);
void pass_barrier_to_next_lease(const wire::LeaseReport& report, VolumeRecord& volume);
// Completes the pending group of `volume` if all snapshots are taken, and deletes it if one cannot
// be. Otherwise it returns nothing.
Transaction plan_group_decision(const ClusterState& state, const VolumeRecord& volume);

// Returns whether `snapshot` was taken in a group, and all other members still exist.
bool is_in_group(const ClusterState& state, const SnapshotRecord& snapshot);
// Returns the group's remaining snapshots, or none unless the request may reach all their volumes.
GroupMembers list_visible_members(const Context& context, SnapshotGroupId group_id);
// Throws Error with kNotFound unless the group is whole.
GroupMembers get_group(const Context& context, SnapshotGroupId group_id);
api::SnapshotGroupInfo describe_group(const ClusterState& state, const GroupMembers& members);
api::SnapshotGroupPage list_group_page(const Context& context,
                                       const api::SnapshotGroupFilter& filter,
                                       std::string_view start_after);

// These return the requests for plan_joint_creation and plan_joint_rollback. `request` must have a
// request_id.
std::vector<api::CreateVolumeRequest> list_group_clones(
    const Context& context, const api::CloneSnapshotGroupRequest& request);
std::vector<api::RollbackRequest> list_group_rollbacks(const Context& context,
                                                       const api::GroupRollbackRequest& request);

}  // namespace keel::controller
