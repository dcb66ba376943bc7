#pragma once

#include <algorithm>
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

// Below this many free blocks, a store with `member_count` writable members refuses writes.
constexpr std::uint64_t get_reserved_block_count(std::uint64_t member_count,
                                                 std::uint64_t capacity_block_count,
                                                 bool is_large_witness) {
  return std::min(member_count * kReservedBlocksPerMember, capacity_block_count / 4) +
         (is_large_witness ? capacity_block_count / kHeadroomDivisor / 2 : 0);
}

// A witness may hold this fraction of its stripe, whatever the other witnesses hold.
inline constexpr std::uint64_t kWitnessQuotaDivisor = 64;

}  // namespace keel::shard
