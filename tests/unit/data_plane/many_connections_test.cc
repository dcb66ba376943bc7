// A node is killed while each shard has 2,000 connections.

#include <gtest/gtest.h>

#include "support/frame_client.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr std::size_t kConnectionCount = 2000;
// A killed process is silent until the kernel has freed its memory and closed its sockets.
constexpr Duration kExitTime = 30ms;

class ManyConnectionsTest : public testing::Test {
 protected:
  ManyConnectionsTest() { cluster_.network.set_options({.latency = {.outlier_probability = 0}}); }

  void add_volumes(std::size_t volume_count, std::uint64_t reservation_iops, Duration p99_budget) {
    while (volumes_.size() < volume_count) {
      volumes_.emplace_back(cluster_, VolumeId{1 + volumes_.size()},
                            qos::Settings{.reservation_iops = reservation_iops}, p99_budget,
                            LoadedVolumeOptions{.working_set_bytes = 3 * kChunkBytes});
    }
  }

  // Returns the requests of the second in which a node is killed.
  LoadedVolume::Result run_kill(const Load& load) {
    // Each simulated client slows every step of the simulation, so most are only connections.
    idle_process_.add_poller(idle_interface_);
    idle_process_.add_poller(idle_core_);
    idle_core_.run_timers(cluster_.loop.get_time());
    for (std::size_t index = 0; index < 3 * kConnectionCount; ++index) {
      idle_connections_.emplace_back(idle_client_, idle_buffers_,
                                     TestCluster::get_endpoint(index % 3), nullptr);
      cluster_.loop.run_for(100us);
    }
    cluster_.loop.run_for(100ms);
    EXPECT_TRUE(std::ranges::all_of(idle_connections_, &test::FrameClient::is_connected));
    for (LoadedVolume& volume : volumes_) volume.set_load(load);
    cluster_.loop.run_for(300ms);
    for (LoadedVolume& volume : volumes_) volume.take_result();
    cluster_.get_node(0).process.set_paused(true);
    cluster_.loop.run_for(kExitTime);
    cluster_.kill_node(0);
    cluster_.loop.run_for(1s - kExitTime);
    LoadedVolume::Result all;
    for (LoadedVolume& volume : volumes_) {
      const LoadedVolume::Result result = volume.take_result();
      std::ranges::copy(result.read_latencies, std::back_inserter(all.read_latencies));
      std::ranges::copy(result.write_latencies, std::back_inserter(all.write_latencies));
    }
    return all;
  }

  TestCluster cluster_{std::uint64_t{512} << 20, 16 << 20, media::kNvmeProfile};
  simulation::NetworkInterface idle_interface_{cluster_.network, kClientHost};
  simulation::Process idle_process_{cluster_.loop};
  qos::CoreScheduler idle_core_;
  BufferPool idle_buffers_;
  rpc::Client idle_client_{idle_core_, idle_buffers_, idle_interface_, {}};
  std::deque<test::FrameClient> idle_connections_;
  std::deque<LoadedVolume> volumes_;
};

TEST_F(ManyConnectionsTest, BusyClientKeepsItsBudgetWhenANodeIsKilled) {
  add_volumes(1, /*reservation_iops=*/8000, /*p99_budget=*/1ms);
  const auto result = run_kill({.rate_iops = 4000, .read_share = 0.3});
  EXPECT_LE(get_quantile(result.read_latencies, 0.99) / 1us, 1000);
  EXPECT_LE(get_quantile(result.write_latencies, 0.99) / 1us, 1000);
}

// Each of the three stripes has the killed node in another slot.
TEST_F(ManyConnectionsTest, NoReadWaitsForTheConfirmationOfAKilledNode) {
  add_volumes(1, /*reservation_iops=*/8000, /*p99_budget=*/1ms);
  const auto result = run_kill({.rate_iops = 4000, .read_share = 1});
  EXPECT_LE(get_quantile(result.read_latencies, 1) / 1us, 3000);
}

TEST_F(ManyConnectionsTest, ClientsWithFewRequestsKeepTheirBudgetWhenANodeIsKilled) {
  add_volumes(40, /*reservation_iops=*/200, /*p99_budget=*/5ms);
  const auto result = run_kill({.rate_iops = 100});
  ASSERT_GT(result.write_latencies.size(), 3500);
  EXPECT_LE(get_quantile(result.write_latencies, 0.99) / 1us, 5000);
}

}  // namespace
}  // namespace keel::data_plane_test
