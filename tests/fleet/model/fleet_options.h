#pragma once

#include "control_plane/api/heartbeat.h"
#include "control_plane/api/volume.h"
#include "control_plane/controller/logic/state/policy.h"

namespace keel::fleet {

struct FleetOptions {
  std::uint32_t node_count = 1000;
  std::uint32_t rack_node_count = 25;
  std::uint32_t node_shard_count = 4;
  std::uint64_t node_iops = 240'000;
  std::uint64_t node_bytes = 50'000'000'000'000;
  std::uint32_t volume_count = 100'000;
  std::uint32_t host_volume_count = 15;
  std::uint32_t stores_per_host = controller::Policy{}.stores_per_host;
};

// The volumes are thin: 100,000 of them have 2.2 times the capacity of 1,000 nodes.
inline constexpr double kSpaceOvercommit = 4;

// Nothing listens on the endpoints.
api::Heartbeat make_heartbeat(const FleetOptions& options, std::uint32_t node_index);

// Sizes are log-uniform from 50 GiB to 2 TiB. Of 100 volumes, 13 are performance and 2 premium.
api::CreateVolumeRequest make_volume_request(const FleetOptions& options,
                                             std::uint32_t volume_index);

}  // namespace keel::fleet
