// A node returns after it has missed 64 MiB, while reads saturate the shards or not.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint32_t kTargetIndex = 1;

// The lowest and the highest number of blocks in any second.
struct RateRange {
  std::uint64_t minimum = UINT64_MAX;
  std::uint64_t maximum = 0;
};

class RecoveryBudgetTest : public testing::Test {
 protected:
  void start_resync(std::uint32_t stripe_count, const RecoveryBudget& source_budget,
                    const RecoveryBudget& target_budget) {
    client.emplace(cluster, TestCluster::make_lease(stripe_count, {.weight = qos::kWeightMax}));
    cluster.kill_node(kTargetIndex);
    client->run(Operation::kWrite, 0, kTransferBytesMax, 1);
    client->run(Operation::kWrite, kTransferBytesMax, kTransferBytesMax, 1);
    client->requests.clear();
    cluster.start_node(kTargetIndex);
    for (std::uint32_t index = 0; index < 3; ++index) {
      get_shard(index).set_recovery_budget(index == kTargetIndex ? target_budget : source_budget);
    }
  }

  shard::Shard& get_shard(std::uint32_t index) { return *cluster.get_node(index).shard; }

  // Observes the sum of all shards' counters from its next change on, while `depth` reads of 64 KiB
  // are outstanding.
  RateRange measure_rates(std::uint64_t ShardStatistics::*counter, std::size_t depth = 0) {
    constexpr std::size_t kWindowStepCount = 1000;
    const auto count_blocks = [&] {
      std::uint64_t bytes = 0;
      for (std::uint32_t index = 0; index < 3; ++index)
        bytes += get_shard(index).get_statistics().*counter;
      return bytes / kBlockBytes;
    };
    std::vector<std::uint64_t> counts{count_blocks()};
    for (int step = 0; step < 5000 && counts.size() < kWindowStepCount * 5 / 4; ++step) {
      while (!client->requests.empty() && client->requests.front().code)
        client->requests.pop_front();
      while (client->requests.size() < depth) {
        EXPECT_TRUE(client->submit(Operation::kRead, 0, kChunkBytes).is_ok());
      }
      cluster.loop.run_for(1ms);
      if (count_blocks() > counts.front()) counts.push_back(count_blocks());
    }
    EXPECT_GT(counts.size(), kWindowStepCount);
    RateRange range;
    for (std::size_t end = kWindowStepCount; end < counts.size(); ++end) {
      const std::uint64_t count = counts[end] - counts[end - kWindowStepCount];
      range = {std::min(range.minimum, count), std::max(range.maximum, count)};
    }
    return range;
  }

  TestCluster cluster;
  std::optional<TestClient> client;
};

TEST_F(RecoveryBudgetTest, ASourceKeepsBothBoundsFromItsFirstSecondAndAfterAChange) {
  start_resync(1, {4000, 4000}, {1000, 100'000});
  RateRange range = measure_rates(&ShardStatistics::sync_sent_bytes);
  EXPECT_GE(range.minimum, 4000);
  EXPECT_LE(range.maximum, 4200);

  get_shard(0).set_recovery_budget({2000, 2000});
  range = measure_rates(&ShardStatistics::sync_sent_bytes);
  EXPECT_GE(range.minimum, 2000);
  EXPECT_LE(range.maximum, 2100);
}

TEST_F(RecoveryBudgetTest, ATargetReceivesOnlyItsLimitFromManyFasterSyncs) {
  start_resync(kStripeCountMax, {1000, 100'000}, {4000, 4000});
  EXPECT_LE(measure_rates(&ShardStatistics::sync_sent_bytes).maximum, 4200);
  const RateRange range = measure_rates(&ShardStatistics::synced_bytes);
  EXPECT_GE(range.minimum, 4000);
  EXPECT_LE(range.maximum, 4200);
  client->wait_until_clean();
}

TEST_F(RecoveryBudgetTest, ASaturatedSourceGivesTheReservationAndLittleMore) {
  start_resync(1, {4000, 50'000}, {1000, 100'000});
  // One credit window saturates a device this slow.
  cluster.get_node(0).device.set_options({.latency = {.minimum = 2ms, .maximum = 3ms}});
  const RateRange range = measure_rates(&ShardStatistics::sync_sent_bytes, 64);
  EXPECT_GE(range.minimum, 4000);
  EXPECT_LE(range.maximum, 6000);
}

}  // namespace
}  // namespace keel::data_plane_test
