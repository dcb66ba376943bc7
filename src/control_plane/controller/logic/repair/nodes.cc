#include "control_plane/controller/logic/repair/nodes.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "control_plane/api/protocol_version.h"
#include "control_plane/controller/logic/placement/capacity.h"
#include "control_plane/controller/logic/repair/maintenance.h"
#include "control_plane/controller/logic/repair/recovery.h"
#include "control_plane/controller/logic/restore/recorded_generations.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/restore/stored_effects.h"
#include "control_plane/controller/logic/restore/volume_verification.h"
#include "control_plane/controller/logic/state/needed_orphans.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using api::Heartbeat;
using api::NodeState;
using api::OfflineCause;
using api::OfflineShard;
using api::StoreHeartbeat;

// A node's record keeps the former stores that have members, and this many recent ones.
constexpr std::size_t kFormerStoreCountMax = 16;
constexpr std::uint64_t kCapacityIopsMax = 1'000'000'000;
constexpr std::size_t kOfflineReasonBytesMax = 1000;

[[noreturn]] void refuse_node(const std::string& node_name, std::string_view reason) {
  throw Error(StatusCode::kConflict, fmt::format("node \"{}\" {}", node_name, reason));
}

const std::string& get_failure_domain(const Heartbeat& heartbeat) {
  return heartbeat.failure_domain.empty() ? heartbeat.node_name : heartbeat.failure_domain;
}

bool lists_store(const Heartbeat& heartbeat, const StoreRecord& record) {
  return absl::c_any_of(heartbeat.stores, [&](const StoreHeartbeat& store) {
    return store.store_id == record.heartbeat.store_id;
  });
}

void validate_heartbeat(const Heartbeat& heartbeat) {
  api::validate_name("node_name", heartbeat.node_name);
  api::check_protocol_version(heartbeat.node_name, heartbeat.protocol_version.value());
  api::validate_name("failure_domain", get_failure_domain(heartbeat));
  std::set<StoreId> store_ids;
  for (const StoreHeartbeat& store : heartbeat.stores) {
    if (store.store_id == StoreId{} || !store_ids.insert(store.store_id).second ||
        store.endpoint.port == 0 || store.capacity_bytes == 0 || store.capacity_iops == 0 ||
        store.capacity_iops > kCapacityIopsMax) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("store {:016x} needs a unique store_id, an endpoint, capacity_bytes "
                              "above 0 and capacity_iops from 1 to {}",
                              to_integer(store.store_id), kCapacityIopsMax));
    }
  }
  if (heartbeat.instance_id == 0 ||
      store_ids.size() + heartbeat.offline_shards.size() > api::kNodeShardCountMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("a heartbeat needs an instance_id above 0 and at most {} shards",
                            api::kNodeShardCountMax));
  }
}

bool is_recorded(const ClusterState& state, const Heartbeat& heartbeat) {
  const NodeEntry* node = state.find_node(heartbeat.node_name);
  return node != nullptr && node->record.instance_id == heartbeat.instance_id &&
         node->record.heartbeat_number >= heartbeat.heartbeat_number;
}

bool is_latest_recorded(const ClusterState& state, const Heartbeat& heartbeat) {
  return is_recorded(state, heartbeat) &&
         state.get_node(heartbeat.node_name).record.heartbeat_number == heartbeat.heartbeat_number;
}

// A stale state has a lower recorded generation, so it never causes a refusal. Neither does a
// refusal write anything: the heartbeat may be a delayed one from before a restart.
bool is_rolled_back(const ClusterState& state, const StoreHeartbeat& store) {
  const StoreEntry* entry = state.find_store(store.store_id);
  return entry != nullptr && store.generation < entry->record.heartbeat.generation;
}

// After a restore, a holder's claim can name a store before its node has.
const StoreEntry* find_reported_store(const ClusterState& state, StoreId store_id) {
  const StoreEntry* entry = state.find_store(store_id);
  return entry == nullptr || entry->node_name.empty() ? nullptr : entry;
}

Revision get_node_revision(const ClusterState& state, const std::string& node_name) {
  return state.get_key_revision(std::string{kNodeKeyPrefix} + node_name);
}

// Returns whether the process has taken over an endpoint, which shows that the recorded one ended.
bool has_recorded_endpoint(const NodeRecord& node, const Heartbeat& heartbeat) {
  const auto is_taken_over = [&](const Endpoint& endpoint) {
    return std::ranges::count(heartbeat.stores, endpoint, &StoreHeartbeat::endpoint) > 0 ||
           std::ranges::count(heartbeat.offline_shards, endpoint, &OfflineShard::endpoint) > 0;
  };
  return std::ranges::any_of(node.offline_shards, is_taken_over, &OfflineShard::endpoint) ||
         std::ranges::any_of(node.stores, is_taken_over,
                             [](const StoreRecord& store) { return store.heartbeat.endpoint; });
}

// Accepting a foreign store would send it a list without its members, and so delete its data. The
// bound is the revision of the node's record, which a refused node does not raise. The revision of
// a database that was rolled back would catch up by itself.
void check_store_ownership(const Context& context, const Heartbeat& heartbeat) {
  const ClusterState& state = context.state;
  const NodeEntry* const node = state.find_node(heartbeat.node_name);
  for (const StoreHeartbeat& store : heartbeat.stores) {
    const StoreEntry* entry = find_reported_store(state, store.store_id);
    const std::string subject = fmt::format("has store {:016x}", to_integer(store.store_id));
    if (entry != nullptr && entry->node_name != heartbeat.node_name) {
      refuse_node(heartbeat.node_name,
                  fmt::format("{}, which belongs to node \"{}\"; use that name or empty the device",
                              subject, entry->node_name));
    }
    if (state.is_restoring() && store.reconciled_revision != Revision{} &&
        is_foreign_store(context, heartbeat, store.store_id)) {
      refuse_node(heartbeat.node_name,
                  fmt::format("{}, which neither the backup, the logs nor any node names; remove "
                              "the disk if it is another cluster's, or else restore again with "
                              "--force --accept-store {:016x}",
                              subject, to_integer(store.store_id)));
    }
    // A store that is newer than the backup is accepted, because all its members are kept.
    // After the restore, only a known node may bring one, such as on a disk that was not mounted.
    // The revisions of other clusters precede the restore too, so a claim or a node must name it.
    const auto is_from_lost_database = [&] {
      return node != nullptr && has_recorded_endpoint(node->record, heartbeat) &&
             (state.find_store(store.store_id) != nullptr ||
              is_unreported_store(state, store.store_id));
    };
    const bool precedes_restore = state.precedes_restore(store.reconciled_revision);
    if (precedes_restore && (state.is_restoring() || is_from_lost_database())) continue;
    if (store.reconciled_revision >
        (entry == nullptr ? Revision{} : get_node_revision(state, entry->node_name))) {
      refuse_node(
          heartbeat.node_name,
          fmt::format("{} with reconciled_revision={}, which this cluster's database did "
                      "not issue; check the controller and etcd URLs, {}or empty the device",
                      subject, to_integer(store.reconciled_revision),
                      precedes_restore
                          ? "restore again with --accept-store if it is newer than the backup, "
                          : ""));
    }
  }
}

// A process at other addresses may be a copy of the node. It never takes the name from a process
// that is up, and without an accepted store it cannot retire the stores of one that is down.
void check_duplicate_name(const Context& context, const NodeEntry& node,
                          const Heartbeat& heartbeat) {
  const NodeRecord& record = node.record;
  if (record.instance_id == heartbeat.instance_id || has_recorded_endpoint(record, heartbeat))
    return;
  if (!context.is_down(node)) {
    refuse_node(record.name,
                "is already up at other endpoints; give each node a unique name, or wait for "
                "node_timeout after stopping the other process");
  }
  if (heartbeat.stores.empty() && record.state != NodeState::kRemoved &&
      record.stores.size() + record.former_stores.size() > 0) {
    refuse_node(record.name,
                "is recorded at other endpoints, and this process has no usable store; if it "
                "replaces that node, empty its devices and run `keel node format`");
  }
}

// Returns whether an operator has given a removed node new stores, or has emptied its devices and
// started it again. A blank shard shows nothing if it was blank before, or if the process is the
// same: its disk may be unmounted.
bool is_emptied(const ClusterState& state, const NodeRecord& record, const Heartbeat& heartbeat) {
  if (!heartbeat.stores.empty()) {
    return absl::c_none_of(heartbeat.stores, [&](const StoreHeartbeat& store) {
      return find_reported_store(state, store.store_id) != nullptr;
    });
  }
  const auto is_blank = [](const OfflineShard& shard) {
    return shard.cause == OfflineCause::kBlank;
  };
  return record.instance_id != heartbeat.instance_id &&
         absl::c_all_of(heartbeat.offline_shards, is_blank) &&
         std::ranges::count(record.offline_shards, OfflineCause::kMissing, &OfflineShard::cause) ==
             0;
}

// Returns the state that a known node has after this heartbeat.
NodeState check_known_node(const Context& context, const NodeEntry& node,
                           const Heartbeat& heartbeat) {
  const NodeRecord& record = node.record;
  const std::uint64_t member_count = context.state.count_members(record);
  check_duplicate_name(context, node, heartbeat);
  if (record.failure_domain != get_failure_domain(heartbeat) && member_count > 0 &&
      !context.state.is_restoring()) {
    refuse_node(record.name, fmt::format("has {} members in failure domain \"{}\"; drain it before "
                                         "changing its failure domain",
                                         member_count, record.failure_domain));
  }
  if (record.state != NodeState::kRemoved) return record.state;
  if (is_emptied(context.state, record, heartbeat)) return NodeState::kActive;
  // A removed node that still has members may hold the last copy of a block.
  if (member_count == 0)
    refuse_node(record.name,
                "is removed; to add it again, empty its devices and run `keel node format`");
  return NodeState::kRemoved;
}

// A process that reports a store for the first time gets a generation above all that were issued
// before. Two copies of a store thus never get the same one. See journal/store-acceptance.md.
std::uint64_t get_first_generation(const ClusterState& state, const Heartbeat& heartbeat,
                                   const StoreHeartbeat& store) {
  const StoreEntry* entry = find_reported_store(state, store.store_id);
  if (entry == nullptr) return store.generation + 1;
  if (entry->is_current &&
      state.get_node(entry->node_name).record.instance_id == heartbeat.instance_id) {
    return entry->record.first_generation;
  }
  return std::max(store.generation, entry->record.get_next_generation()) + 1;
}

// Returns whether the new `store` takes the shard of a drained one. Shard indexes change with the
// configuration, so the endpoint identifies the shard.
bool replaces_drained_store(const ClusterState& state, const Heartbeat& heartbeat,
                            const StoreHeartbeat& store) {
  const NodeEntry* const node = state.find_node(heartbeat.node_name);
  if (node == nullptr || node->record.state == NodeState::kRemoved) return false;
  const auto is_drained = [&](const StoreRecord& record) {
    return record.is_draining && !record.is_superseded &&
           record.heartbeat.endpoint == store.endpoint && !lists_store(heartbeat, record);
  };
  return absl::c_any_of(node->record.stores, is_drained) ||
         absl::c_any_of(node->record.former_stores, is_drained);
}

StoreRecord build_store_record(const ClusterState& state, const Heartbeat& heartbeat,
                               const StoreHeartbeat& store) {
  StoreRecord record{store};
  api::truncate_lists(record.heartbeat, heartbeat.stores.size());
  const std::vector<MemberId>& corrupt_ids = record.heartbeat.statistics.corrupt_member_ids;
  const StoreEntry* entry = state.find_store(store.store_id);
  record.is_draining = entry != nullptr ? entry->record.is_draining
                                        : replaces_drained_store(state, heartbeat, store);
  if (state.is_restoring()) record.restored_generation = store.generation;
  if (entry == nullptr) return record;
  if (state.is_restoring() && entry->record.restored_generation)
    record.restored_generation = entry->record.restored_generation;
  const api::StoreInventory* page = find_inventory_page(state, heartbeat, store.store_id);
  record.is_inventoried =
      entry->record.is_inventoried || (page != nullptr && !page->next_member_id);
  if (entry->record.heartbeat.endpoint == store.endpoint &&
      entry->record.heartbeat.statistics.corrupt_member_ids == corrupt_ids &&
      entry->record.heartbeat.first_omitted_member_id == record.heartbeat.first_omitted_member_id) {
    record.grant_revision = entry->record.grant_revision;
  }
  return record;
}

std::vector<StoreRecord> build_store_records(const ClusterState& state,
                                             const Heartbeat& heartbeat) {
  std::vector<StoreRecord> records;
  std::uint32_t shard_index = 0;
  for (const StoreHeartbeat& store : heartbeat.stores) {
    while (std::ranges::count(heartbeat.offline_shards, shard_index, &OfflineShard::shard_index) >
           0)
      ++shard_index;
    records.push_back(build_store_record(state, heartbeat, store));
    records.back().shard_index = shard_index++;
    records.back().first_generation = get_first_generation(state, heartbeat, store);
    const StoreEntry* entry = find_reported_store(state, store.store_id);
    if (entry != nullptr && entry->record.first_generation != records.back().first_generation)
      records.back().grant_revision = kCommitRevision;
    records.back().is_returning = entry != nullptr &&
                                  (!entry->is_current || entry->record.is_returning) &&
                                  store.generation < records.back().first_generation;
  }
  return records;
}

// A blank shard is a new one only while the node has as many stores as ever. Otherwise its disk may
// be unmounted, and a new store would hide that. Paths and indexes may change, so it counts stores.
// A new store does not account for a missing one, unless no shard is left that could have that one.
void record_offline_shards(const ClusterState& state, const Heartbeat& heartbeat,
                           NodeRecord& record) {
  std::uint64_t expected_count = absl::c_count_if(heartbeat.stores, [&](const auto& store) {
    return find_reported_store(state, store.store_id) == nullptr;
  });
  // A heartbeat changes the state only of a removed node that joins again.
  const NodeEntry* previous = state.find_node(heartbeat.node_name);
  if (previous != nullptr && previous->record.state == record.state) {
    expected_count +=
        std::max(previous->record.expected_store_count, previous->record.stores.size());
  }
  // Any shard may have a store that is newer than the backup, or that an emptied database lacks.
  if (state.is_restoring() || (previous == nullptr && heartbeat.has_had_store.value_or(false)))
    expected_count = api::kNodeShardCountMax;
  const std::uint64_t store_count = heartbeat.stores.size();
  record.expected_store_count =
      std::clamp(expected_count, store_count, store_count + heartbeat.offline_shards.size());
  record.offline_shards = heartbeat.offline_shards;
  for (OfflineShard& shard : record.offline_shards) {
    shard.reason.resize(std::min(shard.reason.size(), kOfflineReasonBytesMax));
    if (shard.cause == OfflineCause::kBlank && store_count < record.expected_store_count)
      shard.cause = OfflineCause::kMissing;
  }
}

bool has_offline_shard(const ClusterState& state, const Heartbeat& heartbeat, OfflineCause cause) {
  return is_latest_recorded(state, heartbeat) &&
         std::ranges::count(state.get_node(heartbeat.node_name).record.offline_shards, cause,
                            &OfflineShard::cause) > 0;
}

std::vector<StoreRecord> get_former_stores(const ClusterState& state, const NodeRecord& previous,
                                           const Heartbeat& heartbeat) {
  std::vector<StoreRecord> stores;
  for (const StoreRecord& record : previous.former_stores)
    if (!lists_store(heartbeat, record)) stores.push_back(record);
  for (const StoreRecord& record : previous.stores) {
    if (lists_store(heartbeat, record)) continue;
    StoreRecord& former = stores.emplace_back(record);
    former.grant_revision = kCommitRevision;
    former.is_inventoried = false;
    former.heartbeat.statistics.holder_silences.clear();
    api::truncate_lists(former.heartbeat, api::kNodeShardCountMax);
  }
  for (StoreRecord& former : stores) {
    former.is_superseded |= std::ranges::count(heartbeat.offline_shards, former.heartbeat.endpoint,
                                               &OfflineShard::endpoint) == 0;
  }
  // Stores that became former ones in this heartbeat may still receive members from a concurrent
  // transaction, so only earlier ones are dropped.
  std::size_t index = 0;
  std::erase_if(stores, [&](const StoreRecord& record) {
    return ++index + kFormerStoreCountMax <= previous.former_stores.size() &&
           state.get_store(record.heartbeat.store_id).members.empty();
  });
  return stores;
}

MemberList build_member_list(const ClusterState& state, const StoreEntry& store,
                             Revision reconciled_revision, Revision revision) {
  MemberList list{.revision = revision};
  const auto add_record = [&](MemberId member_id, const MemberEntry& entry) {
    list.records.emplace_back(state.build_member_record(member_id, entry)).known_revision =
        revision;
    const VolumeRecord& volume = *state.find_volume(entry.volume_id);
    if (volume.last_snapshot_id != SnapshotId{})
      list.retentions.push_back({member_id, {volume.last_snapshot_id, volume.snapshot_ids}});
  };
  const auto changed_ids = store.member_log.list_changes(reconciled_revision);
  // A crash may have lost the deletions of the last list, but not its revision.
  if (!changed_ids || reconciled_revision < store.start_revision) {
    for (const auto& [member_id, entry] : store.members) add_record(member_id, entry);
    state.get_orphans().visit_store_members(
        store.get_id(), [&](const MemberRecord& record) { list.records.push_back(record); });
    return list;
  }
  list.deleted_member_ids.emplace();
  for (const MemberId member_id : *changed_ids) {
    const auto entry = store.members.find(member_id);
    entry == store.members.end() ? list.deleted_member_ids->push_back(member_id)
                                 : add_record(member_id, entry->second);
  }
  return list;
}

api::StoreDirective build_directive(const Context& context, const StoreHeartbeat& store,
                                    bool is_recorded) {
  const ClusterState& state = context.state;
  api::StoreDirective directive{
      .store_id = store.store_id,
      .recovery_budget = get_recovery_budget(context, store.capacity_iops),
      .may_start_serving = false,
      .feature_level = state.get_feature_level()};
  const StoreEntry* entry = state.find_store(store.store_id);
  if (entry == nullptr) return directive;
  if (is_recorded && entry->is_current && !is_rolled_back(state, store)) {
    directive.next_generation = entry->record.get_next_generation();
    directive.may_start_serving = store.generation >= entry->record.first_generation;
  }
  directive.witness_space_bytes = get_witness_space_bytes(context, *entry);
  directive.queried_volume_ids.assign(entry->queried_volume_ids.begin(),
                                      entry->queried_volume_ids.end());
  // Members that changed after the node's record was written are sent with the next heartbeat.
  const Revision revision = get_node_revision(state, entry->node_name);
  if (!is_recorded && is_rolled_back(state, store)) {
    directive.is_refused = true;
    directive.refusal_reason =
        fmt::format("its generation={} is below the recorded generation={}, so it was rolled back",
                    store.generation, entry->record.heartbeat.generation);
  } else if (state.is_restoring() || needs_inventory(state, *entry)) {
    directive.needs_inventory = needs_inventory(state, *entry);
    directive.may_start_serving = false;
  } else if (const Revision change_revision = entry->member_log.get_last_revision();
             store.reconciled_revision < change_revision && change_revision <= revision) {
    directive.members = build_member_list(state, *entry, store.reconciled_revision, revision);
  }
  return directive;
}

// Any majority of a stripe has all its acknowledged writes. Their heartbeats must be newer than
// the loss of `former`, because what damaged it, such as a power loss, may have damaged them too.
// They may be unconfirmed: a takeover would then wait for `former`, which never serves again.
bool is_redundant(const Context& context, const StoreEntry& former) {
  const ClusterState& state = context.state;
  // Nothing rebuilds orphans, so a later restore may need these.
  if (count_needed_orphans(state, former.get_id()) > 0) return false;
  const auto is_intact = [&](const Member& member) {
    const StoreEntry& store = state.get_store(member.store_id);
    return context.is_live(member) && store.node_state != NodeState::kRemoved &&
           store.heartbeat_revision > former.record.grant_revision &&
           !api::may_be_corrupt(store.record.heartbeat, member.member_id);
  };
  return absl::c_all_of(former.members, [&](const auto& entry) {
    const MemberEntry& member = entry.second;
    const StripeRecord& stripe = state.find_volume(member.volume_id)->stripes[member.stripe_index];
    return stripe.get_layout().is_majority(stripe.filter_slots(is_intact));
  });
}

// A damaged store may have lost its id, so all former stores of the node must be redundant. If
// there is none, the store may belong to another cluster.
bool may_format_quarantined(const Context& context, const Heartbeat& heartbeat) {
  const ClusterState& state = context.state;
  if (!has_offline_shard(state, heartbeat, OfflineCause::kQuarantined)) return false;
  // After a restore, the quarantined store may hold any member that was not found.
  const StoreEntry* missing = state.find_store(kMissingStoreId);
  if (state.is_restoring() || (missing != nullptr && !is_redundant(context, *missing)))
    return false;
  const auto& former_stores = state.get_node(heartbeat.node_name).record.former_stores;
  return !former_stores.empty() && absl::c_all_of(former_stores, [&](const StoreRecord& record) {
    return is_redundant(context, state.get_store(record.heartbeat.store_id));
  });
}

// `node` is the record with the drain.
void check_drain(const ClusterState& state, const NodeRecord& node) {
  std::set<std::string_view> domains;
  for (const auto& [name, entry] : state.get_nodes()) {
    const NodeRecord& other = name == node.name ? node : entry.record;
    const bool is_drained =
        !other.stores.empty() && std::ranges::all_of(other.stores, &StoreRecord::is_draining);
    if (other.state == NodeState::kActive && !is_drained) domains.insert(other.failure_domain);
  }
  std::uint32_t needed_count = kTwoCopies.get_member_count();
  for (const auto* stores : {&node.stores, &node.former_stores}) {
    for (const StoreRecord& store : *stores) {
      for (const auto& [member_id, member] : state.get_store(store.heartbeat.store_id).members)
        needed_count = std::max(
            needed_count, QuorumLayout{state.find_volume(member.volume_id)->get_target_copy_count()}
                              .get_member_count());
    }
  }
  if (domains.size() < needed_count && state.count_members(node) > 0) {
    refuse_node(node.name,
                fmt::format("cannot be drained: its members need {} failure domains with an active "
                            "shard, and {} would remain; add a node first",
                            needed_count, domains.size()));
  }
}

}  // namespace

Transaction plan_heartbeat(const Context& context, const Heartbeat& heartbeat) {
  const ClusterState& state = context.state;
  validate_heartbeat(heartbeat);
  api::check_release(fmt::format("node \"{}\"", heartbeat.node_name), heartbeat.release.value(),
                     state.get_feature_level());
  check_store_ownership(context, heartbeat);
  if (is_recorded(state, heartbeat)) return plan_repeated_heartbeat(state, heartbeat);
  if (Transaction writes = plan_recorded_generations(context, heartbeat); !writes.empty())
    return writes;
  for (const StoreHeartbeat& store : heartbeat.stores)
    if (is_rolled_back(state, store)) return {};
  if (Transaction writes = plan_inventories(state, heartbeat); !writes.empty()) return writes;

  NodeRecord record{.name = heartbeat.node_name,
                    .failure_domain = get_failure_domain(heartbeat),
                    .instance_id = heartbeat.instance_id,
                    .heartbeat_number = heartbeat.heartbeat_number,
                    .stores = build_store_records(state, heartbeat),
                    .effect_revision = heartbeat.effect_revision,
                    .unreported_stores = list_unreported_stores(context, heartbeat),
                    .release = *heartbeat.release};

  Transaction transaction;
  if (const NodeEntry* node = state.find_node(record.name)) {
    record.state = check_known_node(context, *node, heartbeat);
    record.former_stores = get_former_stores(state, node->record, heartbeat);
    continue_store_drains(node->record, record);
    if (record.instance_id == node->record.instance_id)
      record.start_revision = node->record.start_revision;
    if (record.failure_domain != node->record.failure_domain)
      transaction.push_back(state.make_admission_write());
  } else if (state.get_nodes().size() >= kNodeCountMax) {
    refuse_node(record.name, fmt::format("exceeds the limit of {} nodes", kNodeCountMax));
  }
  record_offline_shards(state, heartbeat, record);
  transaction.push_back(state.make_write(std::move(record)));
  return transaction;
}

api::HeartbeatReply build_heartbeat_reply(const Context& context, const Heartbeat& heartbeat) {
  api::HeartbeatReply reply{
      .may_format_quarantined = may_format_quarantined(context, heartbeat),
      .may_format_blank = has_offline_shard(context.state, heartbeat, OfflineCause::kBlank),
      .recorded_generations = select_recorded_generations(context, heartbeat.node_name)};
  const wire::NodeKey node_key = wire::derive_node_key(context.cluster_secret, heartbeat.node_name);
  for (const StoreHeartbeat& store : heartbeat.stores) {
    reply.stores.push_back(build_directive(context, store, is_recorded(context.state, heartbeat)));
    reply.stores.back().node_key = node_key;
    if (is_latest_recorded(context.state, heartbeat))
      reply.stores.back().inventory_cursor =
          get_next_cursor(context.state, heartbeat, store.store_id);
  }
  return reply;
}

Transaction plan_node_state(const Context& context, const std::string& node_name,
                            NodeState node_state) {
  const ClusterState& state = context.state;
  const NodeEntry& node = state.get_node(node_name);
  if (node.record.state == node_state) return {};
  if (node.record.state == NodeState::kRemoved)
    refuse_node(node_name, "is removed; start it with empty devices to add it again");

  const std::uint64_t member_count = state.count_members(node.record);
  if (member_count > 0 && node_state == NodeState::kRemoved && !context.is_down(node)) {
    refuse_node(node_name, fmt::format("is not down and has {} members; run `keel node drain` and "
                                       "wait until it has none",
                                       member_count));
  }
  const auto has_orphans = [&](const StoreRecord& store) {
    return count_needed_orphans(state, store.heartbeat.store_id) > 0;
  };
  if (node_state == NodeState::kRemoved && !context.is_down(node) &&
      absl::c_any_of(node.record.stores, has_orphans)) {
    refuse_node(node_name,
                "is not down and has orphans; restore a later backup, or run `keel cluster "
                "discard-orphans`");
  }
  if (node_state == NodeState::kMaintenance) check_maintenance(context, node);
  NodeRecord record = node.record;
  if (node_state == NodeState::kMaintenance || record.state == NodeState::kMaintenance)
    for (StoreRecord& store : record.stores) store.grant_revision = kCommitRevision;
  record.state = node_state;
  if (node_state == NodeState::kDraining) check_drain(state, record);
  return {state.make_write(std::move(record)), state.make_admission_write()};
}

Transaction plan_shard_state(const Context& context, const std::string& node_name,
                             std::span<const std::uint32_t> shard_indexes, NodeState shard_state) {
  const bool is_draining = shard_state == NodeState::kDraining;
  if (!is_draining && shard_state != NodeState::kActive)
    throw Error(StatusCode::kInvalidArgument, "shard_indexes applies only to drain and activate");
  NodeRecord record = context.state.get_node(node_name).record;
  bool has_changed = false;
  for (const std::uint32_t index : shard_indexes) {
    const auto store = std::ranges::find(record.stores, index, &StoreRecord::shard_index);
    if (store == record.stores.end())
      refuse_node(node_name, fmt::format("has no online shard {}; see `keel node show`", index));
    has_changed |= std::exchange(store->is_draining, is_draining) != is_draining;
    // A delayed heartbeat can list a replaced store, so the shard's real store may be a former one.
    for (StoreRecord& former : record.former_stores) {
      if (former.heartbeat.endpoint == store->heartbeat.endpoint)
        has_changed |= std::exchange(former.is_draining, is_draining) != is_draining;
    }
  }
  if (!has_changed) return {};
  if (is_draining) check_drain(context.state, record);
  return {context.state.make_write(std::move(record)), context.state.make_admission_write()};
}

}  // namespace keel::controller
