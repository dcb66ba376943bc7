#pragma once

#include "control_plane/api/cluster.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// Volumes are thin, and heartbeats carry only sums, so it takes each queued replica to be as full
// as the average one of its store. In a healthy cluster it visits no volume.
api::RecoveryProgress estimate_recovery_progress(const Context& context);

}  // namespace keel::controller
