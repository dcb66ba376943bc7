#pragma once

#include "simulation/world/disk_image.h"

namespace keel::simulation {

// Returns the addresses of the map pages of the checkpoint that the first superblock names, within
// the first 128 MiB of `image`. Returns none if that checkpoint is corrupt.
std::vector<std::uint64_t> list_map_pages(const DiskImage& image);

}  // namespace keel::simulation
