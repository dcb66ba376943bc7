#pragma once

#include <filesystem>
#include <future>
#include <string>

#include "node/node_config.h"

namespace keel::node {

// A small file in the node's state_directory. It holds something that a controller needs after a
// loss of etcd, and that must not depend on the shards' disks.
class StateFile {
 public:
  StateFile(const std::optional<std::filesystem::path>& directory, std::string_view node_name,
            std::string_view extension);

  // Is empty without a directory.
  const std::filesystem::path& get_path() const { return path_; }
  // Replaces the file in another thread, so that a slow disk delays no heartbeat, and logs the
  // first of consecutive failures. Returns false, and does nothing, while the previous write is in
  // progress.
  bool start_write(std::string contents);
  // Returns whether no write is in progress after at most `timeout`.
  bool wait_for_write(Duration timeout) const;

 private:
  std::filesystem::path path_;
  std::future<bool> write_result_;  // Whether the write has succeeded.
};

}  // namespace keel::node
