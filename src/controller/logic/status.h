#pragma once

#include <set>

#include "control/cluster.h"
#include "control/volume.h"
#include "controller/logic/context.h"

namespace keel::controller {

// The summary has no stripes.
control::VolumeInfo summarize_volume(const Context& context, const VolumeRecord& volume);
control::VolumeInfo describe_volume(const Context& context, const VolumeRecord& volume);
control::VolumePage list_volumes(const Context& context, std::string_view start_after,
                                 std::uint64_t volume_count_max);

control::NodeInfo describe_node(const Context& context, const NodeEntry& node);
std::vector<control::NodeInfo> list_nodes(const Context& context);

control::ClusterStatus get_cluster_status(const Context& context);

// Returns the volumes that are unsettled, have a corrupt member, or have a member on a store that
// `is_affected` accepts. In a healthy cluster this visits no volume.
std::set<VolumeId> find_affected_volumes(const ClusterState& state,
                                         const std::function<bool(const StoreEntry&)>& is_affected);

}  // namespace keel::controller
