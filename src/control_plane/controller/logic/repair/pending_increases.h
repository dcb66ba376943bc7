#pragma once

#include "control_plane/controller/logic/repair/replacement.h"

namespace keel::controller {

// Returns whether the volume's increase waits for moves of which none has started.
bool has_waiting_increase(const VolumeRecord& volume);

// Admits such an increase again, because its destinations may have become unsuitable. Returns the
// changed volume if it then needs no move, or starts one. It ignores uncommitted bookings, so no
// other booking may be in the same transaction.
std::optional<VolumeRecord> readmit_increase(const Context& context, const VolumeRecord& volume,
                                             const CandidateStalls& stalls);

}  // namespace keel::controller
