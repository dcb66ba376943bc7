#pragma once

#include <cstddef>
#include <cstdint>

#include "node/node_config.h"

namespace keel::node {

// Returns the highest capacity of the core of `shard`, whose interface has an MTU of `mtu_bytes`.
//
// The calibration has warm caches and several requests in each packet. With hundreds of clients
// each request arrives alone, and most of its time is that of its packets.
std::uint64_t get_core_iops_max(NetworkKind network, const ShardConfig& shard,
                                std::size_t mtu_bytes);

}  // namespace keel::node
