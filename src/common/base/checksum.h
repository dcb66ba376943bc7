#pragma once

#include <isa-l/crc.h>

#include <cstdint>

#include "common/base/bytes.h"

namespace keel {

// Returns the CRC32C of `bytes`, continuing from the checksum `previous` of the preceding bytes.
inline std::uint32_t compute_checksum(Bytes bytes, std::uint32_t previous = 0) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

// A block under an image's key is stored with its CRC32C XOR this mask. Unlike its sequence, which
// the repair of a lost map page raises, the checksum stays with the block for ever. No error of one
// to three bits changes a block's CRC32C by the mask. See journal/images.md.
inline constexpr std::uint32_t kImageChecksumMask = 0x696d6721;

enum class ChecksumMatch : std::uint8_t { kNone, kOwnBlock, kImageBlock };

inline ChecksumMatch match_block_checksum(Bytes block, std::uint32_t checksum) {
  const std::uint32_t difference = compute_checksum(block) ^ checksum;
  if (difference == 0) return ChecksumMatch::kOwnBlock;
  return difference == kImageChecksumMask ? ChecksumMatch::kImageBlock : ChecksumMatch::kNone;
}

}  // namespace keel
