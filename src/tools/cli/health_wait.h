#pragma once

#include "common/base/time.h"
#include "control_plane/api/cluster.h"

namespace keel::cli {

// Returns the first healthy status that every node and controller has confirmed since the call, or
// else the first unhealthy one after `timeout`. A timeout of zero needs no confirmation. The status
// includes the problems of this host's agent.
api::ClusterStatus wait_for_healthy_status(Duration timeout);

}  // namespace keel::cli
