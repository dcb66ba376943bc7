// All data that a stale replica receives, against the limit of its shard's recovery budget.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/data_plane/busiest_second.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint32_t kTargetIndex = 1;
constexpr std::int64_t kLimitIops = 1000;

// Returns the most blocks that are synced or forwarded in any of three seconds of a resync, during
// which the volume writes `write_iops` blocks a second. That is zero or a divisor of 1,000.
std::int64_t count_received_blocks(std::uint64_t write_iops) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  cluster.kill_node(kTargetIndex);
  client.run(Operation::kWrite, 0, 16 << 20, 1);
  cluster.start_node(kTargetIndex);
  shard::Shard& shard = *cluster.get_node(kTargetIndex).shard;
  shard.set_recovery_budget({kLimitIops / 4, kLimitIops});
  std::vector<TimePoint> times;
  for (std::uint64_t index = 0; index < 3000; ++index) {
    if (write_iops > 0 && index % (1000 / write_iops) == 0) {
      EXPECT_TRUE(
          client.submit(Operation::kWrite, (64 << 20) + index * kBlockBytes, kBlockBytes).is_ok());
    }
    cluster.loop.run_for(1ms);
    const ShardStatistics statistics = shard.get_statistics();
    times.resize((statistics.synced_bytes + statistics.forwarded_bytes) / kBlockBytes,
                 cluster.loop.get_time());
  }
  EXPECT_GT(times.size(), 2 * kLimitIops);
  return count_busiest_second(std::move(times));
}

TEST(RecoveryLimitTest, SyncStaysWithinTheLimit) {
  EXPECT_LE(count_received_blocks(/*write_iops=*/0), kLimitIops);
}

TEST(RecoveryLimitTest, SyncYieldsToForwardedWrites) {
  EXPECT_LE(count_received_blocks(/*write_iops=*/500), 1.05 * kLimitIops);
}

// The sync keeps its reservation, so only delaying the volume's writes could keep the limit.
TEST(RecoveryLimitTest, ForwardedWritesCountAgainstTheLimit) {
  const std::int64_t block_count = count_received_blocks(/*write_iops=*/kLimitIops);
  EXPECT_GE(block_count, kLimitIops + kLimitIops / 4);
  EXPECT_LE(block_count, 1.1 * 1.25 * kLimitIops);
  test::allow_known_issue([&] { EXPECT_LE(block_count, 1.05 * kLimitIops); });
}

// Two thirds of the stripes have a replica on the target, and their writes together exceed its
// limit. If all were forwarded at once, their syncs would share the reservation, and take 5 s.
TEST(RecoveryLimitTest, BusyStripesRejoinInTurn) {
  constexpr std::uint32_t kStripeCount = 12;
  constexpr std::uint64_t kBlockCount = kStripeCount * 4 * kChunkBlockCount;
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(kStripeCount)};
  cluster.kill_node(kTargetIndex);
  client.run(Operation::kWrite, 0, kBlockCount * kBlockBytes, 1);
  cluster.start_node(kTargetIndex);
  cluster.get_node(kTargetIndex).shard->set_recovery_budget({kLimitIops / 20, kLimitIops});
  simulation::Random random{1};
  const TimePoint start_time = cluster.loop.get_time();
  while (!std::ranges::all_of(client.get_volume().get_report().stripes,
                              &wire::StripeReport::is_clean)) {
    ASSERT_LT((cluster.loop.get_time() - start_time) / 1ms, 2500);
    const std::uint64_t block_index = kBlockCount + random.draw_below(kBlockCount / 4);
    ASSERT_TRUE(client.submit(Operation::kWrite, block_index * kBlockBytes, kBlockBytes).is_ok());
    cluster.loop.run_for(500us);
    while (!client.requests.empty() && client.requests.front().code) client.requests.pop_front();
  }
}

}  // namespace
}  // namespace keel::data_plane_test
