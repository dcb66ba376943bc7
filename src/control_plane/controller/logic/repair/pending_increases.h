#pragma once

#include "control_plane/controller/logic/repair/replacement.h"

namespace keel::controller {

// Returns whether the volume's increase waits for moves of which none has started.
bool has_waiting_increase(const VolumeRecord& volume);
// Returns whether a restore has dropped the moves of the volume's increase.
inline bool has_unplanned_increase(const VolumeRecord& volume) {
  return volume.interim_allocation && !volume.has_destination();
}

// Admits either increase again, because its destinations are unknown or may have become unsuitable.
// Returns the changed volume if it then needs no move, gets its first destinations, or starts a
// move. It ignores uncommitted bookings, so no other booking may be in the same transaction.
std::optional<VolumeRecord> readmit_increase(const Context& context, const VolumeRecord& volume,
                                             const CandidateStalls& stalls);

}  // namespace keel::controller
