#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Plans the moves of a resize that is pending in `restored` again, and adds them to `verified`.
// `is_claimed` means that the lease of the claim continues.
//
// Returns false, and changes nothing, if a client may have got the pending size, or if no move is
// needed or possible. The caller then grants that size, because data may lie beyond the other one.
bool try_resume_resize(const Context& context, const VolumeRecord& restored, bool is_claimed,
                       VolumeRecord& verified);

}  // namespace keel::controller
