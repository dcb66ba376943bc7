// What the confirmation of reads costs, and whom it waits for.

#include <gtest/gtest.h>

#include <random>

#include "support/known_issue.h"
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

TEST(ReadLeaseTest, ALoneReadSendsOneEpochCheck) {
  for (const std::uint32_t stripe_count : {4, 32}) {
    EXPECT_LT(measure_extra_packets(stripe_count, 0.7), 0.4) << stripe_count;
    EXPECT_LT(measure_extra_packets(stripe_count, 1), 0.6) << stripe_count;
  }
}

TEST(ReadLeaseTest, LatencyOutliersAddFewPackets) {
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

TEST(ReadLeaseTest, TheEpochCheckAddsNoLatency) {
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

TEST(ReadLeaseTest, AReadAfterAnIdlePeriodDoesNotWaitForTheOtherReplica) {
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

TEST(ReadLeaseTest, AReadCompletesOnAVerySlowNetwork) {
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
