#include "unit/store/image_editor.h"

#include <algorithm>
#include <bit>

#include "common/base/checksum.h"

namespace keel::store {
namespace {

// Recomputes the checksum within `block` if it is a superblock or a log block.
void update_own_checksum(Block& block) {
  LogHeader header;
  std::memcpy(static_cast<void*>(&header), block.data(), sizeof(header));
  if (header.magic != kSuperblockMagic && header.magic != kLogMagic) return;
  const std::size_t size_bytes =
      header.magic == kLogMagic
          ? std::clamp<std::size_t>(header.size_bytes, kChecksumEndOffset, kBlockBytes)
          : kBlockBytes;
  store_value(block, offsetof(LogHeader, checksum),
              compute_checksum(Bytes{block}.first(size_bytes).subspan(kChecksumEndOffset)));
}

std::uint64_t encode_pointer(Address address, const Block& block) {
  return std::bit_cast<std::uint64_t>(BlockPointer{address, compute_checksum(block)});
}

}  // namespace

void rewrite_block(simulation::DiskImage& image, Address address, Block block, unsigned depth) {
  Block old_block;
  image.read_block(address, old_block);
  update_own_checksum(block);
  image.write_block(address, block);
  if (address < kSuperblockCount || depth == kLevelMax) return;

  const std::uint64_t old_pointer = encode_pointer(address, old_block);
  for (const std::uint64_t parent_address : image.list_written_blocks()) {
    std::array<std::uint64_t, kBlockBytes / sizeof(BlockPointer)> words;
    image.read_block(parent_address, std::as_writable_bytes(std::span{words}));
    if (std::ranges::find(words, old_pointer) == words.end()) continue;
    std::ranges::replace(words, old_pointer, encode_pointer(address, block));
    rewrite_block(image, parent_address, std::bit_cast<Block>(words), depth + 1);
  }
}

}  // namespace keel::store
