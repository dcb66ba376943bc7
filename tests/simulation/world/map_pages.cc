#include "simulation/world/map_pages.h"

#include <bit>
#include <bitset>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"

namespace keel::simulation {

std::vector<std::uint64_t> list_map_pages(const DiskImage& image) {
  std::array<std::byte, kBlockBytes> page;
  const auto read_page = [&](store::BlockPointer pointer) {
    return pointer.address < image.get_size_bytes() / kBlockBytes &&
           image.read_block(pointer.address, page) && compute_checksum(page) == pointer.checksum;
  };
  if (!image.read_block(0, page) || !read_page(store::Decoder{page}.read<store::Superblock>().root))
    return {};
  store::Decoder root{page};
  root.read_bytes(sizeof(store::ChainHeader) + sizeof(store::RootHeader));
  if (!read_page(root.read<store::BlockPointer>())) return {};

  const auto mapped = std::bit_cast<std::bitset<8 * sizeof(page)>>(page);
  std::vector<std::uint64_t> addresses = image.list_written_blocks();
  // A map page starts with an address, and a data block with random bytes.
  std::erase_if(addresses, [&](std::uint64_t address) {
    return address >= mapped.size() || !mapped[address] || !image.read_block(address, page) ||
           store::Decoder{page}.read<store::Address>() >= mapped.size();
  });
  return addresses;
}

}  // namespace keel::simulation
