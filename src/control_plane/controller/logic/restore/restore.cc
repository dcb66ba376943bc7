#include "control_plane/controller/logic/restore/restore.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/restore/log_end.h"
#include "control_plane/controller/logic/restore/volume_verification.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using api::NodeState;
using api::RestorePhase;

// A volume with 32 stripes needs 97 writes, and etcd accepts 128.
constexpr std::size_t kWriteCountMax = 100;

// Moves are dropped, because they may have ended. After the restore, readmit_increase plans those
// of a pending increase again, and the rebalancer corrects any other overbooking.
void prepare_volume(VolumeRecord& volume, Revision backup_revision) {
  volume.provenance = Provenance::kBackup;
  for (StripeRecord& stripe : volume.stripes) {
    stripe.candidate.reset();
    stripe.replaced_member.reset();
    stripe.leaving_slots.reset();
    stripe.needs_witness = false;
    for (Member& member : stripe.members) member.destination.reset();
    stripe.grant_revision = backup_revision;
  }
}

void prepare_node(NodeRecord& node) {
  // A maintenance that has ended since would keep a dead node's members from being rebuilt.
  if (node.state == NodeState::kMaintenance) node.state = NodeState::kActive;
  for (auto* stores : {&node.stores, &node.former_stores}) {
    for (StoreRecord& store : *stores) {
      store.is_inventoried = false;
      store.restored_generation.reset();
    }
  }
}

std::vector<std::string> list_unreported_nodes(const ClusterState& state) {
  std::vector<std::string> names;
  for (const auto& [name, node] : state.get_nodes()) {
    if (node.record.state != NodeState::kRemoved &&
        !std::ranges::all_of(node.record.stores, &StoreRecord::is_inventoried))
      names.push_back(name);
  }
  return names;
}

Transaction plan_phase(const ClusterState& state, RestorePhase phase) {
  RestoreRecord restore = state.get_restore();
  restore.phase = phase;
  if (!list_log_problems(state).empty()) restore.complete_revision.reset();
  if (phase == RestorePhase::kFinished) restore.drains.clear();
  return {state.make_write(kRestoreKey, restore)};
}

// Nodes and stores that the backup lacks have registered as active.
Transaction plan_next_drain(const ClusterState& state) {
  for (const DrainEffect& drain : state.get_restore().drains) {
    const NodeEntry* node = state.find_node(drain.node_name);
    if (node == nullptr || node->record.state == NodeState::kRemoved) continue;
    if (NodeRecord record = node->record; apply_drain(drain, record))
      return {state.make_write(std::move(record))};
  }
  return {};
}

// A reader's members share all their blocks with its snapshot, so they are no orphans.
Transaction plan_reader_deletions(const ClusterState& state) {
  Transaction transaction;
  for (const auto& [key, logged] : state.get_logged_volumes()) {
    if (!logged.is_reader) continue;
    for (const OrphanRecord* member : state.get_orphans().list_volume_records(logged.volume_id)) {
      transaction.push_back(
          state.make_write(OrphanTable::get_key(member->entry.record), std::monostate{}));
      if (transaction.size() == kWriteCountMax) return transaction;
    }
  }
  return transaction;
}

Transaction plan_key_deletions(const ClusterState& state, const auto& records_by_key) {
  Transaction transaction;
  for (const auto& [key, record] : records_by_key) {
    transaction.push_back(state.make_write(key, std::monostate{}));
    if (transaction.size() == kWriteCountMax) break;
  }
  return transaction;
}

}  // namespace

Record prepare_restored_record(Record record, Revision backup_revision) {
  if (auto* volume = std::get_if<VolumeRecord>(&record)) {
    if (volume->is_reader) return std::monostate{};  // A reader has no data of its own.
    prepare_volume(*volume, backup_revision);
  }
  // A job may have finished since, and its repetition would overwrite a volume that is in use. Its
  // volumes keep their backup_access unless a log or a claim shows that it has finished. A scan of
  // the bucket completes the catalog.
  if (auto* backup = std::get_if<BackupRecord>(&record)) {
    if (backup->info.state != api::BackupState::kComplete) return std::monostate{};
    *backup = {backup->info, /*is_imported=*/true};
  }
  if (auto* node = std::get_if<NodeRecord>(&record)) prepare_node(*node);
  if (std::holds_alternative<LeaderRecord>(record) ||
      std::holds_alternative<BackupJobRecord>(record) ||
      std::holds_alternative<RestoreRecord>(record) ||
      std::holds_alternative<OrphanRecord>(record)) {
    return std::monostate{};
  }
  return record;
}

bool apply_drain(const DrainEffect& drain, NodeRecord& node) {
  const NodeState node_state = drain.is_draining ? NodeState::kDraining : NodeState::kActive;
  bool has_changed = std::exchange(node.state, node_state) != node_state;
  std::vector<StoreId> store_ids = drain.draining_store_ids;
  for (auto* stores : {&node.stores, &node.former_stores}) {
    for (StoreRecord& store : *stores) {
      const bool is_draining = std::erase(store_ids, store.heartbeat.store_id) > 0;
      has_changed |= std::exchange(store.is_draining, is_draining) != is_draining;
    }
  }
  has_changed |= std::exchange(node.unreported_draining_store_ids, store_ids) != store_ids;
  return has_changed;
}

void continue_store_drains(const NodeRecord& previous, NodeRecord& node) {
  node.unreported_draining_store_ids = previous.unreported_draining_store_ids;
  for (StoreRecord& store : node.stores)
    store.is_draining |=
        std::erase(node.unreported_draining_store_ids, store.heartbeat.store_id) > 0;
}

void check_not_restoring(const ClusterState& state) {
  if (!state.is_restoring()) return;
  throw Error(StatusCode::kUnavailable,
              "the cluster is being restored from a backup; run `keel cluster finish-restore`");
}

void check_volume_history(const ClusterState& state) {
  if (state.has_volume_history()) return;
  throw Error(StatusCode::kUnavailable,
              "the cluster's database has never had a volume; if etcd has lost its data, run `keel "
              "controller restore`");
}

bool needs_inventory(const ClusterState& state, const StoreEntry& store) {
  return state.precedes_restore(store.record.heartbeat.reconciled_revision) &&
         !store.record.is_inventoried;
}

const api::StoreInventory* find_inventory_page(const ClusterState& state,
                                               const api::Heartbeat& heartbeat, StoreId store_id) {
  const auto page =
      std::ranges::find(heartbeat.inventories, store_id, &api::StoreInventory::store_id);
  const bool is_requested = page != heartbeat.inventories.end() &&
                            page->cursor.base_revision == state.get_restore().base_revision;
  return is_requested ? &*page : nullptr;
}

api::InventoryCursor get_next_cursor(const ClusterState& state, const api::Heartbeat& heartbeat,
                                     StoreId store_id) {
  const api::StoreInventory* page = find_inventory_page(state, heartbeat, store_id);
  return {page != nullptr ? page->next_member_id.value_or(MemberId{}) : MemberId{},
          state.get_restore().base_revision};
}

Transaction plan_inventories(const ClusterState& state, const api::Heartbeat& heartbeat) {
  Transaction transaction;
  for (const auto& [store_id, entries, cursor, next_member_id] : heartbeat.inventories) {
    const StoreEntry* store = state.find_store(store_id);
    if (store == nullptr || store->node_name != heartbeat.node_name ||
        !needs_inventory(state, *store) ||
        find_inventory_page(state, heartbeat, store_id) == nullptr)
      continue;
    for (const InventoryEntry& entry : entries) {
      // With its snapshots, an entry may be as large as a volume's record.
      if (transaction.size() == kTransactionVolumeCountMax) break;
      const std::string key = OrphanTable::get_key(entry.record);
      if (state.precedes_restore(entry.record.known_revision) &&
          state.get_key_revision(key) == Revision{})
        transaction.push_back(state.make_write(key, OrphanRecord{store_id, entry}));
    }
  }
  // A delayed transaction must fail once the store is inventoried.
  if (!transaction.empty())
    transaction.push_back(state.make_write(state.get_node(heartbeat.node_name).record));
  return transaction;
}

void check_offline_shards(const ClusterState& state) {
  if (state.get_restore().phase != RestorePhase::kCollecting ||
      !list_unreported_nodes(state).empty())
    return;
  const auto node = std::ranges::find_if(state.get_nodes(), [](const auto& entry) {
    const NodeRecord& record = entry.second.record;
    return record.state != NodeState::kRemoved && !record.offline_shards.empty();
  });
  if (node == state.get_nodes().end()) return;
  for (const VolumeId volume_id : state.get_unverified_volume_ids()) {
    const VolumeRecord& volume = *state.find_volume(volume_id);
    if (has_reported_quorums(state, volume)) continue;
    const api::OfflineShard& shard = node->second.record.offline_shards.front();
    throw Error(StatusCode::kConflict,
                fmt::format("volume {} may need an offline shard, such as shard {} of node \"{}\": "
                            "{}. Bring the shards online or, if their stores will not return, add "
                            "--without-offline-shards",
                            api::format_volume_name(volume.tenant, volume.name), shard.shard_index,
                            node->first, shard.reason));
  }
}

std::optional<Revision> select_effect_revision(const ClusterState& state,
                                               const api::Heartbeat& heartbeat,
                                               Revision confirmed_revision) {
  // A database that may have replaced a lost one must not erase what the node knows of that one.
  if (!state.has_volume_history()) return std::nullopt;
  // A revision that this database has not reached comes from the node's previous cluster.
  const Revision known_revision = heartbeat.effect_revision.value_or(Revision{});
  if (known_revision > state.get_revision()) return confirmed_revision;
  if (confirmed_revision == Revision{}) return std::nullopt;
  return std::max(known_revision, confirmed_revision);
}

void check_replayed_rollbacks(const ClusterState& state) {
  const RestoreRecord& restore = state.get_restore();
  if (restore.phase != RestorePhase::kCollecting || !restore.complete_revision ||
      restore.has_complete_effects() || !list_unreported_nodes(state).empty())
    return;
  for (const VolumeId volume_id : state.get_unverified_volume_ids()) {
    const VolumeRecord& volume = *state.find_volume(volume_id);
    if (!volume.lineage || volume.is_predecessor()) continue;
    for (std::uint32_t index = 0; index < volume.stripes.size(); ++index) {
      if (volume.stripes[index].members[0].store_id != kMissingStoreId ||
          !state.get_orphans().list_stripe_records(volume_id, index).empty())
        continue;
      throw Error(StatusCode::kConflict,
                  fmt::format("the audit logs lack the members of the last rollback of volume {}, "
                              "and no node has those of stripe {}; add --allow-incomplete-logs, "
                              "then repeat that rollback and do not delete the volume",
                              api::format_volume_name(volume.tenant, volume.name), index));
    }
  }
}

Transaction plan_restore_confirmation(const Context& context) {
  if (context.state.get_restore().phase != RestorePhase::kCollecting) return {};
  const std::vector<std::string> names = list_unreported_nodes(context.state);
  if (names.empty()) return plan_phase(context.state, RestorePhase::kVerifying);
  throw Error(
      StatusCode::kConflict,
      fmt::format("{} nodes have not reported their members, such as \"{}\"; start each, or "
                  "run `keel node remove` if it will not return",
                  names.size(), names.front()));
}

Transaction plan_restore_step(const Context& context) {
  const ClusterState& state = context.state;
  if (state.get_restore().phase != RestorePhase::kVerifying) return {};
  Transaction transaction;
  std::size_t volume_count = 0;
  for (const VolumeId volume_id : state.get_unverified_volume_ids()) {
    Transaction writes = plan_verification(context, *state.find_volume(volume_id));
    if (transaction.size() + writes.size() > kWriteCountMax ||
        ++volume_count > kTransactionVolumeCountMax)
      break;
    std::ranges::move(writes, std::back_inserter(transaction));
  }
  if (transaction.empty()) transaction = plan_next_drain(state);
  if (transaction.empty()) transaction = plan_reader_deletions(state);
  if (!transaction.empty()) return transaction;
  // A claim after the deletion of its LoggedVolumeRecord could recover a deleted volume.
  if (RestoreRecord restore = state.get_restore(); !std::exchange(restore.are_claims_closed, true))
    return {state.make_write(kRestoreKey, restore)};
  transaction = plan_key_deletions(state, state.get_logged_volumes());
  return transaction.empty() ? plan_phase(state, RestorePhase::kFinished) : transaction;
}

Transaction plan_orphan_deletion(const Context& context) {
  const ClusterState& state = context.state;
  if (const StoreEntry* missing = state.find_store(kMissingStoreId);
      missing != nullptr && !missing->members.empty()) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("volume \"{}\" lacks a member since the restore, so an orphan may hold its "
                    "data; wait for its rebuild, or delete the volume",
                    state.find_volume(missing->members.begin()->second.volume_id)->name));
  }
  return state.add_releases(plan_key_deletions(state, state.get_orphans().get_records()));
}

api::RestoreStatus describe_restore(const ClusterState& state) {
  api::RestoreStatus status{.phase = state.get_restore().phase};
  if (state.is_restoring()) {
    status.unreported_node_count = list_unreported_nodes(state).size();
    status.unverified_volume_count = state.get_unverified_volume_ids().size();
    for (const VolumeId volume_id : state.get_unverified_volume_ids())
      status.claimed_volume_count += state.find_volume(volume_id)->provenance == Provenance::kClaim;
    return status;
  }
  status.orphan_member_count = state.get_orphans().get_records().size();
  for (const auto& [key, record] : state.get_orphans().get_records())
    status.orphan_bytes += record.entry.allocated_bytes;
  return status;
}

}  // namespace keel::controller
