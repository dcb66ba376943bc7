#pragma once

#include <array>
#include <cstring>

#include "data_plane/store/format.h"
#include "simulation/world/disk_image.h"

namespace keel::store {

using Block = std::array<std::byte, kBlockBytes>;

template <typename T>
void store_value(Block& block, std::size_t offset, T value) {
  std::memcpy(&block[offset], &value, sizeof(value));
}

// Replaces a block, and updates all checksums on the paths from the superblocks to it.
void rewrite_block(simulation::DiskImage& image, Address address, Block block, unsigned depth = 0);

}  // namespace keel::store
