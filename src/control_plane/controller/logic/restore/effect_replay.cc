#include "control_plane/controller/logic/restore/effect_replay.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/restore/logged_volumes.h"

namespace keel::controller {
namespace {

// A database that was restored from an older backup than this one has an older state, although its
// revisions are higher.
bool restates_older_backup(const Effects& effects, Revision backup_revision) {
  return effects.preceding_revision && effects.base_revision > backup_revision &&
         effects.backup_revision < backup_revision;
}

EffectReplayResult check_continuity(std::vector<Effects>& log, Revision backup_revision) {
  // A checkpoint that is not replayed replaces no missing line.
  for (Effects& effects : log)
    if (restates_older_backup(effects, backup_revision))
      effects.previous_revision = effects.preceding_revision.value();
  std::ranges::sort(log, {}, &Effects::previous_revision);
  EffectReplayResult result{backup_revision};
  for (const Effects& effects : log) {
    if (effects.previous_revision > result.complete_revision) {
      result.problems.push_back(fmt::format("no effect log covers the revisions {} to {}",
                                            to_integer(result.complete_revision) + 1,
                                            to_integer(effects.previous_revision)));
      break;
    }
    result.complete_revision = std::max(result.complete_revision, effects.revision);
  }
  return result;
}

Revision get_revision(const VolumeEffect& effect) { return effect.state.revision; }

bool is_predecessor(const VolumeEffect& effect) {
  return effect.record && effect.record->is_predecessor();
}

// Returns whether the backup has the volume as a predecessor, or only its successors.
bool is_replaced_in_backup(const LoggedVolumeRecord& logged, RestoredRecords& records) {
  if (const VolumeRecord* volume = records.find_volume(logged.volume_id, logged.tenant))
    return volume->is_predecessor();
  return records.find_current_volume(logged.volume_id, logged.tenant) != nullptr;
}

// Returns the last effect of each volume, the oldest first. `records` must have only the backup.
std::vector<VolumeEffect> list_last_effects(std::vector<VolumeEffect> effects,
                                            RestoredRecords& records,
                                            std::vector<std::string>& problems) {
  std::ranges::stable_sort(effects, {}, get_revision);
  std::map<VolumeId, VolumeEffect> last_effects;
  for (VolumeEffect& effect : effects) {
    const bool is_first = !last_effects.contains(effect.state.volume_id);
    VolumeEffect& last = last_effects[effect.state.volume_id];
    const bool is_replaced =
        is_first ? is_replaced_in_backup(effect.state, records) : is_predecessor(last);
    if (is_replaced && !is_predecessor(effect) && !effect.is_deleted) {
      problems.push_back(fmt::format(
          "an earlier restore has undone a rollback of the volume with volume_id={}, "
          "which {} from before that restore would repeat",
          api::format_volume_id(effect.state.volume_id), is_first ? "a backup" : "only logs"));
    }
    // An earlier restore may have lacked a resize, and data may lie beyond its size.
    std::uint64_t& granted_bytes = effect.state.granted_allocation.size_bytes;
    granted_bytes = std::max(granted_bytes, last.state.granted_allocation.size_bytes);
    last = std::move(effect);
  }
  effects.clear();
  for (auto& [volume_id, effect] : last_effects) effects.push_back(std::move(effect));
  std::ranges::stable_sort(effects, {}, get_revision);
  return effects;
}

// Of several volumes that have been current in one lineage, the last has replaced the others.
void add_rolled_back_volumes(const std::vector<VolumeEffect>& effects, RestoredRecords& records) {
  std::map<VolumeId, const VolumeEffect*> current_effects;  // By lineage_id.
  for (const VolumeEffect& effect : effects) {
    if (effect.is_deleted) continue;
    if (is_predecessor(effect)) {
      records.add_volume(*effect.record, effect.state.revision);
    } else if (effect.record || records.get_volumes().contains(effect.state.volume_id)) {
      // A first volume that the backup lacks may be one that a claim has brought back.
      current_effects[effect.record ? effect.record->get_lineage_id() : effect.state.volume_id] =
          &effect;
    }
  }
  for (const auto& [lineage_id, effect] : current_effects)
    if (effect->record) records.add_volume(*effect->record, effect->state.revision);
}

}  // namespace

EffectReplayResult replay_effects(std::vector<Effects> log, RestoredRecords& records) {
  const Revision backup_revision = records.get_backup_revision();
  EffectReplayResult result = check_continuity(log, backup_revision);

  std::ranges::sort(log, {}, &Effects::revision);
  std::vector<VolumeEffect> volume_effects;
  std::map<StoreId, std::uint64_t> generations;
  for (Effects& effects : log) {
    for (const security::Sha256& sha256 : effects.revoked_tokens) records.revoke_token(sha256);
    if (effects.controller_names && !restates_older_backup(effects, backup_revision))
      records.set_controllers(*effects.controller_names, effects.revision);
    if (effects.revision <= backup_revision || restates_older_backup(effects, backup_revision))
      continue;
    for (const auto& [store_id, generation] : effects.generations)
      generations[store_id] = generation;
    for (const DrainEffect& drain : effects.drains) records.set_drains(drain);
    if (effects.cluster_key_id) records.set_cluster_key(*effects.cluster_key_id);
    for (VolumeEffect& effect : effects.volumes)
      if (effect.state.revision > backup_revision) volume_effects.push_back(std::move(effect));
  }

  records.raise_generations(generations);
  volume_effects = list_last_effects(std::move(volume_effects), records, result.problems);
  add_rolled_back_volumes(volume_effects, records);
  for (VolumeEffect& effect : volume_effects) {
    VolumeRecord* volume = records.find_volume(effect.state.volume_id, effect.state.tenant);
    if (volume != nullptr && !(effect.is_deleted && volume->is_predecessor())) {
      apply_logged_volume(effect.state, *volume);
      continue;
    }
    if (volume != nullptr) records.remove_predecessor(effect.state.volume_id);
    if (effect.is_deleted) effect.state.is_deleted = true;
    // The logged lease_epoch fences a former holder that claims a volume without a record. No
    // holder can claim a volume that was never attached.
    if (effect.state.lease_epoch != LeaseEpoch{} || effect.state.is_reader)
      records.add_logged_volume(effect.state);
  }
  return result;
}

}  // namespace keel::controller
