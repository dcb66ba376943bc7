#include "control_plane/controller/logic/restore/effects.h"

#include "control_plane/controller/logic/restore/logged_volumes.h"
#include "control_plane/controller/logic/restore/recorded_generations.h"

namespace keel::controller {
namespace {

VolumeEffect make_effect(Revision revision, const VolumeRecord& volume) {
  return {.state = make_logged_volume(volume, revision),
          .record = volume.lineage ? std::make_shared<VolumeRecord>(volume) : nullptr};
}

bool describes_volume(const VolumeEffect& effect, const VolumeRecord& volume) {
  if (volume.is_reader) return true;
  // A volume that becomes a predecessor gets another name.
  const bool has_same_role =
      effect.record ? effect.record->name == volume.name : !volume.lineage.has_value();
  // A lease that continues the attachment, such as a repair's, is no effect.
  LoggedVolumeRecord state = make_logged_volume(volume, effect.state.revision);
  state.lease_epoch = effect.state.lease_epoch;
  return has_same_role && state == effect.state;
}

DrainEffect make_effect(const NodeRecord& node) {
  // A removed node that returns for the restore must get no members either.
  DrainEffect effect{
      node.name, node.state == api::NodeState::kDraining || node.state == api::NodeState::kRemoved,
      node.unreported_draining_store_ids};
  for (const auto* stores : {&node.stores, &node.former_stores})
    for (const StoreRecord& store : *stores)
      if (store.is_draining) effect.draining_store_ids.push_back(store.heartbeat.store_id);
  return effect;
}

}  // namespace

void EffectTracker::load_record(const std::string& key, Revision key_revision,
                                const Record& record) {
  if (const VolumeRecord* volume = std::get_if<VolumeRecord>(&record))
    volumes_[key] = make_effect(key_revision, *volume);
  Effects unused;
  apply_other_record(record, unused);
}

void EffectTracker::set_controller(const std::string& name, bool exists) {
  have_controllers_changed_ |=
      exists ? controller_names_.insert(name).second : controller_names_.erase(name) > 0;
}

std::optional<Effects> EffectTracker::apply_writes(Revision revision, const Transaction& writes,
                                                   bool is_periodic) {
  const bool was_restoring = is_restoring();
  revision_ = revision;
  Effects effects{reported_revision_, revision, apply_volume_writes(writes)};
  for (const Write& write : writes) apply_other_record(write.record, effects);
  if (was_restoring) return make_checkpoint(restore_.complete_revision.value_or(Revision{}));
  if (reported_revision_ == Revision{}) return make_checkpoint();
  if (std::exchange(have_controllers_changed_, false))
    effects.controller_names.emplace(controller_names_.begin(), controller_names_.end());
  if (!effects.has_change() && effects.generations.empty() && !is_periodic) return std::nullopt;
  if (is_periodic) effects.generations = list_generations();
  effects.database_id = database_id_;
  reported_revision_ = revision;
  return effects;
}

std::optional<Effects> EffectTracker::make_checkpoint() {
  return make_checkpoint(reported_revision_ == Revision{} ? revision_ : reported_revision_);
}

std::optional<Effects> EffectTracker::make_checkpoint(Revision preceding_revision) {
  if (is_restoring()) return std::nullopt;
  reported_revision_ = revision_;
  Effects checkpoint{.revision = revision_,
                     .revoked_tokens = {revoked_tokens_.begin(), revoked_tokens_.end()},
                     .cluster_key_id = cluster_key_id_,
                     .generations = list_generations(),
                     .backup_revision = restore_.backup_revision,
                     .database_id = database_id_};
  checkpoint.controller_names.emplace(controller_names_.begin(), controller_names_.end());
  have_controllers_changed_ = false;
  if (restore_.base_revision != Revision{}) {
    checkpoint.base_revision = restore_.base_revision;
    checkpoint.preceding_revision = preceding_revision;
  }
  checkpoint.volumes.reserve(volumes_.size());
  for (const auto& [key, effect] : volumes_) checkpoint.volumes.push_back(effect);
  for (const auto& [name, effect] : drains_) checkpoint.drains.push_back(effect);
  return checkpoint;
}

// A rename and a rollback move a volume to another key within one transaction. The creation and the
// deletion of a volume that was never rolled back are no effects, except a reader's creation.
std::vector<VolumeEffect> EffectTracker::apply_volume_writes(const Transaction& writes) {
  std::map<VolumeId, VolumeEffect> replaced;
  for (const Write& write : writes)
    if (auto entry = volumes_.extract(write.key))
      replaced.emplace(entry.mapped().state.volume_id, std::move(entry.mapped()));

  std::vector<VolumeEffect> effects;
  for (const Write& write : writes) {
    const VolumeRecord* volume = std::get_if<VolumeRecord>(&write.record);
    if (volume == nullptr) continue;
    auto previous = replaced.extract(volume->volume_id);
    VolumeEffect& effect = volumes_[write.key];
    if (previous && !is_restoring() && describes_volume(previous.mapped(), *volume)) {
      effect = std::move(previous.mapped());
      continue;
    }
    effect = make_effect(revision_, *volume);
    if (previous || volume->lineage || volume->is_reader) effects.push_back(effect);
  }
  for (const auto& [volume_id, effect] : replaced) {
    if (!effect.record) continue;
    effects.push_back({.state = effect.state, .is_deleted = true});
    effects.back().state.revision = revision_;
  }
  return effects;
}

void EffectTracker::apply_other_record(const Record& record, Effects& effects) {
  if (const auto* token = std::get_if<TokenRecord>(&record);
      token != nullptr && token->is_revoked) {
    revoked_tokens_.insert(token->info.sha256);
    effects.revoked_tokens.push_back(token->info.sha256);
  }
  if (const auto* cluster_key = std::get_if<ClusterKeyRecord>(&record))
    effects.cluster_key_id = cluster_key_id_ = cluster_key->current_id;
  if (const auto* restore = std::get_if<RestoreRecord>(&record)) restore_ = *restore;
  if (const auto* identity = std::get_if<IdentityRecord>(&record))
    database_id_ = identity->database_id;
  if (const auto* node = std::get_if<NodeRecord>(&record)) {
    const DrainEffect drain = make_effect(*node);
    DrainEffect& last_drain =
        drains_.try_emplace(node->name, DrainEffect{node->name}).first->second;
    if (std::exchange(last_drain, drain) != drain) effects.drains.push_back(drain);
    const std::vector<StoreGeneration> generations = list_store_generations(*node);
    if (!std::ranges::is_permutation(std::exchange(generations_[node->name], generations),
                                     generations, {}, &StoreGeneration::store_id,
                                     &StoreGeneration::store_id))
      std::ranges::copy(generations, std::back_inserter(effects.generations));
  }
}

std::vector<StoreGeneration> EffectTracker::list_generations() const {
  std::vector<StoreGeneration> all;
  for (const auto& [name, generations] : generations_)
    all.insert(all.end(), generations.begin(), generations.end());
  return all;
}

}  // namespace keel::controller
