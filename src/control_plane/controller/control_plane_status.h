#pragma once

#include "control_plane/api/cluster.h"
#include "control_plane/controller/database/database.h"
#include "control_plane/controller/logic/monitoring/releases.h"

namespace keel::controller {

// Only a Planner or a Reader of `database` may call it.
std::vector<Daemon> list_daemons(Database& database, const Context& context);

// Returns get_cluster_status, with the health of etcd's members and of the controllers. Only a
// Reader of `database` may call it.
api::ClusterStatus get_status_with_control_plane(Database& database, const Context& context);

}  // namespace keel::controller
