#pragma once

#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Counts the degraded stripes that lack only a member whose node is in maintenance.
std::uint64_t count_maintained_stripes(const Context& context);

}  // namespace keel::controller
