#pragma once

#include "control_plane/api/cluster.h"
#include "control_plane/controller/logic/state/context.h"

// A backup may be older than the cluster, so it is trusted only for names, keys and settings. After
// a restore, each store reports its members, which become OrphanRecords, and each holder claims its
// lease (lease_claims.h). When the operator has confirmed that all nodes are present, the leader
// verifies each volume (volume_verification.h). Until then no store gets a member list. See
// journal/backup-and-restore.md.

namespace keel::controller {

// Returns what a restore writes for a record of a backup, or std::monostate to omit it.
Record prepare_restored_record(Record record, Revision backup_revision);

// Gives the node and its stores the logged state. Returns whether that has changed the record.
bool apply_drain(const DrainEffect& drain, NodeRecord& node);
// Drains those of `previous.unreported_draining_store_ids` that `node` has, and keeps the others.
void continue_store_drains(const NodeRecord& previous, NodeRecord& node);

// Throws Error with kUnavailable during a restore.
void check_not_restoring(const ClusterState& state);

// Throws Error with kUnavailable unless the state has_volume_history.
void check_volume_history(const ClusterState& state);

// Returns whether the store may have members that the database does not know.
bool needs_inventory(const ClusterState& state, const StoreEntry& store);
// Returns the heartbeat's page of the store's inventory, if this restore has requested it.
const api::StoreInventory* find_inventory_page(const ClusterState& state,
                                               const api::Heartbeat& heartbeat, StoreId store_id);
// Returns the start of the page that follows a recorded `heartbeat`.
api::InventoryCursor get_next_cursor(const ClusterState& state, const api::Heartbeat& heartbeat,
                                     StoreId store_id);
// Returns the next writes of the heartbeat's inventories, or nothing once they are recorded.
Transaction plan_inventories(const ClusterState& state, const api::Heartbeat& heartbeat);

// Throws Error with kConflict if only the confirmation is missing, and an offline shard may have a
// member that a volume needs.
void check_offline_shards(const ClusterState& state);
// Returns HeartbeatReply::effect_revision, given the last one that this controller has confirmed.
std::optional<Revision> select_effect_revision(const ClusterState& state,
                                               const api::Heartbeat& heartbeat,
                                               Revision confirmed_revision);
// Throws Error with kConflict if only the confirmation is missing, and no node has the members of a
// rollback that was replayed from its request.
void check_replayed_rollbacks(const ClusterState& state);
// Starts the verification. Throws Error with kConflict while a node has not reported.
Transaction plan_restore_confirmation(const Context& context);
// The leader's next step while the state is_restoring.
Transaction plan_restore_step(const Context& context);
Transaction plan_orphan_deletion(const Context& context);

api::RestoreStatus describe_restore(const ClusterState& state);

}  // namespace keel::controller
