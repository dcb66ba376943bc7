#include "simulation/world/map_pages.h"

#include "data_plane/store/codec.h"
#include "simulation/world/stored_root.h"

namespace keel::simulation {

std::vector<std::uint64_t> list_map_pages(const DiskImage& image) {
  store::Bitmap mapped;
  try {
    const StoredRoot root = read_stored_root(image);
    if (root.plane_pages.empty() || root.plane_pages.front().index != 0) return {};
    mapped = read_plane(image, root, root.plane_pages.front());
  } catch (const store::Failure&) {
    return {};
  }
  std::vector<std::uint64_t> addresses = image.list_written_blocks();
  std::array<std::byte, kBlockBytes> page;
  // A map page starts with an address, and a data block with random bytes.
  std::erase_if(addresses, [&](std::uint64_t address) {
    return address >= store::kRegionBlockCount || !store::test_bit(mapped, address) ||
           !image.read_block(address, page) ||
           store::Decoder{page}.read<store::Address>() >= store::kRegionBlockCount;
  });
  return addresses;
}

}  // namespace keel::simulation
