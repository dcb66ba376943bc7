// Read errors of devices that lose no byte, and bad sectors.

#include <gtest/gtest.h>

#include "simulation/world/map_pages.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

// With readable superblocks, only its duration tells the fault from bad sectors.
constexpr simulation::DeviceOptions kFailingReads{.readable_bytes = 2 * kBlockBytes};

// Nodes 0 and 1 have the replicas.
class ReadErrorTest : public testing::Test {
 protected:
  ReadErrorTest() {
    client_.run(Operation::kWrite, 0, kChunkBytes, 1);
    settle_writes();
  }

  // The stores then have the writes in their map pages.
  void settle_writes() {
    for (int count = 0; count < 2; ++count) client_.run(Operation::kRead, 0, kBlockBytes);
    cluster_.loop.run_for(5s);
  }

  // The restart empties the map cache.
  void restart_with_failing_reads(std::uint32_t node_index) {
    cluster_.kill_node(node_index);
    cluster_.start_node(node_index);
    cluster_.get_node(node_index).device.set_options(kFailingReads);
  }

  void expect_content(std::uint64_t first_block, std::uint64_t block_count, int fill) {
    const TestRequest& read =
        client_.run(Operation::kRead, first_block * kBlockBytes, block_count * kBlockBytes, 9);
    EXPECT_EQ(read.code, StatusCode::kOk);
    EXPECT_TRUE(is_filled(read.bytes, fill)) << "first_block=" << first_block;
  }

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(1, {}, LeaseEpoch{1}, VolumeId{2})};
};

TEST_F(ReadErrorTest, SyncCopiesTheBlocksOfAPageThatItsTargetCannotRead) {
  // The scrubbers stay on this volume, and so neither cache nor report the other's page.
  TestClient{cluster_, TestCluster::make_lease(1)}.run(Operation::kWrite, 0, 4 << 20, 1);
  cluster_.kill_node(1);
  client_.run(Operation::kWrite, 0, kChunkBytes, 2);
  // The target receives a forwarded write before its sync reaches the source.
  cluster_.network.block_link(simulation::HostId{1}, simulation::HostId{0});
  cluster_.start_node(1);
  while (cluster_.get_node(1).shard->get_statistics().forwarded_bytes == 0) {
    client_.run(Operation::kWrite, kChunkBytes, kBlockBytes, 3);
    cluster_.loop.run_for(100ms);
  }
  settle_writes();
  restart_with_failing_reads(1);
  cluster_.network.unblock_link(simulation::HostId{1}, simulation::HostId{0});
  TestNode& target = cluster_.get_node(1);
  ASSERT_TRUE(cluster_.loop.run_until(
      [&] { return target.shard->get_statistics().sync_listing_count > 0; }, 20s));
  target.device.set_options({});

  client_.wait_until_clean();
  cluster_.kill_node(0);
  expect_content(0, kChunkBlockCount, 2);
}

TEST_F(ReadErrorTest, ReadWaitsWhileBothReplicasFailBriefly) {
  for (const std::uint32_t index : {0, 1}) restart_with_failing_reads(index);
  ASSERT_TRUE(client_.submit(Operation::kRead, 0, kChunkBytes).is_ok());
  cluster_.loop.run_for(20s);
  for (const std::uint32_t index : {0, 1}) cluster_.get_node(index).device.set_options({});
  client_.wait_for_requests();
  EXPECT_EQ(client_.requests.back().code, StatusCode::kOk);
  expect_content(0, kChunkBlockCount, 1);
}

TEST_F(ReadErrorTest, DeviceThatFailsAllReadsFailsItsStoreOnlyAfterSeconds) {
  TestNode& node = cluster_.get_node(0);
  for (const Duration duration : {2s, 8s}) {
    EXPECT_EQ(node.store->get_status(), store::StoreStatus::kReady);
    node.device.set_options({.readable_bytes = 0});
    for (int count = 0; count < 2; ++count) expect_content(0, kChunkBlockCount, 1);
    cluster_.loop.run_for(duration);
    node.device.set_options({});
    cluster_.loop.run_for(20s);
  }
  EXPECT_EQ(node.store->get_status(), store::StoreStatus::kFailed);
}

TEST_F(ReadErrorTest, CheckpointsKeepAPageThatBothReplicasFailToReadBriefly) {
  for (const std::uint32_t index : {0, 1}) restart_with_failing_reads(index);
  cluster_.loop.run_for(2s);
  for (int count = 0; count < 2; ++count) client_.run(Operation::kWrite, 0, kBlockBytes, 2);
  cluster_.loop.run_for(20s);
  for (const std::uint32_t index : {0, 1}) cluster_.get_node(index).device.set_options({});
  expect_content(0, 1, 2);
  expect_content(1, kChunkBlockCount - 1, 1);
}

TEST_F(ReadErrorTest, RejoinWaitsForTheWitnessThatHasTheOnlyIntactCopy) {
  cluster_.kill_node(1);
  client_.run(Operation::kWrite, 0, kChunkBytes, 2);
  settle_writes();
  simulation::DiskImage& image = cluster_.images[0];
  for (const std::uint64_t block : image.list_written_blocks())
    if (image.has_dense_data(block)) image.flip_bit(block, 0);
  cluster_.get_node(2).device.set_options(kFailingReads);
  cluster_.start_node(1);
  cluster_.loop.run_for(20s);
  cluster_.get_node(2).device.set_options({});
  expect_content(0, kChunkBlockCount, 2);
}

TEST_F(ReadErrorTest, BadSectorsOfBothReplicasFailOnlyTheirBlocksAfterOneTimeout) {
  for (const std::uint32_t index : {0, 1}) {
    simulation::DiskImage& image = cluster_.images[index];
    std::vector<std::uint64_t> blocks = image.list_written_blocks();
    std::erase_if(blocks, [&](std::uint64_t block) { return !image.has_dense_data(block); });
    ASSERT_EQ(blocks.size(), kChunkBlockCount);
    image.mark_unreadable(blocks.back());
    image.mark_unreadable(blocks[index]);
  }
  ASSERT_TRUE(client_.submit(Operation::kRead, 0, kChunkBytes).is_ok());
  cluster_.loop.run_for(40s);
  EXPECT_EQ(client_.requests.back().code, StatusCode::kCorrupt);
  expect_content(0, kChunkBlockCount - 1, 1);
}

// The parameter is the latency of a failing read. The shard reports hung media after 500 ms.
class SlowBadSectorTest : public ReadErrorTest, public testing::WithParamInterface<int> {};

TEST_P(SlowBadSectorTest, OtherReplicaRepairsIt) {
  simulation::DiskImage& image = cluster_.images[0];
  std::vector<std::uint64_t> blocks = image.list_written_blocks();
  std::erase_if(blocks, [&](std::uint64_t block) { return !image.has_dense_data(block); });
  image.mark_unreadable(blocks.front());
  TestNode& node = cluster_.get_node(0);
  node.device.set_options({.bad_sector_latency = GetParam() * 1s});
  for (int count = 0; count < 2; ++count) expect_content(0, kChunkBlockCount, 1);
  ASSERT_TRUE(cluster_.loop.run_until(
      [&] { return node.shard->get_statistics().repaired_block_count > 0; }, 120s));
  client_.wait_until_clean();
  cluster_.kill_node(1);
  expect_content(0, kChunkBlockCount, 1);
}

TEST_P(SlowBadSectorTest, OtherReplicaRepairsItsMapPage) {
  cluster_.kill_node(0);
  cluster_.images[0].mark_unreadable(simulation::list_map_pages(cluster_.images[0]).front());
  cluster_.start_node(0);
  TestNode& node = cluster_.get_node(0);
  node.device.set_options({.bad_sector_latency = GetParam() * 1s});
  const auto is_repaired = [&] { return node.shard->get_statistics().repaired_block_count > 0; };
  for (int count = 0; count < 60 && !is_repaired(); ++count) {
    expect_content(0, kChunkBlockCount, 1);
    cluster_.loop.run_for(10s);
  }
  ASSERT_TRUE(is_repaired());
}

INSTANTIATE_TEST_SUITE_P(, SlowBadSectorTest, testing::Values(1, 5));

TEST_F(ReadErrorTest, RepairOnADeviceThatStaysHungDoesNotBlockOtherRepairs) {
  TestNode& node = cluster_.get_node(0);
  const auto corrupt_data_blocks = [&](simulation::DiskImage& image) {
    for (const std::uint64_t block : image.list_written_blocks())
      if (image.has_dense_data(block)) image.flip_bit(block, 0);
  };
  corrupt_data_blocks(cluster_.images[0]);
  const auto is_reported = [&] {
    shard::MemberSurvey survey;
    node.shard->advance_survey(survey, SIZE_MAX);
    return !survey.corrupt_member_ids.empty();
  };
  for (int count = 0; count < 2; ++count)
    ASSERT_TRUE(client_.submit(Operation::kRead, 0, kChunkBytes).is_ok());
  ASSERT_TRUE(cluster_.loop.run_until(is_reported, 100s));
  node.device.set_hung(true);
  client_.wait_for_requests();

  // The witness has the only intact copy of this write.
  client_.run(Operation::kWrite, kChunkBytes, kBlockBytes, 2);
  cluster_.loop.run_for(5s);
  corrupt_data_blocks(cluster_.images[1]);
  ASSERT_TRUE(client_.submit(Operation::kRead, kChunkBytes, kBlockBytes).is_ok());
  ASSERT_TRUE(cluster_.loop.run_until(
      [&] { return cluster_.get_node(1).shard->get_statistics().repaired_block_count > 0; }, 70s));
  expect_content(kChunkBlockCount, 1, 2);
}

TEST_F(ReadErrorTest, RestartKeepsTheReportOfACorruptBlock) {
  const auto is_reported = [&] {
    shard::MemberSurvey survey;
    cluster_.get_node(0).shard->advance_survey(survey, SIZE_MAX);
    return !survey.corrupt_member_ids.empty();
  };
  client_.run(Operation::kWrite, kChunkBytes, 8 << 20, 1);
  settle_writes();
  cluster_.kill_node(1);
  simulation::DiskImage& image = cluster_.images[0];
  std::vector<std::uint64_t> blocks = image.list_written_blocks();
  std::erase_if(blocks, [&](std::uint64_t block) { return !image.has_dense_data(block); });
  image.flip_bit(blocks.front(), 0);
  ASSERT_TRUE(cluster_.loop.run_until(is_reported, 300s));  // The scrubber finds it.
  cluster_.loop.run_for(30s);                               // It saves a position beyond the block.
  ASSERT_TRUE(is_reported());
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster_.kill_node(0);
    cluster_.start_node(0);
    EXPECT_TRUE(is_reported());
    cluster_.loop.run_for(3s);
    EXPECT_TRUE(is_reported());
  }

  // The repair uses the restored list, long before the scrubber returns to the block.
  cluster_.start_node(1);
  client_.run(Operation::kWrite, 16 << 20, kBlockBytes, 1);
  ASSERT_TRUE(cluster_.loop.run_until(std::not_fn(is_reported), 10s));
  EXPECT_EQ(cluster_.get_node(0).shard->get_statistics().repaired_block_count, 1);
  cluster_.loop.run_for(3s);
  cluster_.kill_node(0);
  cluster_.start_node(0);
  EXPECT_FALSE(is_reported());
}

}  // namespace
}  // namespace keel::data_plane_test
