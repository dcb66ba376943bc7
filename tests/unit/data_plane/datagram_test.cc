// Lone requests in datagrams, with a real engine and real shards on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

class DatagramTest : public testing::Test {
 protected:
  static constexpr int kRoundCount = 300;

  // Each round overwrites one block several times at once, and reads it. Returns the latencies of
  // the rounds in ascending order.
  std::vector<Duration> run_rounds(int write_count_max = 1) {
    std::vector<Duration> latencies;
    for (int round = 0; round < kRoundCount; ++round) {
      const TimePoint start_time = cluster_.loop.get_time();
      for (int index = 0; index <= round % write_count_max; ++index) {
        const std::uint64_t length_bytes = index % 7 == 6 ? kChunkBytes : kBlockBytes;
        EXPECT_TRUE(client_.submit(Operation::kWrite, 0, length_bytes, ++fill_).is_ok());
        cluster_.loop.run_for(30us);
      }
      client_.wait_for_requests();
      EXPECT_TRUE(is_filled(client_.run(Operation::kRead, 0, kBlockBytes).bytes, fill_));
      latencies.push_back(cluster_.loop.get_time() - start_time);
      client_.requests.clear();
    }
    std::ranges::sort(latencies);
    EXPECT_EQ(client_.get_volume().get_statistics().failover_count, 0);
    return latencies;
  }

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(1, {.reservation_iops = 8000})};
  int fill_ = 0;
};

TEST_F(DatagramTest, LoneRequestAndItsReplyAreOneDatagramEach) {
  cluster_.network.set_options({.latency = {.outlier_probability = 0}});
  cluster_.loop.run_for(4s);  // The search for the MTU repeats probes that others have overtaken.
  const std::uint64_t initial_count = cluster_.network.get_datagram_count();
  run_rounds();
  // A round has two copies of a write, one read and its epoch check.
  EXPECT_NEAR(cluster_.network.get_datagram_count() - initial_count, 8 * kRoundCount, 60);
}

TEST_F(DatagramTest, LossReorderingAndReplayKeepTheWriteOrderAndCauseNoFailover) {
  cluster_.network.set_options(
      {.datagram_loss_probability = 0.1, .datagram_replay_probability = 0.3});
  run_rounds(/*write_count_max=*/20);
}

TEST_F(DatagramTest, RareLossIsRepairedWithin4Ms) {
  cluster_.network.set_options(
      {.latency = {.outlier_probability = 0}, .datagram_loss_probability = 0.001});
  EXPECT_LT(run_rounds().back() / 1us, 4000);
}

TEST_F(DatagramTest, RareLossCostsAboutAMillisecond) {
  // The default device adds up to 2 ms to one request in 50, with or without a loss.
  for (std::uint32_t index = 0; index < 3; ++index)
    cluster_.get_node(index).device.set_options({.latency = {.outlier_probability = 0}});
  cluster_.network.set_options(
      {.latency = {.outlier_probability = 0}, .datagram_loss_probability = 0.001});
  Duration latency_max{};
  for (int count = 0; count < 10; ++count) latency_max = std::max(latency_max, run_rounds().back());
  EXPECT_LT(latency_max / 1us, 2000);
}

TEST_F(DatagramTest, BlockedPathLeavesEverythingToTheStreamUntilItWorksAgain) {
  cluster_.network.set_options({.datagram_loss_probability = 1});
  EXPECT_LT(run_rounds()[kRoundCount / 2] / 1us, 700);

  cluster_.network.set_options({});
  cluster_.loop.run_for(2s);
  const std::uint64_t initial_count = cluster_.network.get_datagram_count();
  run_rounds();
  EXPECT_GT(cluster_.network.get_datagram_count() - initial_count, 5 * kRoundCount);
}

}  // namespace
}  // namespace keel::data_plane_test
