#pragma once

#include <cstdint>

#include "common/base/geometry.h"
#include "data_plane/wire/frame.h"

// The space that a shard keeps free or guarantees, which admission therefore books.

namespace keel::shard {

// A holder that has not yet heard that the store is full sends at most one window of writes, and a
// view change stages them once more beside the old tail.
inline constexpr std::uint64_t kReservedBlocksPerMember =
    2 * (wire::kCreditWindowMax + kChunkBlockCount);

// This fraction of a store is not booked, because overwrites need free blocks. Witnesses leave half
// of it to replicas; a checkpoint starts to return replaced blocks before they reach that limit.
inline constexpr std::uint64_t kHeadroomDivisor = 16;

// A witness may hold this fraction of its stripe, whatever the other witnesses hold.
inline constexpr std::uint64_t kWitnessQuotaDivisor = 64;

}  // namespace keel::shard
