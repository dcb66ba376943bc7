#pragma once

#include "control_plane/controller/logic/state/cluster_state.h"
#include "control_plane/controller/reloading_file.h"

namespace keel::controller {

// A controller's cluster_keys_file. Thread-safe.
class ClusterKeysFile {
 public:
  // Throws Error if the file is invalid.
  explicit ClusterKeysFile(const std::filesystem::path& path);

  // Returns the file's keys. It refuses a change of the file that drops a key which `state` needs,
  // and returns the previous keys.
  std::shared_ptr<const security::ClusterKeys> get_accepted_keys(const ClusterState& state);
  // Returns what the controller would have after a restart.
  std::shared_ptr<const security::ClusterKeys> get_stored_keys() { return file_.get_value(); }

 private:
  ReloadingFile<security::ClusterKeys> file_;
  std::mutex mutex_;
  std::shared_ptr<const security::ClusterKeys> checked_keys_ = file_.get_value();
  std::shared_ptr<const security::ClusterKeys> accepted_keys_ = checked_keys_;
};

}  // namespace keel::controller
