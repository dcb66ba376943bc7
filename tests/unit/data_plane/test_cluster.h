#pragma once

#include <array>
#include <memory>
#include <optional>

#include "data_plane/client/engine.h"
#include "data_plane/media/device_profile.h"
#include "data_plane/shard/shard.h"
#include "data_plane/wire/lease.h"
#include "simulation/world/simulated_device.h"
#include "simulation/world/simulated_network.h"

namespace keel::data_plane_test {

inline constexpr simulation::HostId kClientHost{100};
inline constexpr wire::NodeKey kNodeKey{1, 2, 3};

// One shard on simulated time, which has opened its store when the constructor returns.
class TestNode {
 public:
  TestNode(simulation::EventLoop& loop, simulation::SimulatedNetwork& network,
           simulation::DiskImage& image, std::uint32_t index, std::uint64_t log_bytes,
           const std::optional<media::DeviceProfile>& profile);

  simulation::Process process;
  simulation::NetworkInterface interface;
  BufferPool buffer_pool;
  std::unique_ptr<io::Device> outer_device;  // `device`, or the profile that owns it.
  simulation::SimulatedDevice& device;
  std::unique_ptr<store::Store> store;
  std::unique_ptr<shard::Shard> shard;
};

// Three nodes without a controller. Stripe i has its members on nodes i, i + 1 and i + 2, modulo 3.
class TestCluster {
 public:
  explicit TestCluster(std::uint64_t disk_bytes = std::uint64_t{256} << 20,
                       std::uint64_t log_bytes = 1 << 20,
                       const std::optional<media::DeviceProfile>& profile = {});

  static Endpoint get_endpoint(std::uint32_t node_index);
  static wire::Lease make_lease(std::uint32_t stripe_count, const qos::Settings& settings = {},
                                LeaseEpoch lease_epoch = LeaseEpoch{1},
                                VolumeId volume_id = VolumeId{1});

  TestNode& get_node(std::uint32_t index) { return *nodes_[index]; }
  void kill_node(std::uint32_t index) { nodes_[index].reset(); }
  void start_node(std::uint32_t index);

  simulation::EventLoop loop{1};
  simulation::SimulatedNetwork network{loop, 2};
  std::array<simulation::DiskImage, 3> images;
  client::EngineOptions engine_options{.preallocated_bytes = 0};  // For each new TestClient.

 private:
  std::uint64_t log_bytes_;
  std::optional<media::DeviceProfile> profile_;
  std::array<std::unique_ptr<TestNode>, 3> nodes_;
};

}  // namespace keel::data_plane_test
