#pragma once

#include "control/cluster.h"
#include "controller/database.h"

namespace keel::controller {

// Returns get_cluster_status, with the health of etcd's members and of the controllers. Only a
// Reader of `database` may call it.
control::ClusterStatus get_status_with_control_plane(Database& database, const Context& context);

}  // namespace keel::controller
