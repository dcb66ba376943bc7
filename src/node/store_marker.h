#pragma once

#include "node/state_file.h"

namespace keel::node {

// A file in the node's state_directory that records that a controller has accepted one of its
// stores. A database that has lost the node's record could otherwise not distinguish unmounted
// disks from those of a new node.
class StoreMarker {
 public:
  // Reads the file. Without a state_directory, it lies in the config_directory. The marker
  // counts as set if that directory is missing or not writable.
  explicit StoreMarker(const NodeConfig& node);

  bool is_set() const { return is_set_; }
  void set_marker();

 private:
  StateFile file_;
  bool is_set_ = false;
};

}  // namespace keel::node
