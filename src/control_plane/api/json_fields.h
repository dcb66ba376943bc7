#pragma once

#include "control_plane/api/access.h"
#include "control_plane/api/cluster.h"
#include "control_plane/api/json_codec.h"
#include "control_plane/api/recovery.h"
#include "control_plane/api/volume.h"
#include "data_plane/wire/lease.h"

// The JSON form of the types that appear both in the API and in the controller's records.

namespace keel::api {

KEEL_JSON_ENUMERATORS(Role, "admin", "host", "node", "tenant");
KEEL_JSON_ENUMERATORS(NodeState, "active", "draining", "removed", "maintenance");
KEEL_JSON_ENUMERATORS(OfflineCause, "blank", "missing", "quarantined", "failed");
KEEL_JSON_ENUMERATORS(RestorePhase, "writing", "collecting", "verifying", "finished");
KEEL_JSON_ENUMERATORS(qos::Algorithm, "keel", "dmclock", "mclock", "fifo");

KEEL_JSON_FIELDS(qos::Settings, reservation_iops, limit_iops, limit_bytes_per_second, weight,
                 algorithm);
KEEL_JSON_FIELDS(Tier, name, qos, p99_budget_us, copy_count);
KEEL_JSON_FIELDS(RateOverrides, reservation_iops, limit_iops, limit_bytes_per_second, weight);
KEEL_JSON_FIELDS(Label, key, value);
KEEL_JSON_FIELDS(Release, version, lowest_level, highest_level);
KEEL_JSON_FIELDS(Allocation, size_bytes, reservation_iops);
KEEL_JSON_FIELDS(RecoverySettings, reservation_percent, limit_percent, limit_min_bytes_per_second);
KEEL_JSON_FIELDS(MemberSizes, replica_bytes, witness_bytes, syncing_bytes, source_count,
                 source_bytes);
KEEL_JSON_FIELDS(IoTotals, read_count, write_count, read_bytes, write_bytes);
KEEL_JSON_FIELDS(HolderSilence, volume_id, silence_ms);
KEEL_JSON_FIELDS(ShardStatistics, time_us, connection_count, read_count, write_count, busy_count,
                 synced_bytes, sync_sent_bytes, sync_listing_count, sync_sent_listing_count,
                 forwarded_bytes, scrubbed_bytes, repaired_block_count, corrupt_member_ids,
                 member_sizes, holder_silences);
KEEL_JSON_FIELDS(MemberDemand, member_id, demand_iops);
KEEL_JSON_FIELDS(ReservedDemand, demand_iops, unmet_iops, served_iops, busiest_members);
KEEL_JSON_FIELDS(StoreHeartbeat, store_id, generation, endpoint, capacity_iops,
                 replica_cost_percent, capacity_bytes, used_bytes, reconciled_revision, statistics,
                 demand, overcommitted_iops, has_slow_device, is_waiting_for_space,
                 has_failing_device, first_omitted_member_id);
KEEL_JSON_FIELDS(StoreGeneration, store_id, generation);
KEEL_JSON_FIELDS(wire::StandbyInfo, attach_epoch, is_source, holder);
KEEL_JSON_FIELDS(wire::SnapshotBarrier, group_id, member_count);
KEEL_JSON_FIELDS(wire::AbsentMember, member_id, lease_epoch, last_sequence);
KEEL_JSON_FIELDS(wire::MemberProgress, member_id, accepted_view_id, last_sequence);
KEEL_JSON_FIELDS(OfflineShard, shard_index, cause, endpoint, reason);
KEEL_JSON_FIELDS(TokenInfo, name, sha256, roles, tenant, node_name, host_name);
KEEL_JSON_FIELDS(Quota, volume_count, size_bytes, reservation_iops, snapshot_count);

// A mistyped key would remove a restriction.
template <>
inline constexpr bool kRejectsUnknownKeys<TokenInfo> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<Quota> = true;
KEEL_JSON_ENUMERATORS(MemberRole, "replica", "witness");
KEEL_JSON_FIELDS(Origin, volume_id, sequence);
KEEL_JSON_FIELDS(MemberRecord, member_id, volume_id, stripe_index, role, known_revision, origin);
KEEL_JSON_FIELDS(MemberState, promised_view_id, accepted_view_id, settled_through, delta_base);
KEEL_JSON_FIELDS(SnapshotSummary, snapshot_id, previous_snapshot_id, sequence,
                 allocated_block_count, added_block_count);
KEEL_JSON_FIELDS(SnapshotRetention, last_snapshot_id, kept_snapshot_ids);
KEEL_JSON_FIELDS(InventoryEntry, record, state, last_sequence, allocated_bytes, snapshots,
                 retention);

}  // namespace keel::api
