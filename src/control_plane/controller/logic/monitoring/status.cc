#include "control_plane/controller/logic/monitoring/status.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/monitoring/repair_waits.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/repair/absent_members.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/repair/full_members.h"
#include "control_plane/controller/logic/repair/maintenance.h"
#include "control_plane/controller/logic/repair/recovery_progress.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/state/store_filter.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using api::ClusterStatus;
using api::Health;
using api::NodeState;

constexpr std::size_t kProblemCountMax = 20;
constexpr std::string_view kCorruptionNote =
    ": a member has corrupt blocks, and reads of them wait while the other copy is unreachable";

// With `has_intact_stores`, all its stores are known to be up and without corrupt members.
Health get_stripe_health(const Context& context, const VolumeRecord& volume,
                         const StripeRecord& stripe, bool has_intact_stores = false) {
  const std::uint32_t live_count =
      (has_intact_stores ? stripe.filter_slots(std::not_fn(&Member::is_lost))
                         : context.list_live_slots(stripe))
          .size();
  if (live_count < stripe.get_layout().get_copy_count() || !stripe.is_available)
    return Health::kUnavailable;
  if (live_count < stripe.members.size() || !stripe.is_clean || stripe.is_repairing() ||
      (!has_intact_stores && needs_inspection(context.state, stripe))) {
    return Health::kDegraded;
  }
  return context.state.get_unconfirmed_volume_ids().contains(volume.volume_id) &&
                 !context.state.list_unconfirmed_slots(volume, stripe).empty()
             ? Health::kUnconfirmed
             : Health::kClean;
}

api::StripeInfo describe_stripe(const Context& context, const VolumeRecord& volume,
                                const StripeRecord& stripe) {
  using enum api::SlotRole;

  api::StripeInfo info{get_stripe_health(context, volume, stripe), stripe.membership_version};
  visit_members(stripe, [&](const Member& member, std::uint32_t slot) {
    const StoreEntry& store = context.state.get_store(member.store_id);
    const api::SlotRole role = stripe.candidate && &member == &stripe.candidate->member ? kCandidate
                               : stripe.get_layout().is_witness(slot)                   ? kWitness
                                                                                        : kReplica;
    info.members.push_back({member.member_id, role, member.store_id, store.node_name,
                            store.shard_index, context.is_up(store) && !member.is_lost});
  });
  return info;
}

void add_problem(ClusterStatus& status, std::string problem) {
  if (status.problems.size() < kProblemCountMax) status.problems.push_back(std::move(problem));
}

// A drain also waits for the orphans, whose data would be lost with the node.
std::uint64_t count_store_members(const ClusterState& state, const StoreEntry& store) {
  return store.node_state == NodeState::kDraining ? count_drained_members(state, store)
                                                  : store.count_members();
}

std::uint64_t count_node_members(const ClusterState& state, const NodeRecord& node) {
  std::uint64_t member_count = state.count_members(node);
  for (const StoreRecord& record : node.stores) {
    const StoreEntry& store = state.get_store(record.heartbeat.store_id);
    member_count += count_store_members(state, store) - store.count_members();
  }
  return member_count;
}

void add_drain_problem(const Context& context, std::string_view subject,
                       std::span<const StoreRecord> stores, ClusterStatus& status) {
  std::optional<std::string> wait;
  for (const StoreRecord& record : stores) {
    if (wait || status.problems.size() == kProblemCountMax) break;
    wait = describe_drain_wait(context, context.state.get_store(record.heartbeat.store_id));
  }
  add_problem(status, fmt::format("{} is draining and still has members{}", subject,
                                  wait ? ": " + *wait : ""));
}

void add_shard_problems(const Context& context, const NodeRecord& node, ClusterStatus& status) {
  const ClusterState& state = context.state;
  for (const api::OfflineShard& shard : node.offline_shards) {
    add_problem(status, fmt::format("shard {} of node \"{}\" is offline: {}", shard.shard_index,
                                    node.name, shard.reason));
  }
  for (const StoreRecord& store : node.stores) {
    if (state.get_store(store.heartbeat.store_id).has_failing_device()) {
      add_problem(status, fmt::format("shard {} of node \"{}\" has a failing device with many "
                                      "unreadable blocks; replace it, or restart the node if the "
                                      "cause has ended",
                                      store.shard_index, node.name));
    }
    if (!store.is_draining ||
        count_store_members(state, state.get_store(store.heartbeat.store_id)) == 0)
      continue;
    add_drain_problem(context, fmt::format("shard {} of node \"{}\"", store.shard_index, node.name),
                      {&store, 1}, status);
  }
}

// The node must be up.
void add_silent_stores(const Context& context, const NodeRecord& node, ClusterStatus& status) {
  for (const StoreRecord& record : node.stores) {
    const StoreEntry& store = context.state.get_store(record.heartbeat.store_id);
    if (context.is_up(store)) continue;
    add_problem(status, fmt::format("shard {} of node \"{}\" {}", record.shard_index, node.name,
                                    context.is_down(store) ? "is hung; check its device"
                                                           : "has sent no new report yet"));
  }
}

void add_full_stores(const ClusterState& state, const NodeRecord& node, ClusterStatus& status) {
  for (const StoreRecord& store : node.stores) {
    const api::StoreHeartbeat& heartbeat = store.heartbeat;
    if (heartbeat.is_waiting_for_space.value_or(false)) {
      add_problem(status, fmt::format("shard {} of node \"{}\" cannot write, because its file is "
                                      "copy-on-write and its file system is full; free space there",
                                      store.shard_index, node.name));
    }
    if (!is_nearly_full(state.get_store(heartbeat.store_id))) continue;
    add_problem(status, fmt::format("the store at {} of node \"{}\" is nearly full",
                                    to_string(heartbeat.endpoint), node.name));
  }
}

std::string_view describe_silence(const Context& context, const NodeEntry& node) {
  if (context.is_down(node)) return "is down";
  const TimePoint start_time =
      std::max(node.heartbeat_time.value_or(TimePoint{}), context.state.get_observation_start());
  return context.state.get_observation_gaps().get_duration_since(start_time) > Duration{}
             ? "may be up, but the controller is too slow to record heartbeats; check its CPUs and "
               "etcd"
             : "has sent no heartbeat yet";
}

void count_nodes(const Context& context, ClusterStatus& status) {
  for (const auto& [name, node] : context.state.get_nodes()) {
    if (node.record.state == NodeState::kRemoved) continue;
    ++status.node_count;
    status.heartbeat_revision =
        std::min(status.heartbeat_revision,
                 context.state.get_key_revision(std::string{kNodeKeyPrefix} + name));
    add_full_stores(context.state, node.record, status);
    // Without this check, a drain would look healthy before and between its batches of
    // replacements.
    if (node.record.state == NodeState::kDraining &&
        count_node_members(context.state, node.record) > 0)
      add_drain_problem(context, fmt::format("node \"{}\"", name), node.record.stores, status);
    if (node.record.state == NodeState::kMaintenance)
      add_problem(status, fmt::format("node \"{}\" is in maintenance", name));
    add_shard_problems(context, node.record, status);
    if (context.is_up(node)) {
      ++status.up_node_count;
      add_silent_stores(context, node.record, status);
    } else {
      add_problem(status, fmt::format("node \"{}\" {}", name, describe_silence(context, node)));
    }
  }
  if (status.node_count == 0) add_problem(status, "no node has joined the cluster");
}

void count_stripes(const Context& context, ClusterStatus& status) {
  // A node without a heartbeat yet is a problem by itself. Right after a controller's start that is
  // every node, and visiting their volumes would block the cache.
  std::set<VolumeId> volume_ids =
      find_affected_volumes(context.state, [&](const StoreEntry& store) {
        return !store.is_current ||
               context.get_observed_time(store.heartbeat_time) >= context.policy.node_timeout;
      });
  const std::set<VolumeId>& unconfirmed_ids = context.state.get_unconfirmed_volume_ids();
  volume_ids.insert(unconfirmed_ids.begin(), unconfirmed_ids.end());
  const StoreFilter faulty_stores{context.state, [&](const StoreEntry& store) {
                                    const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
                                    return !context.is_up(store) ||
                                           heartbeat.first_omitted_member_id ||
                                           !heartbeat.statistics.corrupt_member_ids.empty();
                                  }};
  for (const VolumeId volume_id : volume_ids) {
    const VolumeRecord& volume = *context.state.find_volume(volume_id);
    Health worst_health = Health::kClean;
    std::string note;
    for (const StripeRecord& stripe : volume.stripes) {
      const Health health =
          get_stripe_health(context, volume, stripe, !faulty_stores.has_member(stripe));
      if (status.problems.size() < kProblemCountMax) {
        if (note.empty() && needs_inspection(context.state, stripe)) note = kCorruptionNote;
        if (const auto wait = describe_space_wait(context, stripe)) note = ": " + *wait;
        if (const auto wait = describe_takeover_wait(context, stripe)) note = ": " + *wait;
      }
      worst_health = std::max(worst_health, health);
      status.unconfirmed_stripe_count += health == Health::kUnconfirmed;
      status.degraded_stripe_count += health == Health::kDegraded;
      status.unavailable_stripe_count += health == Health::kUnavailable;
      status.replacement_count += stripe.is_repairing();
      status.moving_member_count += stripe.is_adding_copy();
      for (const Member& member : stripe.members)
        status.moving_member_count += member.destination.has_value();
    }
    if (status.problems.size() == kProblemCountMax) continue;
    if (worst_health == Health::kClean) {
      if (const auto wait = describe_conversion_wait(context, volume)) {
        add_problem(status,
                    fmt::format("volume {} has two copies: {}",
                                api::format_volume_name(volume.tenant, volume.name), *wait));
      }
      continue;
    }
    for (std::size_t index = 0; note.empty() && index < volume.stripes.size(); ++index)
      if (const auto wait = describe_repair_wait(context, volume, index)) note = ": " + *wait;
    add_problem(status, fmt::format("volume {} is {}{}",
                                    api::format_volume_name(volume.tenant, volume.name),
                                    to_string(worst_health), note));
  }
}

void sum_capacities(const Context& context, ClusterStatus& status) {
  std::vector<const StoreEntry*> stores;
  std::set<std::string_view> domains;
  for (const StoreId store_id : context.state.get_store_ids()) {
    const StoreEntry& store = context.state.get_store(store_id);
    if (!context.is_up(store) || store.node_state != NodeState::kActive) continue;
    const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
    status.capacity_iops += heartbeat.capacity_iops;
    status.overcommitted_iops += heartbeat.overcommitted_iops;
    status.capacity_bytes += heartbeat.capacity_bytes;
    status.overloaded_shard_count += is_overloaded(store);
    status.used_bytes += heartbeat.used_bytes;
    status.booked_bytes += store.booking.get_bytes();
    stores.push_back(&store);
    domains.insert(store.failure_domain);
  }
  status.reservable_iops = status.three_copy_reservable_iops = status.reserved_iops;
  if (domains.size() < kTwoCopies.get_member_count()) {
    // Nodes that have never sent a heartbeat are unknown, and cause no other problem.
    if (!status.problems.empty()) return;
    return add_problem(status, fmt::format("a volume needs {} failure domains with an active node, "
                                           "and the cluster has {}",
                                           kTwoCopies.get_member_count(), domains.size()));
  }
  for (const StoreEntry* store : stores) {
    const std::uint64_t capacity_iops = store->record.heartbeat.capacity_iops;
    const std::uint64_t free_iops =
        capacity_iops - std::min(capacity_iops, get_booked_iops(context, *store));
    const auto get_reservable_iops = [&](QuorumLayout layout) {
      return domains.size() < layout.get_member_count()
                 ? 0
                 : free_iops / store->booking.get_cost_per_reserved_iops(layout, domains.size());
    };
    status.reservable_iops += get_reservable_iops(kTwoCopies);
    status.three_copy_reservable_iops += get_reservable_iops(kThreeCopies);
  }
}

}  // namespace

api::VolumeInfo summarize_volume(const Context& context, const VolumeRecord& volume) {
  api::VolumeInfo info{.name = volume.name,
                       .tenant = volume.tenant,
                       .volume_id = volume.volume_id,
                       .size_bytes = volume.get_granted_allocation().size_bytes,
                       .tier = volume.tier.name,
                       .qos = volume.get_granted_qos(),
                       .p99_budget_us = volume.tier.p99_budget_us,
                       .stripe_count = static_cast<std::uint32_t>(volume.stripes.size()),
                       .copy_count = volume.get_copy_count(),
                       .is_held_for_repair = volume.lease.holder_kind == HolderKind::kRepair,
                       .lease_epoch = volume.lease.epoch,
                       .overrides = volume.overrides};
  if (volume.origin) info.origin = volume.origin->name;
  if (volume.lineage) info.lineage_id = volume.lineage->lineage_id;
  info.host_names = context.state.get_current_volume(volume).host_names;
  info.labels = volume.labels;
  info.snapshot_count = count_snapshots(context.state, volume);
  for (const VolumeRecord* record : context.state.list_lineage(volume))
    if (record != &volume) info.predecessors.push_back(record->name);
  if (volume.is_predecessor()) info.successor = context.state.get_current_volume(volume).name;
  if (volume.interim_allocation) info.pending_allocation = volume.get_booked_allocation();
  info.pending_copy_count = volume.pending_copy_count;
  info.is_update_pending = volume.interim_allocation || volume.pending_copy_count ||
                           volume.lease.unconfirmed_update_revision;
  if (const std::string_view holder = volume.lease.get_attachment_holder(); !holder.empty())
    info.holder = holder;
  if (volume.lease.attach_epoch != LeaseEpoch{} && !volume.lease.has_attachment_ended)
    info.attach_epoch = volume.lease.attach_epoch;
  if (const std::optional<wire::StandbyInfo> standby = get_standby_info(volume.lease)) {
    info.standby_holder = standby->holder;
    info.standby_attach_epoch = standby->attach_epoch;
    info.source_holder = get_source_holder(volume.lease);
  }
  for (const StripeRecord& stripe : volume.stripes)
    info.health = std::max(info.health, get_stripe_health(context, volume, stripe));
  return info;
}

api::VolumeInfo describe_volume(const Context& context, const VolumeRecord& volume) {
  api::VolumeInfo info = summarize_volume(context, volume);
  for (const StripeRecord& stripe : volume.stripes)
    info.stripes.push_back(describe_stripe(context, volume, stripe));
  return info;
}

api::VolumePage list_volumes(const Context& context, const PageRequest& request) {
  const RecordPage records = select_volume_page(context, request);
  api::VolumePage page{.next_start_after = records.next_start_after};
  for (const VolumeRecord* volume : records.volumes)
    page.volumes.push_back(summarize_volume(context, *volume));
  return page;
}

api::NodeInfo describe_node(const Context& context, const NodeEntry& node) {
  const NodeRecord& record = node.record;
  api::NodeInfo info{.name = record.name,
                     .failure_domain = record.failure_domain,
                     .state = record.state,
                     .is_up = context.is_up(node),
                     .instance_id = record.instance_id,
                     .member_count = count_node_members(context.state, record),
                     .offline_shards = record.offline_shards,
                     .release = record.release};
  if (record.state == NodeState::kMaintenance)
    info.dependent_stripe_count = count_dependent_stripes(context, node);
  for (const StoreRecord& store_record : record.stores) {
    const StoreEntry& store = context.state.get_store(store_record.heartbeat.store_id);
    info.stores.push_back({store_record.heartbeat, store.booking.get_replica_count(),
                           store.booking.get_witness_count(), get_booked_iops(context, store),
                           store.booking.get_bytes(), store.shard_index,
                           count_store_members(context.state, store), store_record.is_draining,
                           info.is_up && context.is_down(store)});
  }
  return info;
}

std::vector<api::NodeInfo> list_nodes(const Context& context) {
  std::vector<api::NodeInfo> nodes;
  for (const auto& [name, node] : context.state.get_nodes())
    if (node.record.state != NodeState::kRemoved || context.state.count_members(node.record) > 0)
      nodes.push_back(describe_node(context, node));
  return nodes;
}

ClusterStatus get_cluster_status(const Context& context) {
  const ClusterState& state = context.state;
  const VolumeTotals& totals = state.get_volume_totals();
  ClusterStatus status{.revision = state.get_revision(),
                       .heartbeat_revision = state.get_revision(),
                       .volume_count = totals.volume_count,
                       .attached_volume_count = totals.attached_count,
                       .stripe_count = totals.stripe_count,
                       .reserved_iops = totals.reserved_iops};
  if (state.get_leader()) status.leader = state.get_leader()->name;
  status.restore = describe_restore(state);
  if (state.is_restoring()) add_problem(status, "the restore from a backup has not finished");
  count_nodes(context, status);
  count_stripes(context, status);
  sum_capacities(context, status);
  status.recovery = estimate_recovery_progress(context);
  status.is_healthy = status.problems.empty();
  return status;
}

std::set<VolumeId> find_affected_volumes(
    const ClusterState& state, const std::function<bool(const StoreEntry&)>& is_affected) {
  std::set<VolumeId> volume_ids = state.get_unsettled_volume_ids();
  for (const StoreId store_id : state.get_store_ids()) {
    const StoreEntry& store = state.get_store(store_id);
    if (is_affected(store) || store.record.heartbeat.first_omitted_member_id)
      for (const auto& [member_id, record] : store.members) volume_ids.insert(record.volume_id);
    for (const MemberId member_id : store.record.heartbeat.statistics.corrupt_member_ids)
      if (const auto member = store.members.find(member_id); member != store.members.end())
        volume_ids.insert(member->second.volume_id);
  }
  return volume_ids;
}

}  // namespace keel::controller
