#pragma once

#include "control/volume.h"
#include "controller/logic/context.h"

namespace keel::controller {

inline constexpr std::size_t kVolumeCountMax = 250'000;

// `request` must have a request_id. The reply is describe_volume.
Transaction plan_create(const Context& context, const control::CreateVolumeRequest& request);

// A volume that does not exist counts as deleted.
Transaction plan_delete(const Context& context, VolumeId volume_id);

}  // namespace keel::controller
