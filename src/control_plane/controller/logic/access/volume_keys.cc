#include "control_plane/controller/logic/access/volume_keys.h"

#include <bit>

namespace keel::controller {

// A key that was added to the file stays unused until a rotation, when every controller has it.
security::ClusterKeyId get_current_key_id(const Context& context) {
  if (const auto& record = context.state.get_cluster_key()) return record->current_id;
  // Before the first rotation, one cluster key wraps all volume keys, even if some controller has
  // the wrong file.
  const ClusterState::VolumeMap& volumes = context.state.get_volumes();
  return volumes.empty() ? context.cluster_keys->get_oldest_id()
                         : volumes.begin()->second->volume_key.cluster_key_id;
}

std::set<security::ClusterKeyId> list_missing_key_ids(const ClusterState& state,
                                                      const security::ClusterKeys& keys) {
  std::set<security::ClusterKeyId> ids;
  if (const auto& record = state.get_cluster_key()) ids.insert(record->current_id);
  for (const auto& [key_id, count] : state.get_wrapped_key_counts()) ids.insert(key_id);
  std::erase_if(ids, std::bind_front(&security::ClusterKeys::has_key, &keys));
  return ids;
}

security::WrappedKey generate_volume_key(const Context& context) {
  std::array<std::uint64_t, sizeof(wire::VolumeKey) / sizeof(std::uint64_t)> words;
  std::generate(words.begin(), words.end(), std::cref(context.generate_random));
  return context.cluster_keys->wrap_key(std::bit_cast<wire::VolumeKey>(words),
                                        get_current_key_id(context));
}

void rewrap_keys(const security::ClusterKeys& keys, security::ClusterKeyId key_id,
                 VolumeRecord& volume) {
  volume.volume_key = keys.wrap_key(keys.unwrap_key(volume.volume_key), key_id);
  if (volume.image_key)
    volume.image_key = keys.wrap_key(keys.unwrap_key(*volume.image_key), key_id);
}

std::vector<VolumeId> find_volumes_to_rewrap(const Context& context) {
  std::vector<VolumeId> volume_ids;
  for (const auto& [name, volume] : context.state.get_volumes())
    if (volume->volume_key.cluster_key_id != context.cluster_keys->get_newest_id())
      volume_ids.push_back(volume->volume_id);
  return volume_ids;
}

Transaction plan_key_rotation(const Context& context, std::span<const VolumeId> volume_ids) {
  const ClusterState& state = context.state;
  const security::ClusterKeys& keys = *context.cluster_keys;
  const security::ClusterKeyId newest_id = keys.get_newest_id();
  Transaction transaction;
  for (const VolumeId volume_id : volume_ids) {
    const VolumeRecord* current = state.find_volume(volume_id);
    if (current == nullptr || current->volume_key.cluster_key_id == newest_id) continue;
    VolumeRecord volume = *current;
    rewrap_keys(keys, newest_id, volume);
    transaction.push_back(state.make_write(std::move(volume)));
    if (transaction.size() == kTransactionVolumeCountMax) break;
  }
  if (get_current_key_id(context) != newest_id) {
    // This throws on a controller with an outdated file, which would otherwise undo a rotation.
    keys.wrap_key({}, get_current_key_id(context));
    transaction.push_back(state.make_write(kClusterKeyKey, ClusterKeyRecord{newest_id}));
  }
  if (!transaction.empty()) transaction.push_back(state.make_admission_write());
  return transaction;
}

api::KeyRotation describe_key_rotation(const Context& context) {
  return {security::format_hex(get_current_key_id(context)),
          find_volumes_to_rewrap(context).size()};
}

}  // namespace keel::controller
