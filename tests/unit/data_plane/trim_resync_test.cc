// A node returns after it has missed scattered trims.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint32_t kTargetIndex = 1;
constexpr std::uint64_t kTrimCount = 3000;
constexpr std::uint64_t kStrideBytes = 256 << 10;
constexpr std::uint64_t kRecoveryIops = 1000;

class TrimResyncTest : public testing::Test {
 protected:
  TrimResyncTest() {
    // A replica stores trims only in a leaf that has had data.
    for (std::uint64_t offset = 3 * kStrideBytes; offset <= kLastOffsetBytes; offset += 1 << 20)
      client_.run(Operation::kWrite, offset, kBlockBytes, 1);
    cluster_.kill_node(kTargetIndex);
    for (std::uint64_t index = 0; index < kTrimCount; ++index)
      client_.run(Operation::kTrim, index * kStrideBytes, kBlockBytes);
  }

  void start_target() {
    cluster_.start_node(kTargetIndex);
    cluster_.get_node(kTargetIndex).shard->set_recovery_budget({kRecoveryIops, kRecoveryIops});
  }

  // Returns the number of trims that the recovery budget allows until the volume is clean.
  std::uint64_t measure_resync_budget() {
    const TimePoint start_time = cluster_.loop.get_time();
    client_.wait_until_clean();
    return (cluster_.loop.get_time() - start_time) * kRecoveryIops / 1s;
  }

  static constexpr std::uint64_t kLastOffsetBytes = (kTrimCount - 1) * kStrideBytes;

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(1)};
};

TEST_F(TrimResyncTest, EachTrimCountsAsABlockOfTheRecoveryBudget) {
  start_target();
  const std::uint64_t budget = measure_resync_budget();
  EXPECT_GE(budget, kTrimCount * 9 / 10);
  EXPECT_LE(budget, kTrimCount * 3 / 2);

  cluster_.kill_node(0);
  EXPECT_TRUE(is_filled(client_.run(Operation::kRead, kLastOffsetBytes, kBlockBytes).bytes, 0));
}

TEST_F(TrimResyncTest, AnInterruptedSyncDoesNotMergeItsTrimsAgain) {
  start_target();
  cluster_.loop.run_for(2500ms);
  cluster_.kill_node(kTargetIndex);
  start_target();
  EXPECT_LE(measure_resync_budget(), kTrimCount * 2 / 3);
}

TEST(RepeatedTrimTest, TrimmedDataDoesNotReturnFromAStaleReplica) {
  constexpr std::uint64_t kOffsetBytes = 8 << 20;
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  const auto run_request = [&](Operation operation, std::uint64_t offset_bytes) {
    ASSERT_EQ(client.run(operation, offset_bytes, kBlockBytes, 7).code, StatusCode::kOk);
  };
  cluster.kill_node(0);
  run_request(Operation::kWrite, kOffsetBytes);
  run_request(Operation::kWrite, 0);  // It settles the previous write.
  run_request(Operation::kTrim, kOffsetBytes);
  cluster.kill_node(1);

  // Node 0 copies the trim from the witness, and never gets the write.
  cluster.start_node(0);
  run_request(Operation::kTrim, kOffsetBytes);
  run_request(Operation::kWrite, 0);
  cluster.loop.run_for(5s);

  cluster.start_node(1);
  client.wait_until_clean();
  cluster.kill_node(0);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, kOffsetBytes, kBlockBytes).bytes, 0));
}

}  // namespace
}  // namespace keel::data_plane_test
