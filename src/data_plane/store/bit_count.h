#pragma once

#include <cstdint>

namespace keel::store {

// Like std::popcount, which is a library call unless the build requires the instruction. See
// journal/bugs/node-needs-popcnt.md.
constexpr unsigned count_bits(std::uint64_t word) {
  word -= word >> 1 & 0x5555'5555'5555'5555;
  word = (word & 0x3333'3333'3333'3333) + (word >> 2 & 0x3333'3333'3333'3333);
  return ((word + (word >> 4)) & 0x0f0f'0f0f'0f0f'0f0f) * 0x0101'0101'0101'0101 >> 56;
}

}  // namespace keel::store
