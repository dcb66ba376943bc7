// Which members a holder leaves, and how soon.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

TEST(FailoverTest, APausedNodeStallsAWriteForLessThan100MsAndAPausedClientEvictsNobody) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes, 1).is_ok());
  cluster.loop.run_for(20us);
  client.get_process().set_paused(true);
  cluster.loop.run_for(1s);
  client.get_process().set_paused(false);
  client.wait_for_requests();
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
  EXPECT_EQ(client.get_volume().get_statistics().bypass_count, 0);

  cluster.get_node(0).process.set_paused(true);
  const TimePoint start_time = cluster.loop.get_time();
  EXPECT_LT(client.run(Operation::kWrite, 0, kBlockBytes, 2).completion_time - start_time, 100ms);
  EXPECT_EQ(client.get_volume().get_statistics().bypass_count, 1);
  cluster.loop.run_for(2900ms);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
  cluster.loop.run_for(310ms);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 1);
}

// For some `read_count`, the last read goes to the silent replica, because the other has no credit.
TEST(FailoverTest, NoReadOfABurstWaitsForAReplicaThatIsAlreadySilent) {
  for (std::uint64_t read_count = 1; read_count <= 20; ++read_count) {
    TestCluster cluster;
    TestClient client{cluster, TestCluster::make_lease(2)};
    cluster.get_node(1).process.set_paused(true);  // A replica of both stripes.
    client.run(Operation::kWrite, kChunkBytes, kBlockBytes, 1);
    cluster.loop.run_for(200ms);

    const TimePoint start_time = cluster.loop.get_time();
    for (std::uint64_t index = 0; index < read_count; ++index)
      ASSERT_TRUE(client.submit(Operation::kRead, 2 * index * kChunkBytes, kChunkBytes).is_ok());
    client.wait_for_requests();
    EXPECT_LT((cluster.loop.get_time() - start_time) / 1ms, 100) << "read_count=" << read_count;
  }
}

// Pauses `process` for 35 of every 45 ms, which is less than the ping timeout, while writes arrive.
void throttle_process(TestCluster& cluster, TestClient& client, simulation::Process& process,
                      Duration duration) {
  for (const TimePoint end = cluster.loop.get_time() + duration; cluster.loop.get_time() < end;) {
    ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes, 1).is_ok());
    cluster.loop.run_for(20us);
    process.set_paused(true);
    cluster.loop.run_for(35ms);
    process.set_paused(false);
    cluster.loop.run_for(10ms);
  }
}

TEST(FailoverTest, AThrottledNodeStaysOutOfThePairAndAThrottledClientEvictsNobody) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  throttle_process(cluster, client, client.get_process(), 10s);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);

  throttle_process(cluster, client, cluster.get_node(0).process, 3s);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 1);
  const std::uint64_t write_count = cluster.get_node(0).shard->get_statistics().write_count;
  throttle_process(cluster, client, cluster.get_node(0).process, 60s);
  EXPECT_EQ(cluster.get_node(0).shard->get_statistics().write_count, write_count);

  client.wait_until_clean();
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 1);
}

TEST(FailoverTest, OneLongPauseDoesNotCountAsThrottling) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  for (int round = 0; round < 3; ++round) {
    cluster.get_node(0).process.set_paused(true);
    cluster.loop.schedule(2s, [&] { cluster.get_node(0).process.set_paused(false); });
    client.run(Operation::kWrite, 0, kBlockBytes, 1);
    cluster.loop.run_for(2100ms);
  }
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
}

TEST(FailoverTest, AStallingWitnessStillReplacesASilentReplica) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(3)};
  simulation::Process& slow_process = cluster.get_node(0).process;  // The witness of stripe 1.
  throttle_process(cluster, client, slow_process, 3s);
  ASSERT_EQ(client.get_volume().get_statistics().failover_count, 2);

  cluster.get_node(1).process.set_paused(true);
  const TimePoint start_time = cluster.loop.get_time();
  const TestRequest& write = client.run(Operation::kWrite, kChunkBytes, kBlockBytes, 2);
  EXPECT_LT(write.completion_time - start_time, 100ms);
}

// Returns the latency of a write that arrives as the device of `node_index` stops for `duration`.
Duration stall_device(TestCluster& cluster, TestClient& client, std::uint32_t node_index,
                      Duration duration) {
  const TimePoint start_time = cluster.loop.get_time();
  cluster.get_node(node_index).device.set_hung(true);
  EXPECT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes, 1).is_ok());
  cluster.loop.run_for(duration);
  cluster.get_node(node_index).device.set_hung(false);
  client.wait_for_requests();
  return client.requests.back().completion_time - start_time;
}

TEST(FailoverTest, AHungDeviceStallsAWriteForLessThan100Ms) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  EXPECT_LT(stall_device(cluster, client, 0, 5s), 100ms);
}

TEST(FailoverTest, ADeviceThatTakes10MsForEveryRequestStaysOutOfThePair) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  simulation::SimulatedDevice& device = cluster.get_node(0).device;
  device.set_options({.latency = {.minimum = 10ms, .maximum = 10ms}});
  for (int index = 0; index < 2000; ++index) {
    const TimePoint start_time = cluster.loop.get_time();
    const TestRequest& write = client.run(Operation::kWrite, 0, kBlockBytes, 1);
    ASSERT_TRUE(index < 40 || write.completion_time - start_time < 10ms) << index;
    cluster.loop.run_for(10ms);
  }
  device.set_options({.latency = {.outlier_probability = 0.3, .outlier_maximum = 20ms}});
  client.wait_until_clean();
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 1);
}

TEST(FailoverTest, AStripeStaysCleanIfAllDevicesStallInTurnAndStillLeavesAHungOne) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  for (std::uint32_t index = 0; index < 300; ++index) {
    stall_device(cluster, client, index % 3, 80ms);
    cluster.loop.run_for(120ms);
    ASSERT_TRUE(index < 30 || client.get_volume().get_report().stripes[0].is_clean) << index;
  }
  EXPECT_LT(stall_device(cluster, client, 0, 5s), 600ms);
}

}  // namespace
}  // namespace keel::data_plane_test
