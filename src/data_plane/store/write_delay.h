#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::store {

// Returns the delay per written block while a backlog is at `level`. It is zero up to `onset` and
// grows as 1 / (`limit` - `level`), so any number of writers settle at the rate of the background
// work, at some level below `limit`.
inline Duration compute_write_delay(std::uint64_t level, std::uint64_t onset, std::uint64_t limit) {
  constexpr Duration kMidpointDelay = 8us;
  constexpr Duration kDelayMax = 2ms;
  if (level <= onset) return {};
  if (level >= limit) return kDelayMax;
  return std::min<Duration>(kMidpointDelay * (level - onset) / (limit - level), kDelayMax);
}

}  // namespace keel::store
