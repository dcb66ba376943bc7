#include "node/device_start.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <string_view>

#include "data_plane/store/codec.h"
#include "data_plane/store/superblock.h"

namespace keel::node {
namespace {

// Covers partition tables and the superblocks of file systems and volume managers.
constexpr store::Address kInspectedBlockCount = 256;

struct Signature {
  store::Address address;
  std::size_t offset;
  std::string_view bytes;
};

// These formats may overwrite only a store's superblocks, which then look corrupt.
constexpr std::array<Signature, 10> kSignatures{{
    {0, 510, "\x55\xaa"},           // MBR, GPT, FAT and NTFS
    {0, 4086, "SWAPSPACE2"},        // Swap
    {0, 1080, "\x53\xef"},          // ext2, ext3 and ext4
    {0, 1024, "\x10\x20\xf5\xf2"},  // F2FS
    {0, 0, "XFSB"},                 // XFS
    {0, 0, "LUKS\xba\xbe"},         // LUKS
    {0, 512, "LABELONE"},           // LVM
    {0, 0, "\xfc\x4e\x2b\xa9"},     // MD RAID 1.1
    {1, 0, "\xfc\x4e\x2b\xa9"},     // MD RAID 1.2
    {1, 24, "\xc6\x85\x73\xf6"},    // bcache
}};

bool has_signature(store::Address address, Bytes block) {
  return std::ranges::any_of(kSignatures, [&](const Signature& signature) {
    return signature.address == address &&
           std::ranges::equal(block.subspan(signature.offset, signature.bytes.size()),
                              std::as_bytes(std::span{signature.bytes}));
  });
}

}  // namespace

DeviceStart inspect_device_start(int descriptor) {
  DeviceStart start;
  bool has_valid_superblock = false;
  bool has_unknown_superblock = false;
  bool has_unknown_block = false;
  for (store::Address address = 0; address < kInspectedBlockCount; ++address) {
    if (address == store::kSuperblockCount && has_valid_superblock) break;
    std::array<std::byte, kBlockBytes> block{};
    if (pread(descriptor, block.data(), kBlockBytes, off_t{address} * kBlockBytes) < 0)
      start.read_error = errno;
    const auto magic = store::Decoder{block}.read<std::uint64_t>();
    if (address < store::kSuperblockCount && store::is_valid_superblock(block)) {
      has_valid_superblock = true;
    } else {
      start.has_foreign_data |= has_signature(address, block);
    }
    if (magic == (address < store::kLogAddress ? store::kSuperblockMagic : store::kLogMagic)) {
      // Later log blocks alone are the remains of a store whose first blocks were erased.
      start.has_store |= address <= store::kLogAddress;
    } else {
      (address < store::kSuperblockCount ? has_unknown_superblock : has_unknown_block) |=
          std::ranges::count(block, std::byte{0}) < std::ssize(block);
    }
  }
  start.has_foreign_data |=
      (has_unknown_block && !has_valid_superblock) || (has_unknown_superblock && !start.has_store);
  return start;
}

}  // namespace keel::node
