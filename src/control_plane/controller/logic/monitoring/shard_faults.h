#pragma once

#include <vector>

#include "control_plane/api/activity.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Returns the shards that delayed `volume` during the interval of `activity`: the slowest one
// first, and then those that are unreachable or that the holder has failed over from.
std::vector<api::ShardFault> list_shard_faults(const Context& context, const VolumeRecord& volume,
                                               const VolumeActivity& activity);

}  // namespace keel::controller
