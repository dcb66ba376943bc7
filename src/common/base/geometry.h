#pragma once

#include <algorithm>
#include <cstdint>

namespace keel {

// The unit of storage, checksums, encryption and reservations.
inline constexpr std::uint32_t kBlockBytes = 4096;

// A volume is assigned to its stripes in chunks. No data request to a shard exceeds one chunk.
inline constexpr std::uint32_t kChunkBlockCount = 16;
inline constexpr std::uint32_t kChunkBytes = kChunkBlockCount * kBlockBytes;

inline constexpr std::uint32_t kStripeCountMax = 32;
inline constexpr std::uint64_t kVolumeBytesMax = std::uint64_t{64} << 40;
inline constexpr std::uint64_t kStripeBlockCountMax = std::uint64_t{1} << 32;  // 16 TiB

constexpr std::uint64_t get_volume_bytes_max(std::uint32_t stripe_count) {
  return std::min(kVolumeBytesMax, stripe_count * kStripeBlockCountMax * kBlockBytes);
}

constexpr std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

// Maps a volume's block indexes to its stripes' block indexes, which are dense from zero.
struct StripeLayout {
  std::uint32_t stripe_count = 1;

  constexpr std::uint32_t get_stripe_index(std::uint64_t volume_block) const {
    return volume_block / kChunkBlockCount % stripe_count;
  }

  // Returns how many blocks below `volume_block` belong to the stripe. For a block of that stripe,
  // this is its index there.
  constexpr std::uint64_t count_stripe_blocks(std::uint32_t stripe_index,
                                              std::uint64_t volume_block) const {
    const std::uint64_t row_start =
        volume_block / kChunkBlockCount / stripe_count * kChunkBlockCount;
    const std::uint32_t owner_index = get_stripe_index(volume_block);
    if (stripe_index == owner_index) return row_start + volume_block % kChunkBlockCount;
    return stripe_index < owner_index ? row_start + kChunkBlockCount : row_start;
  }

  constexpr std::uint64_t get_volume_block(std::uint32_t stripe_index,
                                           std::uint64_t stripe_block) const {
    const std::uint64_t chunk = stripe_block / kChunkBlockCount * stripe_count + stripe_index;
    return chunk * kChunkBlockCount + stripe_block % kChunkBlockCount;
  }
};

}  // namespace keel
