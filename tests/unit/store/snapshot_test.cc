#include <gtest/gtest.h>

#include "unit/store/store_driver.h"

namespace keel::store {
namespace {

class StoreSnapshotTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBlockCount = 4096;

  // Member 1 starts with kBlockCount blocks.
  StoreSnapshotTest() {
    driver_.wait_until_open();
    overwrite_blocks(driver_.create_member(1), kBlockCount);
  }

  void overwrite_blocks(MemberStore& member, std::uint64_t end_block) {
    for (std::uint64_t block = 0; block < end_block; block += kChunkBlockCount) {
      ASSERT_TRUE(
          member.merge(driver_.make_write(make_data_extent(++sequence_, block, kChunkBlockCount))));
    }
  }

  Sequence take_snapshot(MemberStore& member, std::uint32_t snapshot_id) {
    member.advance_to_snapshot(
        make_snapshot_marker(SnapshotId{snapshot_id}, Sequence{++sequence_}));
    return Sequence{sequence_};
  }

  // Returns the used space after all checkpoints, as a multiple of kBlockCount.
  double measure_used_space() {
    driver_.commit();
    driver_.run_until_idle();
    const StoreUsage usage = driver_.get_store().get_usage();
    return static_cast<double>(usage.capacity_block_count - usage.free_block_count) / kBlockCount;
  }

  std::uint32_t count_uncached_reads(Sequence layer) {
    measure_used_space();
    driver_.reopen();
    Tracked<ReadOperation> read;
    read.layer = layer;
    read.block_count = 1;
    read.block_indexes[0] = kBlockCount - 1;
    driver_.get_member(1).read(read);
    driver_.run_until([&] { return read.is_complete; });
    EXPECT_EQ(read.blocks[0].state, BlockState::kData);
    return read.device_read_count;
  }

  StoreDriver driver_{{128 * kMebibyte, 128 * kMebibyte}};
  std::uint64_t sequence_ = 0;
};

TEST_F(StoreSnapshotTest, ReadCostDoesNotGrowWithTheSnapshotCount) {
  const std::uint32_t expected_count = count_uncached_reads(kLiveLayer);
  for (std::uint32_t snapshot_id = 1; snapshot_id <= kSnapshotCountMax; ++snapshot_id) {
    take_snapshot(driver_.get_member(1), snapshot_id);
    overwrite_blocks(driver_.get_member(1), kChunkBlockCount);
  }
  for (const Sequence layer : {Sequence{1}, Sequence{sequence_ - 100}, kLiveLayer}) {
    EXPECT_EQ(count_uncached_reads(layer), expected_count);
  }
  EXPECT_EQ(driver_.get_member(1).get_snapshot_count(), kSnapshotCountMax);
}

TEST_F(StoreSnapshotTest, DeletionFreesOnlyWhatNoOtherLayerShares) {
  MemberStore& member = driver_.get_member(1);
  for (const std::uint32_t snapshot_id : {1, 2, 3}) {
    take_snapshot(member, snapshot_id);
    overwrite_blocks(member, kBlockCount / 2);
  }
  EXPECT_NEAR(measure_used_space(), 2.5, 0.05);
  EXPECT_EQ(member.describe_snapshot(1).added_block_count, kBlockCount / 2);
  member.set_retention({SnapshotId{3}, {SnapshotId{1}, SnapshotId{3}}});
  EXPECT_NEAR(measure_used_space(), 2.0, 0.05);
  member.set_retention({SnapshotId{3}, {}});
  EXPECT_NEAR(measure_used_space(), 1.0, 0.05);
}

TEST_F(StoreSnapshotTest, CloneOfCloneIsThinAndOutlivesItsAncestors) {
  for (const std::uint64_t member_id : {2, 3}) {
    MemberStore& parent = driver_.get_member(member_id - 1);
    driver_.create_clone(member_id, parent, take_snapshot(parent, 1));
  }
  EXPECT_NEAR(measure_used_space(), 1.0, 0.05);
  driver_.get_store().delete_member(MemberId{1});
  driver_.get_store().delete_member(MemberId{2});
  EXPECT_NEAR(measure_used_space(), 1.0, 0.05);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  const BlockInfo block = driver_.read_block(driver_.get_member(3), 0);
  EXPECT_EQ(block.state, BlockState::kData);
  EXPECT_EQ(block.checksum, get_content_checksum(1, 0));
}

}  // namespace
}  // namespace keel::store
