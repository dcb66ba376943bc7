#pragma once

#include <vector>

#include "data_plane/store/format.h"
#include "simulation/world/disk_image.h"

// Reads the checkpoint in a store's image. The functions throw a store::Failure at a corrupt page.

namespace keel::simulation {

// The root chain that the first superblock names.
struct StoredRoot {
  store::Superblock superblock;
  store::RootHeader header;
  std::vector<store::StoredPlanePage> plane_pages;
  std::vector<store::BlockPointer> buckets;
  std::vector<store::Subtree> garbage;
  // The pages of each run.
  std::vector<std::vector<store::BlockPointer>> plane_runs;
  std::vector<std::vector<store::BlockPointer>> backlog_runs;
  std::vector<store::StoredBacklog> backlogs;
  bool may_have_leak = false;
};

StoredRoot read_stored_root(const DiskImage& image);
store::Bitmap read_plane(const DiskImage& image, const StoredRoot& root,
                         const store::StoredPlanePage& page);

}  // namespace keel::simulation
