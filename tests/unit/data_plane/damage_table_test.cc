// The parts with which a shard keeps known damage until its repair.

#include "data_plane/shard/damage_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "data_plane/shard/family_tree.h"
#include "simulation/world/random.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

using shard::BlockRange;
using shard::BlockRanges;
using shard::DamageKind;
using shard::DamageTable;
using testing::ElementsAre;

TEST(BlockRangesTest, EqualsASetOfBlocks) {
  simulation::Random random{1};
  BlockRanges ranges;
  std::set<std::uint64_t> expected_blocks;
  for (int count = 0; count < 2000; ++count) {
    const std::uint64_t first_block = random.draw_below(100);
    const BlockRange range{first_block, first_block + 1 + random.draw_below(10)};
    const bool is_added = random.draw_chance(0.5);
    is_added ? ranges.add_range(range) : ranges.erase_range(range);
    for (std::uint64_t block = range.first_block; block < range.end_block; ++block) {
      expected_blocks.erase(block);
      if (is_added) expected_blocks.insert(block);
    }
    for (std::uint64_t block = 0; block < 110; ++block)
      ASSERT_EQ(ranges.contains({block, block + 1}), expected_blocks.contains(block));
  }
}

TEST(BlockRangesTest, ClosesTheSmallestGaps) {
  BlockRanges ranges;
  for (const std::uint64_t block : {5, 7, 100, 110, 500}) ranges.add_range({block, block + 1});
  EXPECT_THAT(ranges.list_ranges(3),
              ElementsAre(BlockRange{5, 8}, BlockRange{100, 111}, BlockRange{500, 501}));
  EXPECT_THAT(ranges.list_ranges(1), ElementsAre(BlockRange{5, 501}));
}

TEST(BlockRangesTest, OmitsNoBlockBeyondItsLimit) {
  constexpr std::uint64_t kEndBlock = 30 * BlockRanges::kRangeCountMax;
  BlockRanges ranges;
  for (std::uint64_t block = 0; block < kEndBlock; block += 3) ranges.add_range({block, block + 1});
  EXPECT_LE(ranges.list_ranges(SIZE_MAX).size(), BlockRanges::kRangeCountMax);
  for (std::uint64_t block = 0; block < kEndBlock; block += 3)
    ASSERT_TRUE(ranges.contains({block, block + 1})) << "block=" << block;
}

// Volume 1 has the clones 2 and 3, from its sequences 10 and 20. Volume 4 is a clone of 3.
class FamilyTreeTest : public testing::Test {
 protected:
  static MemberRecord make_record(std::uint64_t id, std::uint64_t parent_id = 0,
                                  std::uint64_t sequence = 0) {
    return {.volume_id = VolumeId{id}, .origin = {VolumeId{parent_id}, Sequence{sequence}}};
  }

  FamilyTreeTest() {
    for (const MemberRecord& record :
         {make_record(1), make_record(2, 1, 10), grandchild_, make_record(9)})
      tree_.add_member(record);
  }

  bool may_share(std::uint64_t first_id, std::uint64_t second_id, std::uint64_t sequence) const {
    return tree_.may_share_write(VolumeId{first_id}, VolumeId{second_id}, Sequence{sequence});
  }

  const MemberRecord grandchild_ = make_record(4, 3, 30);
  shard::FamilyTree tree_;
};

TEST_F(FamilyTreeTest, RelativesShareTheWritesBeforeTheyParted) {
  tree_.add_member(make_record(3, 1, 20));
  EXPECT_TRUE(may_share(2, 4, 10));
  EXPECT_FALSE(may_share(2, 4, 11));
  EXPECT_TRUE(may_share(1, 4, 20));
  EXPECT_FALSE(may_share(1, 4, 21));
  EXPECT_TRUE(may_share(3, 4, 30));
  EXPECT_FALSE(may_share(9, 4, 1));
}

TEST_F(FamilyTreeTest, CloneOfAnUnknownVolumeMayShareWhatItInherited) {
  EXPECT_TRUE(may_share(1, 4, 20));
  EXPECT_TRUE(may_share(9, 4, 20));
  EXPECT_FALSE(may_share(1, 4, 31));

  tree_.add_ancestors(grandchild_, {Origin{VolumeId{1}, Sequence{20}}});
  EXPECT_TRUE(may_share(1, 4, 20));
  EXPECT_FALSE(may_share(9, 4, 20));
}

TEST(DamageTableTest, SavesMoreMembersThanTheListHasEntries) {
  TestCluster cluster{64 << 20};
  store::Store& store = *cluster.get_node(0).store;
  const std::uint64_t member_count = store.get_corrupt_range_count_max() + 1;
  DamageTable table{store};
  for (std::uint64_t id = 1; id <= member_count; ++id) {
    for (const std::uint64_t block : {id, id + 10})
      table.report_range(MemberId{id}, DamageKind::kCorrupt, {block, block + 1});
  }
  table.save_ranges();
  cluster.loop.run_for(3s);
  cluster.kill_node(0);
  cluster.start_node(0);

  const DamageTable loaded_table{*cluster.get_node(0).store};
  for (std::uint64_t id = 1; id <= member_count; ++id)
    ASSERT_TRUE(loaded_table.get_damage(MemberId{id}).corrupt.contains({id, id + 11}));
}

// Nodes 0 and 1 have the replicas.
class KnownDamageTest : public testing::Test {
 protected:
  // Corrupts every other data block of node 0 while node 1 is down, and waits for the scrubber.
  void corrupt_and_scrub(std::uint64_t block_count) {
    for (std::uint64_t offset = 0; offset < 2 * block_count * kBlockBytes; offset += 1 << 20)
      client_.run(Operation::kWrite, offset, 1 << 20, 1);
    for (int count = 0; count < 2; ++count) client_.run(Operation::kRead, 0, kBlockBytes);
    cluster_.loop.run_for(5s);
    cluster_.kill_node(1);
    simulation::DiskImage& image = cluster_.images[0];
    std::vector<std::uint64_t> blocks = image.list_written_blocks();
    std::erase_if(blocks, [&](std::uint64_t block) { return !image.has_dense_data(block); });
    ASSERT_EQ(blocks.size(), 2 * block_count);
    for (std::size_t index = 0; index < blocks.size(); index += 2) image.flip_bit(blocks[index], 0);
    const std::uint64_t pass_count = get_statistics().scrub_pass_count;
    ASSERT_TRUE(cluster_.loop.run_until(
        [&] { return get_statistics().scrub_pass_count == pass_count + 2; }, 300s));
  }

  // The scrubber could read only a part of the blocks again within the timeout.
  void expect_repair(std::uint64_t block_count) {
    cluster_.start_node(1);
    client_.run(Operation::kWrite, 200 << 20, kBlockBytes, 1);
    for (int count = 0; count < 200 && is_reported(); ++count) cluster_.loop.run_for(100ms);
    EXPECT_EQ(get_statistics().repaired_block_count, block_count);
    EXPECT_FALSE(is_reported());
  }

  void restart_node() {
    cluster_.loop.run_for(3s);
    cluster_.kill_node(0);
    cluster_.start_node(0);
  }

  ShardStatistics get_statistics() { return cluster_.get_node(0).shard->get_statistics(); }

  bool is_reported(shard::MemberSurvey survey = {}) {
    cluster_.get_node(0).shard->advance_survey(survey, SIZE_MAX);
    return !survey.corrupt_member_ids.empty();
  }

  // More than a member has ranges or identifiers for, and than the store saves.
  static constexpr std::uint64_t kLargeBlockCount = 5120;

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(1)};
};

TEST_F(KnownDamageTest, RepairCoversAllThatTheScrubberHasFound) {
  corrupt_and_scrub(kLargeBlockCount);
  expect_repair(kLargeBlockCount);
}

TEST_F(KnownDamageTest, RestartWithAFullListForgetsNoBlock) {
  corrupt_and_scrub(kLargeBlockCount);
  ASSERT_TRUE(is_reported());
  restart_node();
  expect_repair(kLargeBlockCount);
}

// Reading every block of the range would take hours.
TEST_F(KnownDamageTest, RepairSkipsOnlyTheBlocksThatNoLayerHas) {
  constexpr std::uint64_t kSnapshotOffset = 400 << 20;
  client_.run(Operation::kWrite, kSnapshotOffset, kBlockBytes, 1);
  wire::Lease lease = TestCluster::make_lease(1);
  lease.stripes.front().last_snapshot_id = SnapshotId{1};
  lease.stripes.front().is_snapshot_pending = true;
  client_.get_volume().update_grants(lease.stripes);
  cluster_.loop.run_for(1s);
  client_.run(Operation::kTrim, kSnapshotOffset, kBlockBytes);
  for (const std::uint64_t offset : {100 << 20, 900 << 20})
    client_.run(Operation::kWrite, offset, kBlockBytes, 1);
  cluster_.loop.run_for(5s);
  cluster_.kill_node(1);

  simulation::DiskImage& image = cluster_.images[0];
  for (const std::uint64_t block : image.list_written_blocks())
    if (image.has_dense_data(block)) image.flip_bit(block, 0);
  store::Store& store = *cluster_.get_node(0).store;
  DamageTable table{store};
  table.report_range(store.list_members().at(0)->get_record().member_id, DamageKind::kCorrupt,
                     {0, kStripeBlockCountMax});
  table.save_ranges();
  restart_node();
  ASSERT_TRUE(is_reported());
  expect_repair(3);
}

TEST_F(KnownDamageTest, SurveyThatHasPassedTheMemberKeepsItsSavedDamage) {
  client_.run(Operation::kWrite, 0, kBlockBytes, 1);
  cluster_.loop.run_for(5s);
  shard::MemberSurvey survey;
  cluster_.get_node(0).shard->advance_survey(survey, 1);
  ASSERT_FALSE(survey.is_complete);
  client_.run(Operation::kTrim, 0, kBlockBytes);
  cluster_.kill_node(1);
  store::Store& store = *cluster_.get_node(0).store;
  store::MemberStore& member = *store.list_members().at(0);
  ASSERT_TRUE(
      member.merge({.extent = {member.get_state().settled_through, 9, 1, ExtentKind::kLost}}));
  cluster_.loop.run_for(3s);
  ASSERT_FALSE(store.get_corrupt_ranges().empty());

  EXPECT_TRUE(is_reported(survey));
  restart_node();
  EXPECT_TRUE(is_reported());
}

}  // namespace
}  // namespace keel::data_plane_test
