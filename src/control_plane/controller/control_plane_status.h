#pragma once

#include "control_plane/api/cluster.h"
#include "control_plane/controller/database/database.h"

namespace keel::controller {

// Returns get_cluster_status, with the health of etcd's members and of the controllers. Only a
// Reader of `database` may call it.
api::ClusterStatus get_status_with_control_plane(Database& database, const Context& context);

}  // namespace keel::controller
