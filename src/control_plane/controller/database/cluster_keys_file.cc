#include "control_plane/controller/database/cluster_keys_file.h"

#include "common/logging/log.h"
#include "control_plane/controller/logic/access/volume_keys.h"

namespace keel::controller {

ClusterKeysFile::ClusterKeysFile(const std::filesystem::path& path)
    : file_({path}, std::bind_front(security::ClusterKeys::load_file, path)) {}

std::shared_ptr<const security::ClusterKeys> ClusterKeysFile::get_accepted_keys(
    const ClusterState& state) {
  const std::scoped_lock lock(mutex_);
  const auto keys = file_.get_value();
  if (std::exchange(checked_keys_, keys) == keys) return accepted_keys_;
  for (const security::ClusterKeyId id : list_missing_key_ids(state, *keys)) {
    if (!accepted_keys_->has_key(id)) continue;
    logging::log_error(
        "the new cluster_keys_file lacks a key in use and is refused; put the key back before a "
        "restart",
        {{"cluster_key_id", security::format_hex(id)}});
    return accepted_keys_;
  }
  return accepted_keys_ = keys;
}

}  // namespace keel::controller
