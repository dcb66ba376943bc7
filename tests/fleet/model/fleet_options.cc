#include "fleet/model/fleet_options.h"

#include <fmt/core.h>

#include <cmath>
#include <random>

namespace keel::fleet {

api::Heartbeat make_heartbeat(const FleetOptions& options, std::uint32_t node_index) {
  api::Heartbeat heartbeat{
      .node_name = fmt::format("node-{}", node_index),
      .failure_domain = fmt::format("rack-{}", node_index / options.rack_node_count),
      .instance_id = 1};
  for (std::uint64_t index = 0; index < options.node_shard_count; ++index) {
    heartbeat.stores.push_back(
        {.store_id = StoreId{1 + index + std::uint64_t{node_index} * options.node_shard_count},
         .endpoint = parse_endpoint("127.0.0.1:1"),
         .capacity_iops = options.node_iops / options.node_shard_count,
         .capacity_bytes = options.node_bytes / options.node_shard_count});
  }
  return heartbeat;
}

api::CreateVolumeRequest make_volume_request(const FleetOptions& options,
                                             std::uint32_t volume_index) {
  std::mt19937_64 random{volume_index};
  const double size_gib = 50 * std::pow(2048.0 / 50, std::uniform_real_distribution{}(random));
  const std::uint64_t percentile = random() % 100;
  // The creations of this many hosts are interleaved at random.
  constexpr std::uint32_t kConcurrentHostCount = 20;
  const std::uint32_t host_index =
      volume_index / options.host_volume_count + random() % kConcurrentHostCount;
  return {.name = fmt::format("volume-{}", volume_index),
          .size_bytes = static_cast<std::uint64_t>(size_gib) << 30,
          .tier = percentile < 85   ? "standard"
                  : percentile < 98 ? "performance"
                                    : "premium",
          .request_id = fmt::format("{:016x}{:016x}", random(), volume_index),
          .host_name = fmt::format("host-{}", host_index)};
}

}  // namespace keel::fleet
