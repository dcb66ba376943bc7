#pragma once

#include <cstdint>

#include "common/base/geometry.h"
#include "common/base/time.h"

namespace keel::bench {

// A stripe, or one block of it, that receives a fixed share of a volume's requests.
struct HotSpot {
  enum class Kind : std::uint8_t { kStripe, kBlock };

  // Returns the offset in the hot spot that replaces `offset_bytes`, which stays in its row of
  // `stripe_count` chunks.
  std::uint64_t redirect_offset(std::uint64_t offset_bytes, Duration elapsed_time) const {
    const std::uint64_t move_count = move_interval > 0ns ? elapsed_time / move_interval : 0;
    const std::uint64_t chunk_offset = (first_stripe + move_count) % stripe_count * kChunkBytes;
    if (kind == Kind::kBlock) return chunk_offset;
    const std::uint64_t row_bytes = std::uint64_t{stripe_count} * kChunkBytes;
    return offset_bytes / row_bytes * row_bytes + chunk_offset + offset_bytes % kChunkBytes;
  }

  double share = 0;
  Kind kind = Kind::kStripe;
  Duration move_interval{};  // It moves to the next stripe this often, unless this is zero.
  std::uint32_t first_stripe = 0;
  std::uint32_t stripe_count = 1;
};

}  // namespace keel::bench
