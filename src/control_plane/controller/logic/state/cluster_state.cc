#include "control_plane/controller/logic/state/cluster_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include <numeric>
#include "common/base/assert.h"
#include "common/base/checksum.h"
#include "control_plane/api/snapshot.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// A store that reports after a longer silence counts as having returned.
constexpr Duration kAbsenceMin = 5s;

// Several keys keep concurrent deletions from conflicting. Each remembers the latest few.
std::string get_deletions_key(DeletionKind kind, const std::string& request_id) {
  constexpr std::uint32_t kKeyCount = 512;
  return fmt::format("{}{}", kDeletionsKeyPrefix,
                     to_integer(kind) * kKeyCount +
                         compute_checksum(std::as_bytes(std::span{request_id})) % kKeyCount);
}

std::string get_deleted_io_prefix(std::string_view tenant) {
  return std::string{kDeletedIoKeyPrefix} + qualify_name(tenant, "");
}

void resolve_revision(Revision& field, Revision commit_revision) {
  if (field == kCommitRevision) field = commit_revision;
}

std::shared_ptr<const VolumeRecord> resolve_revisions(VolumeRecord volume, Revision revision) {
  resolve_revision(volume.lease.confirmed_revision, revision);
  if (auto& update_revision = volume.lease.unconfirmed_update_revision)
    resolve_revision(*update_revision, revision);
  for (StripeRecord& stripe : volume.stripes) resolve_revision(stripe.grant_revision, revision);
  return std::make_shared<const VolumeRecord>(std::move(volume));
}

bool is_unsettled(const VolumeRecord& volume) {
  return volume.lease.holder_kind == HolderKind::kRepair || volume.is_reader ||
         volume.is_snapshot_pending || volume.lease.needs_fencing() || volume.interim_allocation ||
         volume.pending_copy_count ||
         std::any_of(volume.stripes.begin(), volume.stripes.end(), [](const StripeRecord& stripe) {
           return !stripe.is_clean || stripe.candidate || stripe.has_destination() ||
                  std::ranges::any_of(stripe.members, &Member::is_given_up);
         });
}

bool starts_repair(const VolumeRecord* previous, const VolumeRecord& next) {
  const auto needs_copy = [](const StripeRecord& stripe) {
    return !stripe.is_clean || stripe.candidate;
  };
  const bool is_new = previous == nullptr || previous->volume_id != next.volume_id;
  for (std::size_t index = 0; index < next.stripes.size(); ++index) {
    if (needs_copy(next.stripes[index]) && (is_new || !needs_copy(previous->stripes[index])))
      return true;
  }
  return false;
}

// Returns whether the stripe makes the same entries in the stores' indexes in both records.
bool has_same_membership(const VolumeRecord* first, const VolumeRecord* second,
                         std::uint32_t stripe_index) {
  if (first == nullptr || second == nullptr || first->volume_id != second->volume_id) return false;
  return first->get_booked_allocation() == second->get_booked_allocation() &&
         first->interim_allocation == second->interim_allocation &&
         first->get_placement_host() == second->get_placement_host() &&
         first->snapshot_ids == second->snapshot_ids &&
         first->is_snapshot_pending == second->is_snapshot_pending &&
         first->stripes[stripe_index].snapshot_block_count ==
             second->stripes[stripe_index].snapshot_block_count &&
         first->stripes[stripe_index].members == second->stripes[stripe_index].members &&
         first->stripes[stripe_index].replaced_member ==
             second->stripes[stripe_index].replaced_member &&
         first->stripes[stripe_index].candidate == second->stripes[stripe_index].candidate;
}

// Calls visitor(store_id, bytes) for the members with `role`, with a replica's space that a
// deletion unbooks. `next` is the same volume afterwards, or null.
void visit_releases(const VolumeRecord& previous, const VolumeRecord* next, auto&& visitor,
                    MemberRole role = MemberRole::kReplica) {
  if (next != nullptr && next->snapshot_ids.size() >= previous.snapshot_ids.size()) return;
  for (std::size_t index = 0; index < previous.stripes.size(); ++index) {
    const StripeRecord& stripe = previous.stripes[index];
    const std::uint64_t bytes = get_demand(previous, stripe, 0).bytes;
    const std::uint64_t kept_bytes =
        next == nullptr ? 0 : get_demand(*next, next->stripes[index], 0).bytes;
    if (bytes <= kept_bytes) continue;
    const QuorumLayout layout = stripe.get_layout();
    for (const std::uint32_t slot :
         role == MemberRole::kWitness ? layout.get_witnesses() : layout.get_replicas())
      visitor(stripe.members[slot].store_id, bytes - kept_bytes);
  }
}

void update_copy_times(StoreEntry& store, const ShardStatistics& next, TimePoint now) {
  const auto count_pulled = [](const ShardStatistics& totals) {
    return totals.synced_bytes + totals.sync_listing_count + totals.repaired_block_count;
  };
  const auto count_sent = [](const ShardStatistics& totals) {
    return totals.sync_sent_bytes + totals.sync_sent_listing_count;
  };
  const ShardStatistics& previous = store.record.heartbeat.statistics;
  if (count_pulled(next) != count_pulled(previous)) store.pull_time = now;
  if (count_sent(next) != count_sent(previous)) store.send_time = now;
}

void update_sync_rate(StoreEntry& store, const ShardStatistics& next) {
  const ShardStatistics& previous = store.record.heartbeat.statistics;
  if (next.time_us <= previous.time_us || next.synced_bytes < previous.synced_bytes) return;
  const std::uint64_t rate =
      1e6 * (next.synced_bytes - previous.synced_bytes) / (next.time_us - previous.time_us);
  std::uint64_t& average = store.sync_bytes_per_second;
  average = average == 0 || rate == 0 ? rate : std::midpoint(average, rate);
}

template <typename Counter>
void adjust_counter(Counter& counter, std::uint64_t amount, bool is_added) {
  counter = is_added ? counter + amount : counter - amount;
}

template <typename Map>
void adjust_count(Map& counts, const typename Map::key_type& key, std::uint64_t amount,
                  bool is_added) {
  std::uint64_t& count = counts[key];
  adjust_counter(count, amount, is_added);
  if (count == 0) counts.erase(key);
}

template <typename Map>
void adjust_index(Map& index, const typename Map::key_type& key, VolumeId volume_id,
                  bool is_added) {
  std::set<VolumeId>& volume_ids = index[key];
  if (is_added) {
    volume_ids.insert(volume_id);
  } else if (volume_ids.erase(volume_id); volume_ids.empty()) {
    index.erase(key);
  }
}

template <typename Map>
const typename Map::mapped_type& get_or_empty(const Map& map, const typename Map::key_type& key) {
  static const typename Map::mapped_type kEmpty{};
  const auto entry = map.find(key);
  return entry == map.end() ? kEmpty : entry->second;
}

}  // namespace

void ClusterState::apply_writes(Revision revision, const Transaction& writes, TimePoint now) {
  KEEL_ASSERT(revision > revision_);
  revision_ = revision;
  for (const Write& write : writes)
    if (!write.is_condition) apply_record(write.key, revision, write.record, now);
}

void ClusterState::load_record(const std::string& key, Revision key_revision,
                               const Record& record) {
  apply_record(key, key_revision, record, std::nullopt);
}

void ClusterState::finish_snapshot(Revision revision, TimePoint now) {
  revision_ = revision;
  restart_observation(now);
  // A snapshot does not tell when a member was last deleted.
  for (auto& [store_id, store] : stores_) store.member_log.start_at(revision);
  for (const auto& [key, deletions] : deletions_) {
    for (const SpaceRelease& release : deletions.releases) {
      if (is_pending(release))
        stores_[release.store_id].released_space.record_release(release.bytes, release.revision);
    }
  }
}

Revision ClusterState::get_key_revision(std::string_view key) const {
  const auto entry = key_revisions_.find(absl::string_view{key.data(), key.size()});
  return entry == key_revisions_.end() ? Revision{} : entry->second;
}

const TombstoneRecord* ClusterState::find_tombstone(const std::string& key) const {
  const auto entry = tombstones_.find(key);
  return entry == tombstones_.end() ? nullptr : &entry->second;
}

bool ClusterState::can_commit(const Transaction& transaction) const {
  return std::all_of(transaction.begin(), transaction.end(), [&](const Write& write) {
    return get_key_revision(write.key) == write.expected_revision;
  });
}

Write ClusterState::make_write(std::string_view key, Record record) const {
  return {std::string{key}, get_key_revision(key), std::move(record)};
}

Write ClusterState::make_write(VolumeRecord volume) const {
  const std::string key = get_record_key(volume);
  return make_write(key, std::move(volume));
}

Write ClusterState::make_write(SnapshotRecord snapshot) const {
  const std::string key = get_record_key(snapshot);
  return make_write(key, std::move(snapshot));
}

Write ClusterState::make_write(NodeRecord node) const {
  const std::string key = std::string{kNodeKeyPrefix} + node.name;
  return make_write(key, std::move(node));
}

Transaction ClusterState::make_deletion(const VolumeRecord& volume) const {
  // A predecessor's create_request_id stays in use by its successor.
  Transaction transaction =
      volume.is_predecessor()
          ? Transaction{make_write(get_record_key(volume), std::monostate{})}
          : make_deletion(volume.is_reader ? DeletionKind::kSnapshot : DeletionKind::kVolume,
                          get_record_key(volume), volume.tenant, volume.create_request_id);
  add_deleted_io(volume, transaction);
  return transaction;
}

void ClusterState::add_deleted_io(const VolumeRecord& volume, Transaction& transaction) const {
  if (volume.io.totals == IoTotals{} && volume.lease.attach_epoch == LeaseEpoch{}) return;
  constexpr std::uint64_t kKeyCount = 32;
  constexpr std::size_t kAccountCountMax = 16;
  const std::string key = get_deleted_io_prefix(volume.tenant) +
                          std::to_string(to_integer(volume.volume_id) % kKeyCount);
  auto write = std::ranges::find(transaction, key, &Write::key);
  if (write == transaction.end())
    write = transaction.insert(write, make_write(key, get_or_empty(deleted_io_, key)));
  auto& record = std::get<DeletedIoRecord>(write->record);
  record.totals += volume.io.totals;
  if (record.accounts.size() >= kAccountCountMax) record.accounts.erase(record.accounts.begin());
  record.accounts.push_back({volume.volume_id, volume.io.attachments, volume.io.dropped_epoch});
}

std::map<std::string, DeletedIoRecord> ClusterState::list_deleted_io(
    std::string_view tenant) const {
  const std::string prefix = get_deleted_io_prefix(tenant);
  return {deleted_io_.lower_bound(prefix), deleted_io_.lower_bound(prefix + '\x7f')};
}

Transaction ClusterState::make_deletion(DeletionKind kind, std::string_view record_key,
                                        std::string_view tenant,
                                        std::string_view create_request_id) const {
  const std::string qualified_id = qualify_name(tenant, create_request_id);
  const std::string key = get_deletions_key(kind, qualified_id);
  DeletionsRecord deletions = deletions_.contains(key) ? deletions_.at(key) : DeletionsRecord{};
  std::erase(deletions.create_request_ids, qualified_id);
  append_request_id(deletions.create_request_ids, qualified_id);
  return {make_write(record_key, std::monostate{}), make_write(key, std::move(deletions))};
}

bool ClusterState::is_deleted_creation(std::string_view tenant, std::string_view request_id) const {
  const std::string qualified_id = qualify_name(tenant, request_id);
  using enum DeletionKind;
  return std::ranges::any_of(std::array{kVolume, kRename, kSnapshot}, [&](DeletionKind kind) {
    const DeletionsRecord& deletions =
        get_or_empty(deletions_, get_deletions_key(kind, qualified_id));
    return std::ranges::count(deletions.create_request_ids, qualified_id) > 0;
  });
}

const VolumeRecord* ClusterState::find_volume(std::string_view name,
                                              std::string_view tenant) const {
  const auto entry = volumes_.find(qualify_name(tenant, name));
  return entry == volumes_.end() ? nullptr : entry->second.get();
}

const VolumeRecord* ClusterState::find_volume(VolumeId volume_id) const {
  const auto entry = volumes_by_id_.find(volume_id);
  return entry == volumes_by_id_.end() ? nullptr : entry->second.get();
}

const VolumeRecord& ClusterState::get_volume(std::string_view name, std::string_view tenant) const {
  api::validate_attachment_name(name);
  if (const VolumeRecord* volume = find_volume(name, tenant)) return *volume;
  throw Error(StatusCode::kNotFound,
              fmt::format("volume \"{}\" does not exist; see `keel volume list`", name));
}

const TenantRecord& ClusterState::get_tenant(const std::string& name) const {
  if (const auto entry = tenants_.find(name); entry != tenants_.end()) return entry->second;
  api::validate_name("tenant name", name);
  throw Error(StatusCode::kNotFound,
              fmt::format("tenant \"{}\" does not exist; see `keel tenant list`", name));
}

api::TenantUsage ClusterState::get_tenant_usage(const std::string& name) const {
  const auto entry = tenant_usages_.find(name);
  return entry == tenant_usages_.end() ? api::TenantUsage{} : entry->second;
}

const NodeEntry* ClusterState::find_node(std::string_view name) const {
  const auto entry = nodes_.find(name);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

const NodeEntry& ClusterState::get_node(std::string_view name) const {
  api::validate_name("node name", name);
  if (const NodeEntry* node = find_node(name)) return *node;
  throw Error(StatusCode::kNotFound,
              fmt::format("node \"{}\" does not exist; see `keel node list`", name));
}

std::uint64_t ClusterState::count_members(const NodeRecord& node) const {
  std::uint64_t member_count = 0;
  for (const auto* stores : {&node.stores, &node.former_stores}) {
    for (const StoreRecord& record : *stores)
      member_count += get_store(record.heartbeat.store_id).count_members();
  }
  return member_count;
}

const StoreEntry* ClusterState::find_store(StoreId store_id) const {
  const auto entry = stores_.find(store_id);
  return entry == stores_.end() ? nullptr : &entry->second;
}

MemberRecord ClusterState::build_member_record(MemberId member_id, const MemberEntry& entry) const {
  const VolumeRecord& volume = *find_volume(entry.volume_id);
  return {.member_id = member_id,
          .volume_id = entry.volume_id,
          .stripe_index = entry.stripe_index,
          .role = entry.role,
          .origin = volume.get_origin(volume.stripes[entry.stripe_index])};
}

Demand ClusterState::get_member_demand(const VolumeRecord& volume, const StripeRecord& stripe,
                                       std::uint32_t slot) const {
  Demand demand = get_demand(volume, stripe, slot);
  for (const std::uint32_t replica_slot : stripe.get_layout().get_replicas()) {
    const StoreEntry* replica = find_store(stripe.members[replica_slot].get_final_store_id());
    if (replica != nullptr && replica_slot != slot)
      demand.replica_domains.push_back(replica->domain_id);
    if (replica_slot == slot || !stripe.is_replacing(replica_slot)) continue;
    const StoreEntry* candidate = find_store(stripe.candidate->member.store_id);
    if (candidate != nullptr && (replica == nullptr || candidate->domain_id != replica->domain_id))
      demand.replica_domains.push_back(candidate->domain_id);
  }
  if (stripe.is_adding_copy() && slot != kCandidateSlot) {
    if (const StoreEntry* candidate = find_store(stripe.candidate->member.store_id))
      demand.replica_domains.push_back(candidate->domain_id);
  }
  return demand;
}

void ClusterState::apply_record(const std::string& key, Revision revision, const Record& record,
                                std::optional<TimePoint> now) {
  if (std::holds_alternative<std::monostate>(record)) {
    key_revisions_.erase(key);
  } else {
    key_revisions_[key] = revision;
  }
  if (key.starts_with(kVolumeKeyPrefix)) {
    apply_volume(std::string_view{key}.substr(kVolumeKeyPrefix.size()),
                 std::get_if<VolumeRecord>(&record), revision, now);
  } else if (const auto* snapshot = std::get_if<SnapshotRecord>(&record)) {
    snapshots_[snapshot->volume_id][snapshot->snapshot_id] = *snapshot;
    if (const std::optional<GroupMembership>& group = snapshot->group)
      group_members_[{group->group_id, group->member_index}] = {snapshot->volume_id,
                                                                snapshot->snapshot_id};
  } else if (const auto* node = std::get_if<NodeRecord>(&record)) {
    apply_node(*node, revision, now);
  } else if (const auto* deletions = std::get_if<DeletionsRecord>(&record)) {
    for (SpaceRelease& release : (deletions_[key] = *deletions).releases)
      resolve_revision(release.revision, revision);
  } else if (const auto* deleted_io = std::get_if<DeletedIoRecord>(&record)) {
    deleted_io_[key] = *deleted_io;
  } else if (key.starts_with(kDeletedIoKeyPrefix)) {
    deleted_io_.erase(key);
  } else if (const auto* tenant = std::get_if<TenantRecord>(&record)) {
    tenants_[key.substr(kTenantKeyPrefix.size())] = *tenant;
  } else if (key.starts_with(kTenantKeyPrefix)) {
    tenants_.erase(key.substr(kTenantKeyPrefix.size()));
    tenant_usages_.erase(key.substr(kTenantKeyPrefix.size()));
  } else if (const auto* token = std::get_if<TokenRecord>(&record)) {
    tokens_[token->info.sha256] = *token;
  } else if (const auto* tombstone = std::get_if<TombstoneRecord>(&record)) {
    tombstones_[key] = *tombstone;
  } else if (const auto* cluster_key = std::get_if<ClusterKeyRecord>(&record)) {
    cluster_key_ = *cluster_key;
  } else if (const auto* restore = std::get_if<RestoreRecord>(&record)) {
    restore_ = *restore;
  } else if (const auto* logged = std::get_if<LoggedVolumeRecord>(&record)) {
    logged_volumes_[key] = *logged;
  } else if (key.starts_with(kLoggedVolumeKeyPrefix)) {
    logged_volumes_.erase(key);
  } else if (const auto* orphan = std::get_if<OrphanRecord>(&record)) {
    orphans_.insert_record(key, *orphan);
    get_or_create_store(orphan->store_id).orphan_bytes += orphan->entry.allocated_bytes;
  } else if (key.starts_with(kOrphanKeyPrefix)) {
    const OrphanRecord erased = orphans_.erase_record(key);
    StoreEntry& store = get_or_create_store(erased.store_id);
    store.member_log.record_change(revision, erased.entry.record.member_id);
    store.orphan_bytes -= erased.entry.allocated_bytes;
    // During a restore, the member has been adopted instead.
    if (!is_restoring())
      store.released_space.record_release(erased.entry.allocated_bytes, revision);
  } else if (key.starts_with(kVolumeBackupKeyPrefix)) {
    backup_table_.apply_record(key, record, now);
  } else if (const auto* feature_level = std::get_if<FeatureLevelRecord>(&record)) {
    feature_level_ = feature_level->level;
  } else if (const auto* leader = std::get_if<LeaderRecord>(&record)) {
    leader_ = *leader;
  } else if (const auto* admission = std::get_if<AdmissionRecord>(&record)) {
    admission_ = *admission;
  }
}

void ClusterState::apply_node(NodeRecord record, Revision revision, std::optional<TimePoint> now) {
  NodeEntry& node = nodes_[record.name];
  resolve_revision(record.start_revision, revision);
  const bool is_restarted = record.instance_id != node.record.instance_id;

  if (record.state != node.record.state) node.state_time = now;
  const bool is_heartbeat = is_restarted || record.heartbeat_number != node.record.heartbeat_number;
  if (is_heartbeat) node.heartbeat_time = now;
  const DomainId domain_id{std::hash<std::string>{}(record.failure_domain)};
  const auto node_hash = static_cast<NodeHash>(std::hash<std::string>{}(record.name));
  for (auto* stores : {&record.stores, &record.former_stores}) {
    for (StoreRecord& store_record : *stores) {
      resolve_revision(store_record.grant_revision, revision);
      StoreEntry& store = get_or_create_store(store_record.heartbeat.store_id);
      update_sync_rate(store, store_record.heartbeat.statistics);
      // The store or its process is new, or it has made the generation of the last reply durable.
      // That a shard has opened its store again shows nothing, because opening needs no write.
      const bool is_working = is_restarted || store.node_name.empty() ||
                              (store.is_current && store_record.heartbeat.generation >
                                                       store.record.heartbeat.generation);
      if (now) update_copy_times(store, store_record.heartbeat.statistics, *now);
      if (now && stores == &record.stores && is_working) {
        if (is_restarted || !store.heartbeat_time || *now - *store.heartbeat_time > kAbsenceMin)
          store.return_time = *now;
        store.heartbeat_revision = revision;
        store.heartbeat_time = now;
        store.repeated_report_count = 0;
        for (ReleasedSpace* space : {&store.released_space, &store.released_witness_space})
          space->record_heartbeat(store_record.heartbeat.reconciled_revision, *now);
      } else if (now && is_heartbeat) {
        ++store.repeated_report_count;
        store.repeated_report_time = *now;
      }
      const bool is_reopened = store.record.first_generation != store_record.first_generation;
      store.record = store_record;
      store.booking.set_replica_cost_percent(store_record.heartbeat.replica_cost_percent);
      store.node_name = record.name;
      store.failure_domain = record.failure_domain;
      set_location(store, domain_id, node_hash);
      store.node_state = store_record.is_draining && record.state == api::NodeState::kActive
                             ? api::NodeState::kDraining
                             : record.state;
      const bool has_failed = store.is_current && stores != &record.stores;
      store.failure_count = is_restarted ? 0 : store.failure_count + has_failed;
      store.is_current = stores == &record.stores;
      store.shard_index = store_record.shard_index;
      store.start_revision = record.start_revision;
      if (is_reopened) index_store_opening(store);
    }
  }
  node.record = std::move(record);
}

void ClusterState::apply_volume(std::string_view name, const VolumeRecord* record,
                                Revision revision, std::optional<TimePoint> now) {
  // A rename writes the new key first, so the deletion of the previous key finds no volume.
  const VolumeRecord* current = record == nullptr ? nullptr : find_volume(record->volume_id);
  const auto entry = current == nullptr
                         ? volumes_.find(name)
                         : volumes_.find(qualify_name(current->tenant, current->name));
  const auto previous = entry == volumes_.end() ? nullptr : entry->second;
  const auto next = record == nullptr ? nullptr : resolve_revisions(*record, revision);
  if (previous) {
    index_volume(*previous, false);
    for (std::uint32_t index = 0; index < previous->stripes.size(); ++index)
      if (!has_same_membership(previous.get(), next.get(), index))
        index_stripe(*previous, index, false);
    // A rollback may give the key to another volume.
    const VolumeRecord* kept =
        next && next->volume_id == previous->volume_id ? next.get() : nullptr;
    drop_deleted_snapshots(*previous, kept);
    if (now) {
      visit_releases(*previous, kept, [&](StoreId store_id, std::uint64_t bytes) {
        stores_[store_id].released_space.record_release(bytes, revision_);
      });
      visit_releases(
          *previous, kept,
          [&](StoreId store_id, std::uint64_t bytes) {
            stores_[store_id].released_witness_space.record_release(bytes, revision_);
          },
          MemberRole::kWitness);
    }
    volumes_by_id_.erase(previous->volume_id);
    volumes_.erase(entry);
  }
  if (next) {
    index_volume(*next, true);
    for (std::uint32_t index = 0; index < next->stripes.size(); ++index)
      if (!has_same_membership(previous.get(), next.get(), index)) index_stripe(*next, index, true);
    volumes_by_id_.emplace(next->volume_id, next);
    volumes_.emplace(name, next);
    if (now && starts_repair(previous.get(), *next)) repair_start_times_[next->volume_id] = *now;
  }
  if (previous && !unsettled_volume_ids_.contains(previous->volume_id))
    repair_start_times_.erase(previous->volume_id);
}

Transaction ClusterState::add_releases(Transaction transaction) const {
  std::map<StoreId, std::uint64_t> released_bytes;
  const auto add_release = [&](StoreId store_id, std::uint64_t bytes) {
    released_bytes[store_id] += bytes;
  };
  const auto find_written_volume = [&](VolumeId volume_id) -> const VolumeRecord* {
    for (const Write& write : transaction) {
      const auto* volume = std::get_if<VolumeRecord>(&write.record);
      if (volume != nullptr && volume->volume_id == volume_id) return volume;
    }
    return nullptr;
  };
  for (const Write& write : transaction) {
    if (write.key.starts_with(kVolumeKeyPrefix)) {
      const auto entry = volumes_.find(std::string_view{write.key}.substr(kVolumeKeyPrefix.size()));
      if (entry == volumes_.end()) continue;
      visit_releases(*entry->second, find_written_volume(entry->second->volume_id), add_release);
    } else if (write.key.starts_with(kOrphanKeyPrefix)) {
      const OrphanRecord& orphan = orphans_.get_records().at(write.key);
      add_release(orphan.store_id, orphan.entry.allocated_bytes);
    }
  }
  if (released_bytes.empty()) return transaction;

  auto write = std::ranges::find_if(
      transaction, [](const Write& other) { return other.key.starts_with(kDeletionsKeyPrefix); });
  if (write == transaction.end()) {
    const std::string key = get_deletions_key(DeletionKind::kSnapshot, transaction.front().key);
    write = transaction.insert(write, make_write(key, get_or_empty(deletions_, key)));
  }
  // One entry for each store bounds the record's size.
  std::vector<SpaceRelease>& releases = std::get<DeletionsRecord>(write->record).releases;
  std::erase_if(releases, [&](const SpaceRelease& release) {
    if (!is_pending(release)) return true;
    if (!released_bytes.contains(release.store_id)) return false;
    add_release(release.store_id, release.bytes);
    return true;
  });
  for (const auto& [store_id, bytes] : released_bytes) releases.push_back({store_id, bytes});
  return transaction;
}

bool ClusterState::is_pending(const SpaceRelease& release) const {
  const StoreEntry* store = find_store(release.store_id);
  return store != nullptr && store->is_current &&
         store->record.heartbeat.reconciled_revision < release.revision;
}

void ClusterState::drop_deleted_snapshots(const VolumeRecord& previous, const VolumeRecord* next) {
  if (previous.snapshot_ids.empty() ||
      (next != nullptr && next->snapshot_ids == previous.snapshot_ids))
    return;
  SnapshotMap& snapshots = snapshots_[previous.volume_id];
  std::erase_if(snapshots, [&](const auto& entry) {
    if (next != nullptr && std::ranges::binary_search(next->snapshot_ids, entry.first))
      return false;
    if (const std::optional<GroupMembership>& group = entry.second.group)
      group_members_.erase({group->group_id, group->member_index});
    return true;
  });
  if (snapshots.empty()) snapshots_.erase(previous.volume_id);
}

std::vector<const SnapshotRecord*> ClusterState::list_group_members(
    SnapshotGroupId group_id) const {
  std::vector<const SnapshotRecord*> members;
  for (auto entry = group_members_.lower_bound({group_id, 0});
       entry != group_members_.end() && entry->first.first == group_id; ++entry)
    members.push_back(&snapshots_.at(entry->second.first).at(entry->second.second));
  return members;
}

const std::set<VolumeId>& ClusterState::get_held_volume_ids(const std::string& holder) const {
  return get_or_empty(held_volume_ids_, holder);
}

const ClusterState::SnapshotMap& ClusterState::get_snapshots(VolumeId volume_id) const {
  return get_or_empty(snapshots_, volume_id);
}

const std::set<VolumeId>& ClusterState::get_clone_ids(VolumeId volume_id) const {
  return get_or_empty(clone_ids_, volume_id);
}

const VolumeRecord& ClusterState::get_current_volume(const VolumeRecord& volume) const {
  const VolumeRecord& owner =
      volume.is_reader ? *volumes_by_id_.at(volume.origin->volume_id) : volume;
  if (!owner.is_predecessor()) return owner;
  const VolumeRecord* successor = find_volume(get_or_empty(successor_ids_, owner.get_lineage_id()));
  return successor != nullptr ? *successor : owner;
}

std::vector<const VolumeRecord*> ClusterState::list_lineage(const VolumeRecord& volume) const {
  std::vector<const VolumeRecord*> lineage;
  if (volume.lineage && !volume.is_predecessor()) {
    for (const VolumeId volume_id : get_or_empty(predecessor_ids_, volume.get_lineage_id()))
      lineage.push_back(find_volume(volume_id));
  }
  // Each record continues the snapshot_id of the previous one.
  std::ranges::sort(lineage, {}, &VolumeRecord::snapshot_ids);
  lineage.push_back(&volume);
  return lineage;
}

std::vector<const VolumeRecord*> ClusterState::list_host_volumes(std::string_view name) const {
  std::vector<const VolumeRecord*> volumes;
  for (const VolumeId volume_id : host_index_.list_volume_ids(name))
    volumes.push_back(find_volume(volume_id));
  std::ranges::sort(volumes, {}, [](const VolumeRecord* volume) {
    return std::tie(volume->tenant, volume->name);
  });
  return volumes;
}

std::uint64_t ClusterState::get_family_size(VolumeId family_id) const {
  return get_or_empty(family_sizes_, family_id);
}

void ClusterState::index_usage(const VolumeRecord& volume, bool is_added) {
  api::TenantUsage& usage = tenant_usages_[volume.tenant];
  adjust_count(family_sizes_, volume.get_family_id(), 1 + volume.snapshot_ids.size(), is_added);
  if (volume.image) return adjust_counter(usage.volume_count, 1, is_added);
  adjust_counter(volume_totals_.snapshot_count, volume.snapshot_ids.size(), is_added);
  adjust_counter(usage.snapshot_count, volume.snapshot_ids.size(), is_added);
  if (volume.is_predecessor()) return;

  adjust_counter(volume_totals_.volume_count, 1, is_added);
  adjust_counter(volume_totals_.attached_count, !volume.lease.get_attachment_holder().empty(),
                 is_added);
  adjust_counter(volume_totals_.reserved_iops, volume.qos.reservation_iops, is_added);
  const api::Allocation allocation = volume.get_quota_allocation();
  adjust_counter(usage.volume_count, 1, is_added);
  adjust_counter(usage.size_bytes, allocation.size_bytes, is_added);
  adjust_counter(usage.reservation_iops, allocation.reservation_iops, is_added);
}

void ClusterState::index_lineage(const VolumeRecord& volume, bool is_added) {
  if (volume.is_predecessor()) {
    adjust_index(predecessor_ids_, volume.get_lineage_id(), volume.volume_id, is_added);
  } else if (is_added) {
    successor_ids_[volume.get_lineage_id()] = volume.volume_id;
  } else {
    successor_ids_.erase(volume.get_lineage_id());
  }
}

void ClusterState::index_volume(const VolumeRecord& volume, bool is_added) {
  if (!volume.is_reader) index_usage(volume, is_added);
  if (volume.lineage) index_lineage(volume, is_added);
  host_index_.index_volume(volume, is_added);
  adjust_count(wrapped_key_counts_, volume.volume_key.cluster_key_id, 1, is_added);
  adjust_counter(volume_totals_.stripe_count, volume.stripes.size(), is_added);
  if (volume.origin) adjust_index(clone_ids_, volume.origin->volume_id, volume.volume_id, is_added);
  if (volume.lease.holder_kind != HolderKind::kNone)
    adjust_index(held_volume_ids_, volume.lease.holder, volume.volume_id, is_added);
  for (const HolderRelease& release : volume.lease.list_holder_releases())
    adjust_count(holder_releases_, release, 1, is_added);
  if (volume.lease.is_report_requested) index_queried_volume(volume, is_added);
  if (!is_added) {
    snapshotting_volume_ids_.erase(volume.volume_id);
    standby_volume_ids_.erase(volume.volume_id);
    unsettled_volume_ids_.erase(volume.volume_id);
    repair_volume_ids_.erase(volume.volume_id);
    unconfirmed_volume_ids_.erase(volume.volume_id);
    unverified_volume_ids_.erase(volume.volume_id);
    return;
  }
  if (volume.is_snapshot_pending) snapshotting_volume_ids_.insert(volume.volume_id);
  if (volume.lease.standby) standby_volume_ids_.insert(volume.volume_id);
  if (volume.lease.holder_kind == HolderKind::kRepair) repair_volume_ids_.insert(volume.volume_id);
  if (volume.provenance != Provenance::kVerified) unverified_volume_ids_.insert(volume.volume_id);
  if (is_unsettled(volume)) unsettled_volume_ids_.insert(volume.volume_id);
  for (const StripeRecord& stripe : volume.stripes)
    if (!list_unconfirmed_slots(volume, stripe).empty())
      unconfirmed_volume_ids_.insert(volume.volume_id);
}

void ClusterState::index_queried_volume(const VolumeRecord& volume, bool is_added) {
  for (const StripeRecord& stripe : volume.stripes) {
    for (const Member& member : stripe.members) {
      std::set<VolumeId>& volume_ids = get_or_create_store(member.store_id).queried_volume_ids;
      if (is_added) {
        volume_ids.insert(volume.volume_id);
      } else {
        volume_ids.erase(volume.volume_id);
      }
    }
  }
}

// After a holder's final report, the next one can check each member against it.
SlotSet ClusterState::list_unconfirmed_slots(const VolumeRecord& volume,
                                             const StripeRecord& stripe) const {
  if (volume.is_reader ||
      stripe.has_final_progress.value_or(volume.lease.holder_kind == HolderKind::kNone))
    return {};
  return stripe.get_layout().get_members().filter([&](std::uint32_t slot) {
    const StoreEntry* const store = find_store(stripe.members[slot].store_id);
    return store != nullptr && stripe.confirmed_generations[slot] < store->record.first_generation;
  });
}

void ClusterState::index_store_opening(const StoreEntry& store) {
  for (const auto& [member_id, record] : store.members) {
    const VolumeRecord& volume = *find_volume(record.volume_id);
    if (!list_unconfirmed_slots(volume, volume.stripes[record.stripe_index]).empty())
      unconfirmed_volume_ids_.insert(record.volume_id);
  }
}

void ClusterState::index_stripe(const VolumeRecord& volume, std::uint32_t stripe_index,
                                bool is_added) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  const auto index_member = [&](const Member& member, std::uint32_t slot) {
    StoreEntry& store = get_or_create_store(member.store_id);
    // finish_snapshot clears the log.
    if (revision_ != Revision{}) store.member_log.record_change(revision_, member.member_id);
    adjust_counter(store.reader_member_count, volume.is_reader, is_added);
    if (is_added) {
      const auto role =
          stripe.get_layout().is_witness(slot) ? MemberRole::kWitness : MemberRole::kReplica;
      store.members[member.member_id] = {volume.volume_id, stripe_index, role};
    } else {
      store.members.erase(member.member_id);
    }
    if (member.destination && !stripe.is_replacing(slot))
      adjust_counter(get_or_create_store(*member.destination).arriving_member_count, 1, is_added);
  };
  visit_members(stripe, index_member);
  if (const auto& replaced = stripe.replaced_member)
    index_member(replaced->member, replaced->replaced_slot);
  book_stripe(volume, stripe_index, is_added);
  family_index_.index_stripe(volume, stripe_index, is_added);
  host_index_.index_stripe(volume, stripe_index, is_added);
  if (stripe.candidate && !stripe.get_layout().is_witness(stripe.candidate->replaced_slot)) {
    const Member& source = stripe.members[stripe.get_source_slot(stripe.candidate->replaced_slot)];
    adjust_counter(stores_[source.store_id].outgoing_rebuild_count, 1, is_added);
    adjust_counter(stores_[stripe.candidate->member.store_id].incoming_rebuild_count, 1, is_added);
  }
}

void ClusterState::book_stripe(const VolumeRecord& volume, std::uint32_t stripe_index,
                               bool is_added) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  visit_demands(volume, stripe, [&](StoreId store_id, const Demand& demand) {
    Booking& booking = stores_[store_id].booking;
    is_added ? booking.add_demand(demand) : booking.remove_demand(demand);
  });
  const SlotSet replica_slots = volume.is_reader ? SlotSet{} : stripe.get_layout().get_replicas();
  for (const std::uint32_t slot : replica_slots) {
    for (const std::uint32_t other_slot : replica_slots.without(slot)) {
      const StoreId other_id = stripe.members[other_slot].store_id;
      const NodeHash other_node_hash = stores_[other_id].node_hash;
      StoreEntry& store = stores_[stripe.members[slot].store_id];
      store.partner_counts.adjust_counts(other_id, other_node_hash, is_added);
    }
  }
  if (!volume.interim_allocation) return;
  for (const std::uint32_t slot : stripe.get_layout().get_members()) {
    const Member& member = stripe.members[slot];
    StoreEntry& store = stores_[member.store_id];
    const std::uint64_t pending_bytes = get_pending_bytes(volume, stripe, slot);
    adjust_counter(store.pending_bytes, pending_bytes, is_added);
    if (member.get_final_store_id() != member.store_id)
      adjust_counter(store.leaving_pending_bytes, pending_bytes, is_added);
  }
}

// A member's demand names the domains of its stripe's replicas, and must be removed as it was
// added. During a restore, a claim can name a store before its first heartbeat gives it a domain.
void ClusterState::set_location(StoreEntry& store, DomainId domain_id, NodeHash node_hash) {
  if (store.domain_id == domain_id && store.node_hash == node_hash) return;
  // A candidate may be on the store of the member that it replaces.
  std::set<std::pair<VolumeId, std::uint32_t>> stripes;
  for (const auto& [member_id, record] : store.members)
    stripes.emplace(record.volume_id, record.stripe_index);
  for (const auto& [volume_id, index] : stripes) book_stripe(*find_volume(volume_id), index, false);
  store.domain_id = domain_id;
  store.node_hash = node_hash;
  for (const auto& [volume_id, index] : stripes) book_stripe(*find_volume(volume_id), index, true);
}

StoreEntry& ClusterState::get_or_create_store(StoreId store_id) {
  const auto [entry, is_new] = stores_.try_emplace(store_id);
  if (is_new) {
    store_ids_.push_back(store_id);
    entry->second.record.heartbeat.store_id = store_id;  // No node may ever report it.
    entry->second.member_log.start_at(revision_);
  }
  return entry->second;
}

}  // namespace keel::controller
