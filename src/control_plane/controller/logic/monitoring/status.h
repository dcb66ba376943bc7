#pragma once

#include <set>

#include "control_plane/api/cluster.h"
#include "control_plane/api/volume.h"
#include "control_plane/controller/logic/monitoring/volume_page.h"
#include "control_plane/controller/logic/state/context.h"

namespace keel::controller {

// The summary has no stripes.
api::VolumeInfo summarize_volume(const Context& context, const VolumeRecord& volume);
api::VolumeInfo describe_volume(const Context& context, const VolumeRecord& volume);
api::VolumePage list_volumes(const Context& context, const PageRequest& request);

api::NodeInfo describe_node(const Context& context, const NodeEntry& node);
std::vector<api::NodeInfo> list_nodes(const Context& context);

api::ClusterStatus get_cluster_status(const Context& context);

// Returns the volumes that are unsettled, have a corrupt member, or have a member on a store that
// `is_affected` accepts. In a healthy cluster this visits no volume.
std::set<VolumeId> find_affected_volumes(const ClusterState& state,
                                         const std::function<bool(const StoreEntry&)>& is_affected);

}  // namespace keel::controller
