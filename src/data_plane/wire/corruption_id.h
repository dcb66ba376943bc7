#pragma once

#include "data_plane/wire/messages.h"

// A member allocates its CorruptionIds in ascending order, modulo kCorruptionIdCount.

namespace keel::wire {

inline constexpr std::uint32_t kCorruptionIdCount = 1U << 31;

// A failure that may be temporary gets a new identifier of this kind each time, so that no holder
// takes it for final.
inline CorruptionId make_temporary(CorruptionId id) {
  return static_cast<CorruptionId>(to_integer(id) | kCorruptionIdCount);
}
inline bool is_temporary(CorruptionId id) { return to_integer(id) >= kCorruptionIdCount; }

inline std::uint32_t get_distance(CorruptionId earlier_id, CorruptionId later_id) {
  return (to_integer(later_id) - to_integer(earlier_id)) % kCorruptionIdCount;
}

// Whether the member knew of the failure `id` when it allocated `last_id`. The bound keeps the
// identifiers from before a restart from covering those after it.
inline bool is_covered_by(CorruptionId id, CorruptionId last_id) {
  return get_distance(id, last_id) < 1U << 16;
}

}  // namespace keel::wire
