// The repair of the blocks below a lost map page that several layers shared.

#include <gtest/gtest.h>

#include <map>

#include "common/base/checksum.h"
#include "data_plane/store/format.h"
#include "simulation/world/map_pages.h"
#include "unit/store/image_editor.h"
#include "unit/store/store_driver.h"

namespace keel::store {
namespace {

// Three snapshots and the live layer of member 1 share one tree, whose root page is corrupt.
class SharedMapRepair {
 public:
  static constexpr std::uint64_t kBlockCount = 512;
  static constexpr std::uint64_t kLostSequence = kBlockCount / kChunkBlockCount;
  // From the newest to the oldest.
  static constexpr std::array kLayers{kLiveLayer, Sequence{kLostSequence + 3},
                                      Sequence{kLostSequence + 2}, Sequence{kLostSequence + 1}};

  explicit SharedMapRepair(std::uint64_t seed)
      : driver_{{32 * kMebibyte, 32 * kMebibyte}, kTinyOptions, seed} {
    driver_.wait_until_open();
    MemberStore& member = driver_.create_member(1);
    for (std::uint64_t index = 0; index < kLostSequence; ++index) {
      EXPECT_TRUE(member.merge(driver_.make_write(
          make_data_extent(index + 1, index * kChunkBlockCount, kChunkBlockCount))));
    }
    for (std::uint32_t id = 1; id < kLayers.size(); ++id)
      member.advance_to_snapshot(
          make_snapshot_marker(SnapshotId{id}, Sequence{kLostSequence + id}));
    initial_block_count_ = count_used_blocks();
    driver_.get_image().flip_bit(simulation::list_map_pages(driver_.get_image()).back(), 70);
    EXPECT_EQ(driver_.reopen(), StoreStatus::kReady);
    EXPECT_EQ(driver_.read_block(driver_.get_member(1), 0).state, BlockState::kLost);
  }

  StoreDriver& get_driver() { return driver_; }
  // After all checkpoints, and relative to the time before the corruption.
  std::int64_t count_added_blocks() { return count_used_blocks() - initial_block_count_; }

  void repair_chunk(Sequence layer, std::uint64_t first_block, std::uint64_t content_seed) {
    const Extent extent = make_data_extent(kLostSequence, first_block, kChunkBlockCount);
    EXPECT_TRUE(driver_.get_member(1).repair(driver_.make_write(extent, content_seed), layer));
    driver_.commit();
    content_seeds_[layer][first_block] = content_seed;
  }

  void delete_snapshot(Sequence layer) {
    content_seeds_.erase(layer);
    SnapshotRetention retention{SnapshotId{kLayers.size() - 1}, {}};
    for (const auto& [kept_layer, seeds] : content_seeds_) {
      if (kept_layer != kLiveLayer)
        retention.kept_snapshot_ids.push_back(SnapshotId(to_integer(kept_layer) - kLostSequence));
    }
    driver_.get_member(1).set_retention(retention);
    driver_.commit();
  }

  // Also overwrites the freed blocks first, with a member that it then deletes.
  void expect_repaired_blocks() {
    driver_.run_until_idle();
    MemberStore& filler = driver_.create_member(2);
    for (std::uint64_t block = 0;
         driver_.get_store().get_usage().writable_block_count > 4 * kChunkBlockCount;
         block += kChunkBlockCount) {
      ASSERT_TRUE(filler.merge(driver_.make_write(make_data_extent(1, block, kChunkBlockCount))));
      driver_.commit();
    }
    driver_.get_store().delete_member(MemberId{2});
    for (const auto& [layer, seeds] : content_seeds_) {
      for (const auto& [first_block, content_seed] : seeds) {
        for (std::uint64_t index = first_block; index < first_block + kChunkBlockCount; ++index) {
          const BlockInfo block = driver_.read_block(driver_.get_member(1), index, layer);
          ASSERT_EQ(block.state, BlockState::kData) << "index=" << index;
          ASSERT_EQ(block.checksum, get_content_checksum(content_seed, index));
        }
      }
    }
  }

 private:
  std::int64_t count_used_blocks() {
    driver_.commit();
    driver_.run_until_idle();
    const StoreUsage usage = driver_.get_store().get_usage();
    return usage.capacity_block_count - usage.free_block_count;
  }

  StoreDriver driver_;
  std::int64_t initial_block_count_ = 0;
  std::map<Sequence, std::map<std::uint64_t, std::uint64_t>> content_seeds_;
};

TEST(StoreMapRepairTest, LayersShareEqualCopies) {
  SharedMapRepair repair(/*seed=*/1);
  for (const Sequence layer : SharedMapRepair::kLayers) {
    for (std::uint64_t block = 0; block < SharedMapRepair::kBlockCount; block += kChunkBlockCount)
      repair.repair_chunk(layer, block, /*content_seed=*/1);
  }
  EXPECT_LT(repair.count_added_blocks(), 64);
  repair.expect_repaired_blocks();
}

// The live layer still has the corrupt copy, whose sequence and checksum are the same.
TEST(StoreMapRepairTest, RepairedBlockIsNotReplacedByTheCopyThatItReplaces) {
  StoreDriver driver{{32 * kMebibyte, 32 * kMebibyte}};
  driver.wait_until_open();
  MemberStore& member = driver.create_member(1);
  ASSERT_TRUE(member.merge(driver.make_write(make_data_extent(1, 0))));
  member.advance_to_snapshot(make_snapshot_marker(SnapshotId{1}, Sequence{2}));
  driver.commit();
  driver.run_until_idle();
  Block block;
  for (const std::uint64_t address : driver.get_image().list_written_blocks()) {
    driver.get_image().read_block(address, block);
    if (compute_checksum(block) == get_content_checksum(1, 0))
      driver.get_image().flip_bit(address, 0);
  }
  ASSERT_TRUE(member.repair(driver.make_write(make_data_extent(1, 0)), Sequence{2}));
  driver.commit();
  driver.run_until_idle();
  EXPECT_EQ(driver.read_block(member, 0).state, BlockState::kCorrupt);
  EXPECT_EQ(driver.read_block(member, 0, Sequence{2}).state, BlockState::kData);
}

TEST(StoreMapRepairTest, EachLayerKeepsItsContentAcrossCrashesAndDeletions) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    simulation::Random random(seed);
    SharedMapRepair repair(seed);
    StoreDriver& driver = repair.get_driver();
    for (const Sequence layer : SharedMapRepair::kLayers) {
      for (std::uint64_t block = 0; block < SharedMapRepair::kBlockCount;
           block += kChunkBlockCount) {
        repair.repair_chunk(layer, block, random.draw_from({1, 1, 1, 2}));
        for (std::uint64_t count = random.draw_below(200); count > 0; --count) driver.run_step();
        if (random.draw_chance(0.1)) {
          ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
        }
      }
    }
    repair.delete_snapshot(SharedMapRepair::kLayers[1 + random.draw_below(3)]);
    driver.run_until_idle();
    ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
    repair.expect_repaired_blocks();
    driver.get_store().delete_member(MemberId{1});
    EXPECT_LT(repair.count_added_blocks(), -std::int64_t{SharedMapRepair::kBlockCount});
  }
}

// Repairs a block of a snapshot `step_count` steps after its fork. Returns whether the clone
// keeps that repair, or nothing if the fork is complete by then.
std::optional<bool> repair_parent_during_fork(unsigned step_count) {
  StoreDriver driver{{32 * kMebibyte, 32 * kMebibyte}};
  driver.wait_until_open();
  constexpr std::uint64_t kEndBlock = 32 * kLeafEntryCount;
  driver.create_member(1);
  for (std::uint64_t block = 0; block < kEndBlock; block += kLeafEntryCount)
    EXPECT_TRUE(driver.get_member(1).merge(driver.make_write(make_data_extent(1, block, 2))));
  driver.get_member(1).advance_to_snapshot(make_snapshot_marker(SnapshotId{1}, Sequence{2}));
  driver.commit();
  driver.run_until_idle();

  // The checkpoint must wait for map pages to merge these repairs.
  EXPECT_EQ(driver.reopen(), StoreStatus::kReady);
  MemberStore& parent = driver.get_member(1);
  for (std::uint64_t block = 1; block < kEndBlock; block += kLeafEntryCount)
    EXPECT_TRUE(parent.repair(driver.make_write(make_data_extent(1, block)), Sequence{2}));
  MemberStore& clone = driver.create_clone(2, parent, Sequence{2});
  driver.commit();
  for (unsigned count = 0; count < step_count; ++count) driver.run_step();
  if (!clone.has_pending_fork()) return std::nullopt;

  EXPECT_TRUE(
      parent.repair(driver.make_write(make_data_extent(1, 0), /*content_seed=*/9), Sequence{2}));
  EXPECT_EQ(driver.read_block(clone, 0).checksum, get_content_checksum(9, 0));
  driver.commit();
  driver.run_until_idle();
  EXPECT_FALSE(clone.has_pending_fork());
  return driver.read_block(clone, 0).checksum == get_content_checksum(9, 0);
}

// So a check of the clone proves nothing while its fork is pending.
TEST(PendingForkTest, CloneLosesARepairOfItsParentThatFollowsTheStartOfTheCheckpoint) {
  unsigned step_count = 0;
  while (repair_parent_during_fork(step_count) == true) ASSERT_LT(++step_count, 1000);
  EXPECT_EQ(repair_parent_during_fork(step_count), false);
}

}  // namespace
}  // namespace keel::store
