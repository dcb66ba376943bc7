// What the confirmation of reads costs, and whom it waits for.

#include <gtest/gtest.h>

#include <random>

#include "support/known_issue.h"
#include "unit/data_plane/loaded_volume.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

// Returns the packets for each of 5 requests a second, beyond those of the requests and replies.
double measure_extra_packets(std::uint32_t stripe_count, double read_fraction,
                             const simulation::LatencyModel& latency = {.outlier_probability = 0}) {
  constexpr int kRequestCount = 2000;
  TestCluster cluster;
  cluster.network.set_options({.latency = latency});
  TestClient client{cluster, TestCluster::make_lease(stripe_count)};
  simulation::Random random{1};
  std::mt19937_64 arrivals{random.draw()};
  std::uint64_t expected_count = cluster.network.get_packet_count();
  for (int index = 0; index < kRequestCount; ++index) {
    cluster.loop.run_for(std::geometric_distribution<int>{1.0 / 200}(arrivals)*1ms);
    const bool is_read = random.draw_chance(read_fraction);
    client.run(is_read ? Operation::kRead : Operation::kWrite,
               random.draw_below(stripe_count) * kChunkBytes, kBlockBytes);
    expected_count += 4;  // A read has an epoch check, and a write two copies.
  }
  return static_cast<double>(cluster.network.get_packet_count() - expected_count) / kRequestCount;
}

TEST(EpochCheckTest, ALoneReadSendsOneEpochCheck) {
  for (const std::uint32_t stripe_count : {4, 32}) {
    EXPECT_LT(measure_extra_packets(stripe_count, 0.7), 0.4) << stripe_count;
    EXPECT_LT(measure_extra_packets(stripe_count, 1), 0.6) << stripe_count;
  }
}

TEST(EpochCheckTest, LatencyOutliersAddFewPackets) {
  const simulation::LatencyModel latency{.outlier_probability = 0.02};
  double extra_packets_max = 0;
  for (const std::uint32_t stripe_count : {4, 32}) {
    extra_packets_max =
        std::max(extra_packets_max, measure_extra_packets(stripe_count, 0.7, latency));
    EXPECT_LT(measure_extra_packets(stripe_count, 1, latency), 0.6) << stripe_count;
  }
  EXPECT_LT(extra_packets_max, 0.6);
  test::expect_known_issue([&] { EXPECT_LT(extra_packets_max, 0.4); });
}

TEST(EpochCheckTest, TheEpochCheckAddsNoLatency) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(4, {.reservation_iops = 8000})};
  client.run(Operation::kWrite, 0, kBlockBytes);
  cluster.network.set_options({.latency = {1ms, 1ms, 0}, .split_probability = 0});
  for (int index = 0; index < 100; ++index) {
    cluster.loop.run_for(100ms);
    const TimePoint start_time = cluster.loop.get_time();
    const Duration latency =
        client.run(Operation::kRead, 0, kBlockBytes).completion_time - start_time;
    EXPECT_LT(latency, 3ms) << "two round trips take 4 ms";
  }
}

// All round trips vary from 0.8 to 2.8 ms, and those of one node become 4 ms longer.
TEST(EpochCheckTest, ReadsAndTheirChecksAvoidTheSlowestMemberOnANetworkWithJitter) {
  TestCluster cluster;
  cluster.network.set_options({.latency = {400us, 1400us, 0}});
  LoadedVolume volume{cluster, VolumeId{1}, {.reservation_iops = 2000}, 5ms};
  volume.set_load({.rate_iops = 300, .read_share = 0.7});
  cluster.loop.run_for(1s);
  cluster.network.set_host_link(simulation::HostId{0}, {.delay = 2ms});
  cluster.loop.run_for(1s);
  volume.take_result();
  cluster.loop.run_for(3s);
  EXPECT_LT(get_quantile(volume.take_result().read_latencies, 0.95) / 1us, 3500);
}

// A round trip takes 2 ms. The check of the second read confirms the first one too.
TEST(EpochCheckTest, AReadThatFollowsAWriteSharesTheNextConfirmation) {
  TestCluster cluster;
  cluster.network.set_options({.latency = {1ms, 1ms, 0}, .split_probability = 0});
  TestClient client{cluster, TestCluster::make_lease(1, {.reservation_iops = 8000})};
  client.run(Operation::kWrite, 0, kBlockBytes);
  cluster.loop.run_for(1s);
  const TimePoint start_time = cluster.loop.get_time();
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes).is_ok());
  cluster.loop.run_for(100us);
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  const TestRequest& follower = client.requests.back();
  cluster.loop.run_for(100us);
  client.run(Operation::kRead, kBlockBytes, kBlockBytes);
  cluster.loop.run_for(1s);
  EXPECT_EQ(follower.code, StatusCode::kOk);
  EXPECT_LT((follower.completion_time - start_time) / 1us, 3500) << "two round trips take 4 ms";
}

TEST(EpochCheckTest, AReadAfterAnIdlePeriodDoesNotWaitForTheOtherReplica) {
  Duration shortest_latency = Duration::max();
  // One of the two reads goes to the replica that is not paused.
  for (const std::uint32_t paused_node_index : {0, 1}) {
    TestCluster cluster;
    TestClient client{cluster, TestCluster::make_lease(1)};
    cluster.loop.run_for(5s);
    cluster.get_node(paused_node_index).process.set_paused(true);
    const TimePoint start_time = cluster.loop.get_time();
    const TestRequest& read = client.run(Operation::kRead, 0, kBlockBytes);
    shortest_latency = std::min(shortest_latency, read.completion_time - start_time);
  }
  EXPECT_LT(shortest_latency, 2ms);
}

TEST(EpochCheckTest, AReadCompletesOnAVerySlowNetwork) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  client.run(Operation::kWrite, 0, kBlockBytes);
  cluster.network.set_options({.latency = {.minimum = 800ms, .maximum = 800ms}});
  cluster.loop.run_for(5s);
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  cluster.loop.run_for(20s);
  EXPECT_EQ(client.requests.back().code, StatusCode::kOk);
}

}  // namespace
}  // namespace keel::data_plane_test
