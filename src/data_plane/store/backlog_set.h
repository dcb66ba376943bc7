#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "data_plane/store/layer.h"

namespace keel::store {

// The layers of a store that have a backlog. Only recovery and checkpoints change it.
struct BacklogSet {
  absl::btree_map<std::uint32_t, Layer*> layers;  // By the id of their backlog.
  // The deleted layers that are still the base of another.
  std::vector<std::unique_ptr<Layer>> deleted_layers;
  std::uint64_t block_count = 0;  // In all backlogs.
  Journal journal;
};

}  // namespace keel::store
