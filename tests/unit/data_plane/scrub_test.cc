// Corrupt map pages, and the scrubber that finds them.

#include <gtest/gtest.h>

#include "simulation/world/map_pages.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;
constexpr Duration kScrubInterval = 100s;
// Four leaves below two interior pages and a root.
constexpr std::array kOffsets{0 * kMiB, 1 * kMiB, 200 * kMiB, 201 * kMiB};
constexpr std::size_t kMapPageCount = 7;

bool reports_corrupt_member(shard::Shard& shard) {
  shard::MemberSurvey survey;
  shard.advance_survey(survey, SIZE_MAX);
  return !survey.corrupt_member_ids.empty();
}

// The parameter selects the map page of node 0 that becomes corrupt.
class CorruptMapPageTest : public testing::TestWithParam<std::size_t> {
 protected:
  CorruptMapPageTest() {
    for (const std::uint64_t offset : kOffsets)
      client_.run(Operation::kWrite, offset, kChunkBytes, 1);
    cluster_.loop.run_for(40s);
  }

  void corrupt_page() {
    const std::vector<std::uint64_t> pages = simulation::list_map_pages(cluster_.images[0]);
    ASSERT_EQ(pages.size(), kMapPageCount);
    cluster_.images[0].flip_bit(pages[GetParam()], 70);
  }

  void restart_node() {
    cluster_.kill_node(0);
    cluster_.start_node(0);
  }

  // Returns how many of the reads fail. The others must return `fill`, and then zeros.
  unsigned count_failed_reads(int fill) {
    unsigned failed_count = 0;
    for (const std::uint64_t offset : kOffsets) {
      const TestRequest& read = client_.run(Operation::kRead, offset, 2 * kChunkBytes, 9);
      if (read.code == StatusCode::kCorrupt) {
        ++failed_count;
        continue;
      }
      EXPECT_TRUE(is_filled(std::span{read.bytes}.first(kChunkBytes), fill)) << offset;
      EXPECT_TRUE(is_filled(std::span{read.bytes}.last(kChunkBytes), 0)) << offset;
    }
    return failed_count;
  }

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(1)};
};

TEST_P(CorruptMapPageTest, ScrubRepairsItFromTheOtherReplica) {
  corrupt_page();
  restart_node();
  const auto is_reported = [&] { return reports_corrupt_member(*cluster_.get_node(0).shard); };
  ASSERT_TRUE(cluster_.loop.run_until(is_reported, kScrubInterval));
  // Without a controller, only a reply tells an idle holder.
  client_.run(Operation::kWrite, 900 * kMiB, kBlockBytes, 2);
  ASSERT_TRUE(cluster_.loop.run_until(std::not_fn(is_reported), 10s));
  client_.wait_until_clean();
  cluster_.kill_node(1);
  EXPECT_EQ(count_failed_reads(1), 0);
}

TEST_P(CorruptMapPageTest, RestartKeepsItsReportUntilTheRepair) {
  cluster_.kill_node(1);
  corrupt_page();
  restart_node();
  const auto is_reported = [&] { return reports_corrupt_member(*cluster_.get_node(0).shard); };
  ASSERT_TRUE(cluster_.loop.run_until(is_reported, kScrubInterval));
  cluster_.loop.run_for(1s);
  restart_node();
  EXPECT_TRUE(is_reported());
  cluster_.start_node(1);
  client_.run(Operation::kWrite, 900 * kMiB, kBlockBytes, 2);
  ASSERT_TRUE(cluster_.loop.run_until(std::not_fn(is_reported), 10s));
  client_.wait_until_clean();
  cluster_.kill_node(1);
  EXPECT_EQ(count_failed_reads(1), 0);
}

TEST_P(CorruptMapPageTest, ScrubRewritesItFromTheCache) {
  corrupt_page();
  cluster_.kill_node(1);
  cluster_.loop.run_for(kScrubInterval);
  EXPECT_EQ(cluster_.get_node(0).shard->get_statistics().corrupt_page_count, 1);
  restart_node();
  EXPECT_EQ(count_failed_reads(1), 0);
}

TEST_P(CorruptMapPageTest, WitnessAndStaleReplicaRepairItTogether) {
  cluster_.kill_node(1);
  for (const std::uint64_t offset : kOffsets) {
    client_.run(Operation::kWrite, offset + kMiB / 2, kBlockBytes, 2);
  }
  count_failed_reads(1);
  cluster_.loop.run_for(5s);
  corrupt_page();
  restart_node();
  cluster_.start_node(1);
  EXPECT_EQ(count_failed_reads(1), 0);
  client_.wait_until_clean();
  cluster_.kill_node(0);
  for (const std::uint64_t offset : kOffsets) {
    EXPECT_TRUE(is_filled(client_.run(Operation::kRead, offset + kMiB / 2, kBlockBytes).bytes, 2));
  }
}

TEST_P(CorruptMapPageTest, WithoutAnotherCopyOnlyItsBlocksFailUntilTheyAreOverwritten) {
  corrupt_page();
  restart_node();
  cluster_.kill_node(1);
  for (const std::uint64_t page : simulation::list_map_pages(cluster_.images[1])) {
    cluster_.images[1].mark_unreadable(page);
  }
  cluster_.start_node(1);
  // Until then, the read errors may be temporary.
  for (const std::uint64_t offset : kOffsets)
    ASSERT_TRUE(client_.submit(Operation::kRead, offset, kBlockBytes).is_ok());
  cluster_.loop.run_for(store::StoreOptions{}.read_error_timeout + 10s);
  // A checkpoint allocates each page after its children.
  constexpr std::array<unsigned, kMapPageCount> kLeafCounts{1, 1, 2, 1, 1, 2, 4};
  EXPECT_EQ(count_failed_reads(1), kLeafCounts[GetParam()]);

  EXPECT_EQ(client_.run(Operation::kTrim, 0, 1024 * kMiB).code, StatusCode::kOk);
  for (const std::uint64_t offset : kOffsets)
    client_.run(Operation::kWrite, offset, kChunkBytes, 3);
  EXPECT_EQ(count_failed_reads(3), 0);
}

INSTANTIATE_TEST_SUITE_P(, CorruptMapPageTest, testing::Range<std::size_t>(0, kMapPageCount));

// Node 0 restarts with an empty map cache, and no holder repairs it.
class ScrubReadErrorTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSizeBytes = 8 * kMiB;

  ScrubReadErrorTest() {
    TestClient{cluster_, TestCluster::make_lease(1)}.run(Operation::kWrite, 0, 2 * kMiB, 1);
    TestClient{cluster_, TestCluster::make_lease(1, {}, LeaseEpoch{1}, VolumeId{2})}.run(
        Operation::kWrite, 0, kSizeBytes, 1);
    cluster_.loop.run_for(40s);
    restart_node();
    wait_for_passes(1);
    cluster_.loop.run_for(14s);  // The scrubber saves a position in the first volume.
  }

  void restart_node() {
    cluster_.kill_node(0);
    cluster_.start_node(0);
  }

  auto get_statistics() { return cluster_.get_node(0).shard->get_statistics(); }

  void wait_for_passes(std::uint64_t pass_count) {
    ASSERT_TRUE(cluster_.loop.run_until(
        [&] { return get_statistics().scrub_pass_count >= pass_count; }, 3 * kScrubInterval));
  }

  TestCluster cluster_;
};

TEST_F(ScrubReadErrorTest, PassContinuesAtItsPositionAfterAReadOutage) {
  restart_node();
  simulation::SimulatedDevice& device = cluster_.get_node(0).device;
  device.set_options({.readable_bytes = 2 * kBlockBytes});
  cluster_.loop.run_for(25s);  // The scrubber reaches the second volume.
  EXPECT_EQ(get_statistics().scrub_pass_count, 0);
  device.set_options({});
  wait_for_passes(1);
  EXPECT_GE(get_statistics().scrubbed_bytes, kSizeBytes);
}

TEST_F(ScrubReadErrorTest, PageThatStaysUnreadableDoesNotStopThePasses) {
  cluster_.images[0].mark_unreadable(simulation::list_map_pages(cluster_.images[0]).front());
  restart_node();
  wait_for_passes(2);
  EXPECT_GE(get_statistics().scrubbed_bytes, kSizeBytes);
  EXPECT_TRUE(reports_corrupt_member(*cluster_.get_node(0).shard));
}

TEST_F(ScrubReadErrorTest, OutageThatDoesNotEndDoesNotStopThePass) {
  restart_node();
  cluster_.get_node(0).device.set_options({.readable_bytes = 2 * kBlockBytes});
  wait_for_passes(1);
}

// The parameter is the number of snapshots that share the blocks.
class MapRepairSpaceTest : public testing::TestWithParam<int> {};

TEST_P(MapRepairSpaceTest, RepairOfARootPageUsesNoFurtherSpace) {
  constexpr std::uint64_t kSizeBytes = 8 * kMiB;
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  client.run(Operation::kWrite, 0, kSizeBytes, 1);
  for (int count = 0; count < GetParam(); ++count) {
    wire::StripeGrant& grant = lease.stripes.front();
    grant.last_snapshot_id = get_successor(grant.last_snapshot_id);
    grant.is_snapshot_pending = true;
    client.get_volume().update_grants(lease.stripes);
    cluster.loop.run_for(1s);
  }
  cluster.loop.run_for(40s);
  const auto get_free_block_count = [&] {
    return cluster.get_node(0).store->get_usage().free_block_count;
  };
  const std::uint64_t initial_block_count = get_free_block_count();
  cluster.kill_node(0);
  cluster.images[0].flip_bit(simulation::list_map_pages(cluster.images[0]).back(), 70);
  cluster.start_node(0);
  const auto is_reported = [&] { return reports_corrupt_member(*cluster.get_node(0).shard); };
  ASSERT_TRUE(cluster.loop.run_until(is_reported, kScrubInterval));
  client.run(Operation::kWrite, 900 * kMiB, kBlockBytes, 2);
  ASSERT_TRUE(cluster.loop.run_until(std::not_fn(is_reported), 60s));
  cluster.loop.run_for(40s);
  const std::uint64_t added_block_count =
      initial_block_count - std::min(initial_block_count, get_free_block_count());
  EXPECT_LE(added_block_count, kMiB / kBlockBytes);
}

INSTANTIATE_TEST_SUITE_P(, MapRepairSpaceTest, testing::Values(0, 3));

TEST(TemporaryMapErrorTest, SnapshotsStillShareTheirBlocksAfterTheError) {
  constexpr std::uint64_t kSizeBytes = 8 * kMiB;
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  client.run(Operation::kWrite, 0, kSizeBytes, 1);
  for (int count = 0; count < 3; ++count) {
    wire::StripeGrant& grant = lease.stripes.front();
    grant.last_snapshot_id = get_successor(grant.last_snapshot_id);
    grant.is_snapshot_pending = true;
    client.get_volume().update_grants(lease.stripes);
    cluster.loop.run_for(1s);
  }
  cluster.loop.run_for(40s);
  const auto get_free_block_count = [&] {
    return cluster.get_node(0).store->get_usage().free_block_count;
  };
  const std::uint64_t initial_block_count = get_free_block_count();
  cluster.kill_node(0);
  const std::uint64_t root_page = simulation::list_map_pages(cluster.images[0]).back();
  std::array<std::byte, kBlockBytes> root_bytes;
  ASSERT_TRUE(cluster.images[0].read_block(root_page, root_bytes));
  cluster.images[0].mark_unreadable(root_page);
  cluster.start_node(0);
  const auto is_reported = [&] { return reports_corrupt_member(*cluster.get_node(0).shard); };
  ASSERT_TRUE(cluster.loop.run_until(is_reported, kScrubInterval));
  client.run(Operation::kWrite, 900 * kMiB, kBlockBytes, 2);
  cluster.loop.run_for(10s);
  cluster.images[0].write_block(root_page, root_bytes);
  cluster.loop.run_for(60s);
  const std::uint64_t added_block_count =
      initial_block_count - std::min(initial_block_count, get_free_block_count());
  EXPECT_LE(added_block_count, kMiB / kBlockBytes);
  EXPECT_FALSE(is_reported());
}

TEST(ScrubTest, RateFollowsTheAmountOfData) {
  for (const std::uint64_t size_bytes : {2 * kMiB, 32 * kMiB}) {
    TestCluster cluster;
    TestClient client{cluster, TestCluster::make_lease(1)};
    client.run(Operation::kWrite, 0, size_bytes, 1);
    cluster.loop.run_for(kScrubInterval);
    const shard::Shard& shard = *cluster.get_node(0).shard;
    for (int quarter = 0; quarter < 4; ++quarter) {
      const std::uint64_t initial_bytes = shard.get_statistics().scrubbed_bytes;
      cluster.loop.run_for(kScrubInterval / 4);
      const std::uint64_t scrubbed_bytes = shard.get_statistics().scrubbed_bytes - initial_bytes;
      EXPECT_GT(scrubbed_bytes, size_bytes / 4);
      EXPECT_LT(scrubbed_bytes, size_bytes / 3);
    }
    const std::uint64_t pass_count = shard.get_statistics().scrub_pass_count;
    cluster.loop.run_for(4 * kScrubInterval);
    EXPECT_EQ(shard.get_statistics().scrub_pass_count - pass_count, 5);
  }
}

// The parameter is the size that is overwritten between two snapshots.
class SnapshotRotationTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SnapshotRotationTest, DelaysNoPassAndHidesNoBlock) {
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  client.run(Operation::kWrite, 0, 8 * kMiB, 1);
  TestNode& node = cluster.get_node(0);
  const auto rotate_snapshots = [&] {
    wire::StripeGrant& grant = lease.stripes.front();
    const SnapshotId id = grant.last_snapshot_id = get_successor(grant.last_snapshot_id);
    grant.is_snapshot_pending = true;
    client.get_volume().update_grants(lease.stripes);
    cluster.loop.run_for(10ms);
    client.run(Operation::kWrite, 0, GetParam(), 2);
    cluster.loop.run_for(kScrubInterval / 20);
    node.store->list_members().front()->set_retention({id, {id}});
    ASSERT_EQ(node.store->list_members().front()->get_snapshot_count(), 1);
  };

  for (int count = 0; count < 20; ++count) rotate_snapshots();
  const ShardStatistics initial = node.shard->get_statistics();
  for (int count = 0; count < 60; ++count) rotate_snapshots();
  const ShardStatistics statistics = node.shard->get_statistics();
  const std::uint64_t pass_count = statistics.scrub_pass_count - initial.scrub_pass_count;
  EXPECT_GE(pass_count, 3);
  EXPECT_GE(statistics.scrubbed_bytes - initial.scrubbed_bytes,
            (pass_count - 1) * (8 * kMiB - GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, SnapshotRotationTest, testing::Values(kChunkBytes, 2 * kMiB));

TEST(ScrubTest, PassContinuesAcrossRestarts) {
  TestCluster cluster;
  TestClient{cluster, TestCluster::make_lease(1)}.run(Operation::kWrite, 0, 16 * kMiB, 1);
  simulation::DiskImage& image = cluster.images[0];
  std::vector<std::uint64_t> blocks = image.list_written_blocks();
  std::erase_if(blocks, [&](std::uint64_t block) { return !image.has_dense_data(block); });
  image.flip_bit(blocks[blocks.size() * 2 / 3], 0);

  unsigned restart_count = 0;
  for (; !reports_corrupt_member(*cluster.get_node(0).shard); ++restart_count) {
    ASSERT_LT(restart_count, 8);
    cluster.kill_node(0);
    cluster.start_node(0);
    cluster.loop.run_for(kScrubInterval / 7);
  }
  EXPECT_GT(restart_count, 2);
}

}  // namespace
}  // namespace keel::data_plane_test
