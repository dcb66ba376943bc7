#pragma once

#include <filesystem>
#include <future>

#include "node/node_config.h"

namespace keel::node {

// A file in the node's state_directory that records that a controller has accepted one of its
// stores. A database that has lost the node's record could otherwise not distinguish unmounted
// disks from those of a new node.
class StoreMarker {
 public:
  // Reads the file. Without a state_directory, the marker lasts only as long as the process.
  explicit StoreMarker(const NodeConfig& node);

  bool is_set() const { return is_set_; }
  // Writes the file in another thread, so that a slow disk delays no heartbeat. Logs a failure.
  void set_marker();

 private:
  std::filesystem::path path_;  // Empty without a state_directory.
  bool is_set_ = false;
  std::future<void> write_result_;
};

}  // namespace keel::node
