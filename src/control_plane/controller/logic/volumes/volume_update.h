#pragma once

#include "control_plane/api/volume.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Changes a volume's size, tier or rates. `request` must have a request_id. The reply is
// describe_volume.
//
// An increase that the volume's stores cannot admit books other stores for some members. The holder
// gets it when they have moved, so it never takes capacity that is promised to another volume.
Transaction plan_update(const Context& context, const api::UpdateVolumeRequest& request);
// Like select_volume, but also finds the volume that an earlier attempt of `request` has renamed.
const VolumeRecord& select_updated_volume(const Context& context,
                                          const api::UpdateVolumeRequest& request);

}  // namespace keel::controller
