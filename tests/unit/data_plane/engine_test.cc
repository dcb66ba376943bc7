// What the client engine promises beyond consistency, which the simulator checks.

#include "data_plane/client/engine.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

using OverlapTest = testing::TestWithParam<std::pair<std::uint32_t, std::uint32_t>>;
INSTANTIATE_TEST_SUITE_P(StripeAndChunkCounts, OverlapTest,
                         testing::Values(std::pair{3, 5}, std::pair{1, 8}, std::pair{32, 200}));

TEST_P(OverlapTest, UnalignedRequestsTakeEffectInSubmissionOrder) {
  const auto [stripe_count, chunk_count] = GetParam();
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(stripe_count)};
  simulation::Random random{1};
  std::vector<std::byte> model(std::size_t{chunk_count} * kChunkBytes);
  std::vector<std::vector<std::byte>> expected;
  for (int index = 1; index <= 250; ++index) {
    const auto operation =
        random.draw_from({Operation::kRead, Operation::kWrite, Operation::kTrim});
    const std::uint64_t alignment = random.draw_from({1U, kBlockBytes});
    const std::uint64_t offset = random.draw_below(model.size() / alignment) * alignment;
    const std::uint64_t length_max = std::min<std::uint64_t>(
        model.size() - offset, operation == Operation::kTrim ? model.size() : 5 * kChunkBytes);
    const std::uint64_t length = random.draw_between(1, length_max / alignment) * alignment;
    ASSERT_TRUE(client.submit(operation, offset, length, index).is_ok());
    const auto range = std::span{model}.subspan(offset, length);
    if (operation == Operation::kWrite) std::ranges::fill(range, static_cast<std::byte>(index));
    if (operation == Operation::kTrim) std::ranges::fill(range, std::byte{});
    expected.emplace_back(range.begin(),
                          operation == Operation::kTrim ? range.begin() : range.end());
  }
  client.wait_for_requests();
  for (std::size_t index = 0; index < expected.size(); ++index) {
    ASSERT_EQ(client.requests[index].code, StatusCode::kOk);
    ASSERT_TRUE(client.requests[index].bytes == expected[index]) << "request " << index;
  }
}

TEST(EngineTest, RejectsRequestsOutsideTheLimits) {
  TestCluster cluster;
  const wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  EXPECT_EQ(client.submit(Operation::kRead, 0, 0).code, StatusCode::kInvalidArgument);
  EXPECT_EQ(client.submit(Operation::kRead, lease.size_bytes - 1, 2).code,
            StatusCode::kInvalidArgument);
  EXPECT_EQ(client.submit(Operation::kTrim, 1, UINT64_MAX).code, StatusCode::kInvalidArgument);
  EXPECT_EQ(client.submit(Operation::kWrite, 0, kTransferBytesMax + 1).code,
            StatusCode::kInvalidArgument);
}

TEST(EngineTest, BlockStatusMergesTheStripes) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(3)};
  client.run(Operation::kWrite, kBlockBytes, 4 * kChunkBytes, 1);
  client.run(Operation::kTrim, 2 * kChunkBytes, kBlockBytes);
  const std::vector<VolumeExtent> expected{{kBlockBytes - 1, false},
                                           {2 * kChunkBytes - kBlockBytes, true},
                                           {kBlockBytes, false},
                                           {2 * kChunkBytes, true},
                                           {kChunkBytes - kBlockBytes + 1, false}};
  EXPECT_EQ(client.run(Operation::kBlockStatus, 1, 5 * kChunkBytes).extents, expected);
}

TEST(EngineTest, NoNodeStoresPlaintext) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  client.run(Operation::kWrite, 0, kChunkBytes, 0x5a);
  ASSERT_GT(cluster.images[0].list_written_blocks().size(), kChunkBlockCount);
  for (const std::uint64_t index : cluster.images[0].list_written_blocks()) {
    std::array<std::byte, kBlockBytes> block;
    ASSERT_TRUE(cluster.images[0].read_block(index, block));
    EXPECT_FALSE(is_filled(std::span{block}.first(64), 0x5a));
  }
}

TEST(EngineTest, AnswersBusyOnceTheCapWouldHoldARequestPastTheDeadline) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1, {.limit_iops = 500})};
  Status status;
  while (status.is_ok()) status = client.submit(Operation::kRead, 0, kBlockBytes);
  EXPECT_EQ(status.code, StatusCode::kBusy);
  EXPECT_NEAR(client.requests.size(), 500, 5);
  cluster.loop.run_for(status.retry_delay);
  EXPECT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
}

// Returns how many of 20 reads the idle replica serves. `write_count` varies the random latencies.
std::uint64_t count_reads_of_idle_replica(int write_count) {
  TestCluster cluster;
  TestClient reader{cluster, TestCluster::make_lease(1)};  // Replicas on nodes 0 and 1.
  reader.run(Operation::kWrite, 0, kBlockBytes, 1);

  wire::Lease lease = TestCluster::make_lease(3);
  lease.stripes = {lease.stripes.back()};  // Replicas on nodes 2 and 0.
  wire::Capability& capability = lease.stripes[0].capability;
  lease.volume_id = capability.volume_id = VolumeId{2};
  capability.stripe_index = 0;
  capability.stripe_count = 1;
  lease.stripes[0].member_signatures.fill(wire::sign_capability(kNodeKey, capability));
  TestClient writer{cluster, lease};
  for (int index = 0; index < write_count; ++index)
    writer.run(Operation::kWrite, 0, kBlockBytes, 1);
  for (std::uint64_t block = 0; block < 4000; ++block) {
    EXPECT_TRUE(writer.submit(Operation::kWrite, block * kBlockBytes, kBlockBytes).is_ok());
  }
  cluster.loop.run_for(2ms);

  for (int index = 0; index < 20; ++index) reader.run(Operation::kRead, 0, kBlockBytes);
  EXPECT_FALSE(writer.requests.back().code.has_value());
  return cluster.get_node(1).shard->get_statistics().read_count;
}

// A latency outlier stops the writer for up to 2 ms, during which no replica is saturated, so one
// run is too small a sample.
TEST(EngineTest, ReadsAvoidAReplicaThatAnotherVolumeSaturates) {
  constexpr int kRunCount = 32;
  std::uint64_t read_count = 0;
  for (int run = 0; run < kRunCount; ++run) read_count += count_reads_of_idle_replica(20 * run);
  EXPECT_GE(read_count, 17 * kRunCount);
}

TEST(EngineTest, ARejoinCopiesOnlyTheBlocksThatChanged) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  client.run(Operation::kWrite, 0, 32 * kChunkBytes, 1);
  cluster.kill_node(1);
  for (int index = 0; index < 20; ++index)
    client.run(Operation::kWrite, index % 10 * kChunkBytes, 4096, 2);
  cluster.start_node(1);
  client.wait_until_clean();
  EXPECT_EQ(cluster.get_node(1).shard->get_statistics().synced_bytes, 10 * kBlockBytes);
  cluster.kill_node(0);
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 9 * kChunkBytes, kBlockBytes).bytes, 2));
}

TEST(EngineTest, AnIdleVolumeClosesItsConnectionsAndResumesWithoutAFailover) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(3)};
  client.run(Operation::kWrite, 0, 3 * kChunkBytes, 1);
  cluster.loop.run_for(40s);
  for (std::uint32_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.get_node(index).shard->get_statistics().connection_count, 0);
  }
  EXPECT_TRUE(is_filled(client.run(Operation::kRead, 0, 3 * kChunkBytes).bytes, 1));
  EXPECT_EQ(client.run(Operation::kWrite, 0, 3 * kChunkBytes, 2).code, StatusCode::kOk);
  EXPECT_EQ(client.get_volume().get_statistics().failover_count, 0);
}

TEST(EngineTest, ReadsBehindWritesOfOneBlockTakeTheirDataWithoutARoundTrip) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  for (int fill = 1; fill <= 50; ++fill) {
    ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes, fill).is_ok());
    ASSERT_TRUE(client.submit(Operation::kRead, 512, 1024).is_ok());
  }
  client.wait_for_requests();
  for (int fill = 1; fill <= 50; ++fill) {
    EXPECT_TRUE(is_filled(client.requests[2 * fill - 1].bytes, fill)) << "fill=" << fill;
  }
  EXPECT_EQ(cluster.get_node(0).shard->get_statistics().read_count, 0);
  EXPECT_EQ(cluster.get_node(1).shard->get_statistics().read_count, 0);
}

TEST(EngineTest, ATakeoverFencesTheFirstHolderAndWritesAtOnce) {
  TestCluster cluster;
  TestClient first{cluster, TestCluster::make_lease(1)};
  first.run(Operation::kWrite, 0, kBlockBytes, 1);
  const TimePoint start_time = cluster.loop.get_time();
  TestClient second{cluster, TestCluster::make_lease(1, {}, LeaseEpoch{2})};
  EXPECT_EQ(first.run(Operation::kWrite, 0, kBlockBytes, 2).code, StatusCode::kFenced);
  EXPECT_EQ(first.submit(Operation::kRead, 0, 1).code, StatusCode::kFenced);
  EXPECT_TRUE(is_filled(second.run(Operation::kRead, 0, kBlockBytes).bytes, 1));
  EXPECT_LT(second.run(Operation::kWrite, 0, kBlockBytes, 3).completion_time - start_time, 10ms);
}

}  // namespace
}  // namespace keel::data_plane_test
