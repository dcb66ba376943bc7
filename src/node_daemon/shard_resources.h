#pragma once

#include <vector>

#include "media/backing_file.h"
#include "node_daemon/node_config.h"
#include "qos/cost_model.h"

namespace keel::node_daemon {

// One shard's share of the node's hardware.
struct ShardResources {
  media::DeviceOptions device_options;
  qos::CostModel cost_model;
  std::uint64_t capacity_iops = 0;       // What admission books against.
  std::uint64_t overcommitted_iops = 0;  // The part of it that comes from capacity_iops_min.
};

// Measures the CPU and each disk, and splits a disk's rates and a file system's space equally among
// their shards. The result is in the order of node.shards. Throws Error.
std::vector<ShardResources> determine_resources(const NodeConfig& node,
                                                const std::vector<unsigned>& background_cpus);

}  // namespace keel::node_daemon
