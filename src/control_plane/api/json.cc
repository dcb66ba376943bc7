#include "control_plane/api/json.h"

#include "control_plane/api/activity.h"
#include "control_plane/api/image.h"
#include "control_plane/api/json_fields.h"
#include "control_plane/api/lease.h"
#include "control_plane/api/metering.h"
#include "control_plane/api/protocol.h"
#include "control_plane/api/salvage.h"
#include "control_plane/api/snapshot_barrier.h"
#include "control_plane/api/snapshot_group.h"

namespace keel::api {

KEEL_JSON_ENUMERATORS(Health, "clean", "unconfirmed", "degraded", "unavailable");
KEEL_JSON_ENUMERATORS(Rate, "reservation_iops", "limit_iops", "limit_bytes_per_second", "weight");
KEEL_JSON_ENUMERATORS(Bottleneck, "iops_cap", "bandwidth_cap", "client_queue", "network",
                      "shard_queue", "media", "failover", "stalled");
KEEL_JSON_ENUMERATORS(Promise, "availability", "cap", "reservation", "latency");
KEEL_JSON_ENUMERATORS(FaultCause, "network", "shard_queue", "media", "excluded", "unreachable");
KEEL_JSON_ENUMERATORS(wire::BarrierStage, "draining", "drained", "marked", "released", "aborted");
KEEL_JSON_ENUMERATORS(SlotRole, "replica", "witness", "candidate");

KEEL_JSON_FIELDS(CreateVolumeRequest, name, size_bytes, tier, reservation_iops, limit_iops,
                 limit_bytes_per_second, weight, stripe_count, request_id, origin, host_name,
                 copy_count, labels, origin_tenant);
KEEL_JSON_FIELDS(UpdateVolumeRequest, name, size_bytes, tier, reservation_iops, limit_iops,
                 limit_bytes_per_second, weight, reset_rates, request_id, volume_id, new_name,
                 labels, removed_label_keys, copy_count);
KEEL_JSON_FIELDS(CreationPreview, size_bytes, tier, qos, stripe_count, further_volume_count,
                 refusal);
KEEL_JSON_FIELDS(AssignmentRequest, volume_id, host_name, request_id, is_forced);
KEEL_JSON_FIELDS(MemberInfo, member_id, role, store_id, node_name, shard_index, is_live);
KEEL_JSON_FIELDS(StripeInfo, health, membership_version, members);
KEEL_JSON_FIELDS(VolumeInfo, name, tenant, volume_id, size_bytes, tier, qos, p99_budget_us,
                 stripe_count, copy_count, health, holder, is_held_for_repair, lease_epoch,
                 overrides, pending_allocation, is_update_pending, origin, snapshot_count,
                 attach_epoch, standby_holder, host_names, predecessors, successor, stripes,
                 standby_attach_epoch, source_holder, lineage_id, labels, pending_copy_count);
KEEL_JSON_FIELDS(VolumePage, volumes, next_start_after);

KEEL_JSON_FIELDS(MeteredVolume, name, tenant, volume_id, tier, copy_count, size_bytes,
                 reservation_iops, allocated_bytes, io);
KEEL_JSON_FIELDS(MeteredVolumePage, volumes, next_start_after);
KEEL_JSON_FIELDS(MeteredTenant, name, volume_count, size_bytes, reservation_iops, allocated_bytes,
                 io, three_copy_size_bytes, three_copy_allocated_bytes);

KEEL_JSON_FIELDS(LostStripe, stripe_index, node_name, is_stale, doubtful_snapshots, predecessor);
KEEL_JSON_FIELDS(SalvageRequest, volume_id);

KEEL_JSON_FIELDS(PublishImageRequest, name, origin, stripe_count, copy_count, request_id);
KEEL_JSON_FIELDS(ImageInfo, name, volume_id, is_pending, failure, size_bytes, allocated_bytes,
                 stripe_count, copy_count, health, cache_count);

KEEL_JSON_FIELDS(CreateSnapshotRequest, volume_name, name, request_id, volume_id);
KEEL_JSON_FIELDS(RollbackRequest, volume_id, snapshot_volume_id, snapshot_id, request_id);
KEEL_JSON_FIELDS(SnapshotInfo, volume_name, name, volume_id, snapshot_id, is_pending,
                 creation_time_ms, size_bytes, allocated_bytes, booked_bytes, holder, group_id);
KEEL_JSON_FIELDS(CreateSnapshotGroupRequest, name, volume_names, volume_ids, request_id);
KEEL_JSON_FIELDS(SnapshotGroupInfo, group_id, name, is_pending, creation_time_ms, pause_us,
                 snapshots, volume_ids, awaited_volume_names);
KEEL_JSON_FIELDS(SnapshotGroupPage, groups, next_start_after);
KEEL_JSON_FIELDS(CloneSnapshotGroupRequest, group_id, names, tier, host_name, request_id);
KEEL_JSON_FIELDS(GroupRollbackRequest, group_id, volume_ids, request_id);
KEEL_JSON_FIELDS(BarrierArrival, group_id, volume_id, lease_epoch, stage);
KEEL_JSON_FIELDS(BarrierRequest, arrivals, wait_us);
KEEL_JSON_FIELDS(wire::BarrierPassage, group_id, stage);
KEEL_JSON_FIELDS(wire::BarrierProgress, barrier, stage, pause_us);
KEEL_JSON_FIELDS(MemberRetention, member_id, retention);
KEEL_JSON_FIELDS(SnapshotPage, snapshots, next_start_after);
KEEL_JSON_FIELDS(wire::BaseSnapshot, snapshot_id, sequences, name);
KEEL_JSON_FIELDS(LeaseEvents, revision, volume_ids);

KEEL_JSON_FIELDS(StageTimes, own_cap_us, client_queue_us, network_us, shard_queue_us, media_us,
                 failover_us);
KEEL_JSON_FIELDS(MemberDelay, member_id, request_count, network_us, shard_queue_us, media_us);
KEEL_JSON_FIELDS(ShardFault, node_name, shard_index, cause, slow_round_trip_count,
                 mean_round_trip_us);
KEEL_JSON_FIELDS(VolumeActivity, duration_us, request_count, transferred_bytes, busy_count,
                 pending_request_count, read_p99_us, write_p99_us, times, budgeted_request_count,
                 slow_request_count, slow_round_trip_count, slowest_member, is_waiting_for_cap);
KEEL_JSON_FIELDS(IntervalSummary, age_ms, iops, bytes_per_second, busy_per_second,
                 pending_request_count, read_p99_us, write_p99_us, mean_latency, bottleneck,
                 slow_round_trip_count, faults);
KEEL_JSON_FIELDS(ActivityInfo, name, tenant, holder, qos, p99_budget_us, current, worst,
                 missed_promises);
KEEL_JSON_FIELDS(ClusterActivity, active_volume_count, iops, bytes_per_second, volumes);

KEEL_JSON_FIELDS(wire::MemberLocation, member_id, store_id);
KEEL_JSON_FIELDS(wire::Capability, volume_id, issued_revision, lease_epoch, stripe_index,
                 stripe_count, replaced_slot, volume_block_count, qos, members, origin,
                 is_read_only, copy_count, ancestors);
KEEL_JSON_FIELDS(wire::StripeGrant, capability, signature, endpoints, membership_version,
                 needs_inspection, volume_size_bytes, avoided_slot, p99_budget_us, last_snapshot_id,
                 is_snapshot_pending, member_progress, member_signatures, attach_epoch,
                 is_handover_requested, is_progress_complete, abandoned_members, first_generations,
                 given_up_slots, standby, leaving_slots, snapshot_barrier, may_have_two_copies);
KEEL_JSON_FIELDS(wire::Lease, volume_id, lease_epoch, size_bytes, volume_key, is_takeover, stripes,
                 holder, volume_name, tenant, base_snapshots, is_standby, lineage_id, image_key);
KEEL_JSON_FIELDS(LeaseDigest, digest);
KEEL_JSON_FIELDS(wire::StripeReport, is_clean, is_available, lost_member_ids,
                 swap_membership_version, excluded_slots, snapshot, member_progress, awaited_member,
                 full_member_id, is_isolated, needs_replica_renewal, confirmed_generations,
                 is_converting, needs_witness);
KEEL_JSON_FIELDS(wire::Suspension, holder, is_standby, has_requests);
KEEL_JSON_FIELDS(wire::LeaseReport, volume_id, lease_epoch, report_number, is_releasable, stripes,
                 attach_epoch, is_exclusive, suspension, io_totals, barrier_progress);
KEEL_JSON_FIELDS(AttachRequest, volume_name, holder, is_forced, expected_lease_epoch,
                 expected_volume_id, request_id, protocol_version, is_standby,
                 has_predecessor_exited, attach_epoch_max, release);
KEEL_JSON_FIELDS(HolderReport, report, grants_revision, activity, claim);
KEEL_JSON_FIELDS(NextLease, lease_epoch, is_takeover);
KEEL_JSON_FIELDS(LeaseUpdate, volume_id, lease_epoch, is_fenced, grants, needs_claim, is_suspended,
                 next_lease, is_io_recorded, claim_error);

KEEL_JSON_FIELDS(MemberAllocation, store_id, member_id, allocated_bytes);
KEEL_JSON_FIELDS(InventoryCursor, first_member_id, base_revision);
KEEL_JSON_FIELDS(StoreInventory, store_id, entries, cursor, next_member_id);
KEEL_JSON_FIELDS(RecordedGenerations, stores, signature);
KEEL_JSON_FIELDS(Heartbeat, node_name, failure_domain, instance_id, heartbeat_number, stores,
                 offline_shards, protocol_version, inventories, allocations, has_had_store,
                 effect_revision, recorded_generations, release);
KEEL_JSON_FIELDS(qos::Usage, request_us, byte_us, shifted_us);
KEEL_JSON_FIELDS(qos::Restriction, is_confined, is_demoted);
KEEL_JSON_FIELDS(qos::LeaseUsage, volume_id, lease_epoch, usage);
KEEL_JSON_FIELDS(qos::LeaseRestriction, volume_id, lease_epoch, restriction);
KEEL_JSON_FIELDS(qos::UsageReport, start_time_us, leases);
KEEL_JSON_FIELDS(qos::UsageReply, time_us, leases);
KEEL_JSON_FIELDS(MemberList, revision, records, deleted_member_ids, retentions);
KEEL_JSON_FIELDS(RecoveryBudget, reservation_iops, limit_iops);
KEEL_JSON_FIELDS(StoreDirective, store_id, is_refused, refusal_reason, members, recovery_budget,
                 witness_space_bytes, needs_inventory, may_start_serving, next_generation, node_key,
                 queried_volume_ids, inventory_cursor, feature_level);
// After a controller's start, each node gets the whole lists of all its stores.
template <>
inline constexpr bool kHasLongList<MemberList> = true;
template <>
inline constexpr bool kHasLongList<StoreDirective> = true;
template <>
inline constexpr bool kHasLongList<HeartbeatReply> = true;
KEEL_JSON_FIELDS(HeartbeatReply, stores, may_format_quarantined, may_format_blank, effect_revision,
                 recorded_generations, needs_repetition);

KEEL_JSON_FIELDS(StoreInfo, heartbeat, replica_count, witness_count, booked_iops, booked_bytes,
                 shard_index, member_count, is_draining, is_hung);
KEEL_JSON_FIELDS(NodeInfo, name, failure_domain, state, is_up, instance_id, member_count, stores,
                 dependent_stripe_count, offline_shards, release);
KEEL_JSON_FIELDS(ReleaseCount, release, controller_count, node_count, holder_count);
KEEL_JSON_FIELDS(RecoveryProgress, remaining_bytes, bytes_per_second, remaining_seconds);
KEEL_JSON_FIELDS(RestoreStatus, phase, unreported_node_count, unverified_volume_count,
                 claimed_volume_count, orphan_member_count, orphan_bytes);
KEEL_JSON_FIELDS(ClusterStatus, is_healthy, problems, leader, revision, heartbeat_revision,
                 node_count, up_node_count, volume_count, attached_volume_count, stripe_count,
                 unconfirmed_stripe_count, degraded_stripe_count, unavailable_stripe_count,
                 replacement_count, moving_member_count, overloaded_shard_count, capacity_iops,
                 overcommitted_iops, reserved_iops, reservable_iops, three_copy_reservable_iops,
                 capacity_bytes, booked_bytes, used_bytes, recovery, restore, feature_level,
                 releases, backup_problems);
KEEL_JSON_FIELDS(UpgradeRequest, feature_level, ignores_down_daemons);
KEEL_JSON_FIELDS(UpgradeResult, feature_level);

KEEL_JSON_FIELDS(UpdateRecoveryRequest, reservation_percent, limit_percent,
                 limit_min_bytes_per_second);
KEEL_JSON_FIELDS(NodeSelector, name, shard_indexes);
KEEL_JSON_FIELDS(ErrorBody, code, message, retry_delay_ms);

template <>
inline constexpr bool kRejectsUnknownKeys<UpdateVolumeRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<CreateVolumeRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<CreateSnapshotRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<CreateSnapshotGroupRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<CloneSnapshotGroupRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<GroupRollbackRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<RollbackRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<AssignmentRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<NodeSelector> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<AttachRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<UpgradeRequest> = true;
template <>
inline constexpr bool kRejectsUnknownKeys<UpdateRecoveryRequest> = true;

std::string_view to_string(Health health) {
  return JsonEnumerators<Health>::kNames.at(to_integer(health));
}

std::string_view to_string(Rate rate) { return JsonEnumerators<Rate>::kNames.at(to_integer(rate)); }

std::string_view to_string(Bottleneck bottleneck) {
  return JsonEnumerators<Bottleneck>::kNames.at(to_integer(bottleneck));
}

std::string_view to_string(FaultCause cause) {
  return JsonEnumerators<FaultCause>::kNames.at(to_integer(cause));
}

std::string_view to_string(Promise promise) {
  return JsonEnumerators<Promise>::kNames.at(to_integer(promise));
}

std::string_view to_string(RestorePhase phase) {
  return JsonEnumerators<RestorePhase>::kNames.at(to_integer(phase));
}

std::string_view to_string(SlotRole role) {
  return JsonEnumerators<SlotRole>::kNames.at(to_integer(role));
}

std::string_view to_string(NodeState state) {
  return JsonEnumerators<NodeState>::kNames.at(to_integer(state));
}

KEEL_JSON_INSTANTIATE(std::vector<Tier>);
KEEL_JSON_INSTANTIATE(CreateVolumeRequest);
KEEL_JSON_INSTANTIATE(CreationPreview);
KEEL_JSON_INSTANTIATE(UpdateVolumeRequest);
KEEL_JSON_INSTANTIATE(AssignmentRequest);
KEEL_JSON_INSTANTIATE(VolumeInfo);
KEEL_JSON_INSTANTIATE(std::vector<VolumeInfo>);
KEEL_JSON_INSTANTIATE(VolumePage);
KEEL_JSON_INSTANTIATE(MeteredVolumePage);
KEEL_JSON_INSTANTIATE(std::vector<MeteredVolume>);
KEEL_JSON_INSTANTIATE(std::vector<MeteredTenant>);
KEEL_JSON_INSTANTIATE(PublishImageRequest);
KEEL_JSON_INSTANTIATE(ImageInfo);
KEEL_JSON_INSTANTIATE(std::vector<ImageInfo>);
KEEL_JSON_INSTANTIATE(CreateSnapshotRequest);
KEEL_JSON_INSTANTIATE(RollbackRequest);
KEEL_JSON_INSTANTIATE(SnapshotInfo);
KEEL_JSON_INSTANTIATE(SnapshotPage);
KEEL_JSON_INSTANTIATE(std::vector<SnapshotInfo>);
KEEL_JSON_INSTANTIATE(CreateSnapshotGroupRequest);
KEEL_JSON_INSTANTIATE(SnapshotGroupInfo);
KEEL_JSON_INSTANTIATE(std::vector<SnapshotGroupInfo>);
KEEL_JSON_INSTANTIATE(SnapshotGroupPage);
KEEL_JSON_INSTANTIATE(CloneSnapshotGroupRequest);
KEEL_JSON_INSTANTIATE(GroupRollbackRequest);
KEEL_JSON_INSTANTIATE(BarrierRequest);
KEEL_JSON_INSTANTIATE(std::vector<wire::BarrierPassage>);
KEEL_JSON_INSTANTIATE(std::vector<LostStripe>);
KEEL_JSON_INSTANTIATE(SalvageRequest);
KEEL_JSON_INSTANTIATE(LeaseEvents);
KEEL_JSON_INSTANTIATE(ActivityInfo);
KEEL_JSON_INSTANTIATE(ClusterActivity);
KEEL_JSON_INSTANTIATE(AttachRequest);
KEEL_JSON_INSTANTIATE(wire::Lease);
KEEL_JSON_INSTANTIATE(LeaseDigest);
KEEL_JSON_INSTANTIATE(RecordedGenerations);
KEEL_JSON_INSTANTIATE(wire::LeaseReport);
KEEL_JSON_INSTANTIATE(std::vector<HolderReport>);
KEEL_JSON_INSTANTIATE(std::vector<LeaseUpdate>);
KEEL_JSON_INSTANTIATE(Heartbeat);
KEEL_JSON_INSTANTIATE(HeartbeatReply);
KEEL_JSON_INSTANTIATE(qos::UsageReport);
KEEL_JSON_INSTANTIATE(qos::UsageReply);
KEEL_JSON_INSTANTIATE(NodeInfo);
KEEL_JSON_INSTANTIATE(std::vector<NodeInfo>);
KEEL_JSON_INSTANTIATE(ClusterStatus);
KEEL_JSON_INSTANTIATE(UpgradeRequest);
KEEL_JSON_INSTANTIATE(UpgradeResult);
KEEL_JSON_INSTANTIATE(RecoverySettings);
KEEL_JSON_INSTANTIATE(UpdateRecoveryRequest);
KEEL_JSON_INSTANTIATE(NodeSelector);
KEEL_JSON_INSTANTIATE(ErrorBody);

}  // namespace keel::api
