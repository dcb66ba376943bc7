#include "control_plane/controller/logic/restore/restored_records.h"

#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/restore/restore.h"
#include "control_plane/controller/logic/restore/restored_name.h"
#include "control_plane/controller/logic/volumes/rollback.h"

namespace keel::controller {
namespace {

template <typename T>
const T* find_record(const Records& records, std::string_view key) {
  const auto entry = records.find(std::string{key});
  return entry == records.end() ? nullptr : std::get_if<T>(&entry->second);
}

}  // namespace

RestoredRecords::RestoredRecords(Records records, Revision backup_revision)
    : records_(std::move(records)), backup_revision_(backup_revision) {
  for (auto& [key, record] : records_) {
    auto* volume = std::get_if<VolumeRecord>(&record);
    if (volume == nullptr) continue;
    const VolumeId volume_id = volume->volume_id;
    if (volume->is_reader) {
      add_logged_volume({.volume_id = volume_id, .is_reader = true});
      continue;
    }
    // A claim in an earlier restore may have brought a first predecessor back without its lineage.
    if (!volume->lineage) {
      current_ids_.try_emplace(volume_id, volume_id);
    } else if (!volume->is_predecessor()) {
      current_ids_[volume->get_lineage_id()] = volume_id;
    }
    backup_lineage_ids_.insert(volume->get_lineage_id());
    volumes_[volume_id] = std::move(*volume);
    record = std::monostate{};
  }
}

Revision RestoredRecords::get_base_revision() const {
  const auto* restore = find_record<RestoreRecord>(records_, kRestoreKey);
  return restore == nullptr ? Revision{} : restore->base_revision;
}

std::string RestoredRecords::get_database_id() const {
  const auto* identity = find_record<IdentityRecord>(records_, kIdentityKey);
  return identity == nullptr ? "" : identity->database_id;
}

VolumeRecord* RestoredRecords::find_volume(VolumeId volume_id, std::string_view tenant) {
  const auto entry = volumes_.find(volume_id);
  return entry == volumes_.end() || entry->second.tenant != tenant ? nullptr : &entry->second;
}

VolumeRecord* RestoredRecords::find_current_volume(VolumeId lineage_id, std::string_view tenant) {
  const auto entry = current_ids_.find(lineage_id);
  return entry == current_ids_.end() ? nullptr : find_volume(entry->second, tenant);
}

void RestoredRecords::add_volume(VolumeRecord volume, Revision revision) {
  const VolumeId volume_id = volume.volume_id;
  if (volumes_.contains(volume_id)) return;
  VolumeRecord* current = find_current_volume(volume.get_lineage_id(), volume.tenant);
  // A lineage has one key, and the backup's copy needs no later cluster key.
  if (current != nullptr) {
    volume.volume_key = current->volume_key;
    volume.image_key = current->image_key;
  }
  if (!volume.is_predecessor()) {
    // The predecessor stays even without snapshots, because the backup may lack some.
    if (current != nullptr) volume.name = split_lineage(*current, volume_id, "").name;
    current_ids_[volume.get_lineage_id()] = volume_id;
  }
  // Nodes delete the unlisted snapshots up to last_snapshot_id, and the verification may list none.
  if (!volume.snapshot_ids.empty())
    volume.last_snapshot_id = static_cast<SnapshotId>(to_integer(volume.snapshot_ids.front()) - 1);
  volume.snapshot_ids.clear();
  volume.end_pending_snapshot();
  for (StripeRecord& stripe : volume.stripes) stripe.snapshot_block_count = 0;
  if (volume.tenant != api::kDefaultTenant)
    records_.try_emplace(std::string{kTenantKeyPrefix} + volume.tenant, TenantRecord{});
  added_revisions_[volume_id] = revision;
  volumes_[volume_id] = std::move(volume);
}

void RestoredRecords::remove_predecessor(VolumeId volume_id) {
  for (const SnapshotId snapshot_id : volumes_.at(volume_id).snapshot_ids)
    records_.erase(get_record_key(SnapshotRecord{volume_id, snapshot_id}));
  volumes_.erase(volume_id);
}

void RestoredRecords::raise_generations(const std::map<StoreId, std::uint64_t>& generations) {
  for (const auto& [store_id, generation] : generations) added_store_ids_.insert(store_id);
  for (auto& [key, record] : records_) {
    auto* node = std::get_if<NodeRecord>(&record);
    if (node == nullptr) continue;
    for (auto* stores : {&node->stores, &node->former_stores}) {
      for (StoreRecord& store : *stores) {
        added_store_ids_.erase(store.heartbeat.store_id);
        if (const auto entry = generations.find(store.heartbeat.store_id);
            entry != generations.end())
          store.heartbeat.generation = std::max(store.heartbeat.generation, entry->second);
      }
    }
  }
}

void RestoredRecords::set_controllers(std::vector<std::string> names, Revision revision) {
  if (names.empty() || revision < controllers_revision_) return;
  controller_names_ = std::move(names);
  controllers_revision_ = revision;
}

void RestoredRecords::add_logged_volume(LoggedVolumeRecord volume) {
  const std::string key = get_logged_volume_key(volume.volume_id);
  records_[key] = std::move(volume);
}

void RestoredRecords::set_drains(const DrainEffect& drain) {
  const auto entry = records_.find(std::string{kNodeKeyPrefix} + drain.node_name);
  auto* node = entry == records_.end() ? nullptr : std::get_if<NodeRecord>(&entry->second);
  drains_[drain.node_name] = drain;
  if (node != nullptr && node->state != api::NodeState::kRemoved) apply_drain(drain, *node);
}

RestoreRecord RestoredRecords::make_restore_record() const {
  RestoreRecord restore{.phase = api::RestorePhase::kCollecting,
                        .backup_revision = backup_revision_};
  for (const auto& [name, drain] : drains_)
    if (drain != DrainEffect{name}) restore.drains.push_back(drain);
  for (const std::string& name : controller_names_) restore.controller_logs.push_back({name});
  restore.added_store_ids.assign(added_store_ids_.begin(), added_store_ids_.end());
  return restore;
}

void RestoredRecords::revoke_token(const security::Sha256& sha256) {
  const TokenRecord token{.info = {.sha256 = sha256}, .is_revoked = true};
  const auto [entry, is_new] = records_.try_emplace(get_record_key(token), token);
  std::get<TokenRecord>(entry->second).is_revoked = true;
}

void RestoredRecords::set_cluster_key(security::ClusterKeyId id) {
  records_[std::string{kClusterKeyKey}] = ClusterKeyRecord{id};
}

Records RestoredRecords::finish_records(const security::ClusterKeys& keys) && {
  for (auto& [key, record] : records_)
    record = prepare_restored_record(std::move(record), backup_revision_);
  const auto* cluster_key = find_record<ClusterKeyRecord>(records_, kClusterKeyKey);
  const auto store_volume = [&](VolumeRecord& volume) {
    rewrap_keys(keys,
                cluster_key != nullptr ? cluster_key->current_id : volume.volume_key.cluster_key_id,
                volume);
    // The backup may have given the name to a volume that has been deleted or renamed since.
    const auto is_taken = [&](const std::string& name) {
      const std::string key = std::string{kVolumeKeyPrefix} + qualify_name(volume.tenant, name);
      return find_record<VolumeRecord>(records_, key) != nullptr;
    };
    if (is_taken(volume.name))
      volume.name = choose_restored_name(api::format_volume_id(volume.volume_id), is_taken);
    const auto added = added_revisions_.find(volume.volume_id);
    records_[get_record_key(volume)] = prepare_restored_record(
        volume, added == added_revisions_.end() ? backup_revision_ : added->second);
  };
  for (const bool is_in_backup : {true, false}) {
    for (auto& [volume_id, volume] : volumes_)
      if (backup_lineage_ids_.contains(volume.get_lineage_id()) == is_in_backup)
        store_volume(volume);
  }
  return std::move(records_);
}

}  // namespace keel::controller
