#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "unit/store/store_driver.h"

namespace keel::store {
namespace {

using simulation::DiskImage;
using testing::ElementsAre;

class StoreTest : public testing::Test {
 protected:
  void open(DiskImage image, const StoreOptions& options = kTinyOptions) {
    driver_ = std::make_unique<StoreDriver>(std::move(image), options);
    ASSERT_EQ(driver_->wait_until_open(), StoreStatus::kReady);
    driver_->create_member(1);
    driver_->commit();
    driver_->run_until_idle();
  }
  Store& get_store() { return driver_->get_store(); }
  MemberStore& get_member() { return driver_->get_member(1); }
  simulation::DeviceStatistics get_statistics() { return driver_->get_device().get_statistics(); }

  bool append_and_settle(Extent extent) {
    driver_->run_until([&] { return !get_store().is_waiting_for_growth(); });
    extent.sequence = Sequence{++sequence_};
    if (!get_member().append(driver_->make_write(extent))) return false;
    get_member().settle(extent.sequence);
    return true;
  }
  bool write(std::uint64_t first_block, std::uint64_t block_count = 1) {
    return append_and_settle(make_data_extent(0, first_block, block_count));
  }
  bool trim(std::uint64_t first_block, std::uint64_t block_count) {
    return append_and_settle(make_trim_extent(0, first_block, block_count));
  }
  // Returns the number of blocks written.
  std::uint64_t fill_store() {
    std::uint64_t block_count = 0;
    for (; get_store().get_usage().free_block_count > 0; driver_->run_until_idle()) {
      while (write(block_count)) ++block_count;
      driver_->commit();
    }
    return block_count;
  }
  // Reads one block of each of the first `leaf_count` leaves.
  unsigned count_page_misses(std::uint64_t member_id, std::uint64_t leaf_count) {
    unsigned miss_count = 0;
    for (std::uint64_t leaf = 0; leaf < leaf_count; ++leaf) {
      Tracked<ReadOperation> read;
      read.block_count = 1;
      read.block_indexes[0] = leaf * 256;
      driver_->get_member(member_id).read(read);
      driver_->run_until([&] { return read.is_complete; });
      miss_count += read.device_read_count - 1;
    }
    return miss_count;
  }
  void checkpoint_and_reopen() {
    driver_->commit();
    driver_->run_until_idle();
    ASSERT_EQ(driver_->reopen(), StoreStatus::kReady);
  }

  std::unique_ptr<StoreDriver> driver_;
  std::uint64_t sequence_ = 0;
};

TEST_F(StoreTest, GroupIsOneDataRequestAndOneLogRequestInParallel) {
  open({4 * kMebibyte, 4 * kMebibyte});
  const auto before = get_statistics();
  for (const std::uint64_t block : {900, 5, 70'000}) ASSERT_TRUE(write(block));
  get_store().request_commit();
  get_store().poll(driver_->get_time());
  EXPECT_EQ(driver_->get_device().get_outstanding_write_count(), 2);
  EXPECT_EQ(get_store().get_device_load().writes.request_count, 2);
  EXPECT_EQ(get_store().get_device_load().writes.block_count, 4);
  driver_->commit();
  EXPECT_EQ(get_store().get_device_load().writes.block_count, 0);
  EXPECT_EQ(get_statistics().write_count - before.write_count, 2);
  EXPECT_EQ(get_statistics().written_block_count - before.written_block_count, 4);
}

TEST_F(StoreTest, UncommittedMutationsCauseNoWriteAndAreReadable) {
  open({4 * kMebibyte, 4 * kMebibyte});
  driver_->run_until_idle();
  const auto before = get_statistics();
  ASSERT_TRUE(write(3));
  EXPECT_EQ(driver_->read_block(get_member(), 3).checksum, get_content_checksum(1, 3));
  EXPECT_EQ(driver_->read_block(get_member(), 3).state, BlockState::kData);
  driver_->run_until_idle();
  EXPECT_EQ(get_statistics().write_count, before.write_count);
}

TEST_F(StoreTest, WrongClientChecksumDoesNotDiscardTheCommit) {
  open({4 * kMebibyte, 4 * kMebibyte});
  Write wrong_write = driver_->make_write(make_data_extent(++sequence_, 0));
  wrong_write.checksums[0] ^= 1;
  ASSERT_TRUE(get_member().merge(std::move(wrong_write)));
  ASSERT_TRUE(write(1));
  driver_->commit();
  ASSERT_EQ(driver_->reopen(), StoreStatus::kReady);
  EXPECT_EQ(driver_->read_block(get_member(), 0).state, BlockState::kCorrupt);
  EXPECT_EQ(driver_->read_block(get_member(), 1).state, BlockState::kData);
}

TEST_F(StoreTest, OpenTailSurvivesManyPassesOfTheLog) {
  open({2 * kMebibyte, 2 * kMebibyte});
  ASSERT_TRUE(driver_->create_member(2).append(driver_->make_write(make_data_extent(9, 4))));
  for (unsigned count = 0; count < 1000; ++count) {
    ASSERT_TRUE(write(count % 50));
    driver_->commit();
  }
  ASSERT_EQ(driver_->reopen(), StoreStatus::kReady);
  driver_->get_member(2).settle(Sequence{9});
  EXPECT_EQ(driver_->read_block(driver_->get_member(2), 4).state, BlockState::kData);
}

TEST_F(StoreTest, FullStoreTakesPromisesAndTrimsAndRecoversSpace) {
  open({0, kMebibyte});
  const std::uint64_t block_count = fill_store();
  const std::uint64_t block_count_min = get_store().get_usage().capacity_block_count - 8;
  EXPECT_GE(block_count, block_count_min);
  EXPECT_FALSE(write(0));
  for (std::uint64_t view = 1; view <= 100; ++view) {
    get_member().raise_promise(ViewId{view});
    driver_->commit();
  }
  for (std::uint64_t block = 0; block < block_count; ++block) ASSERT_TRUE(trim(block, 1));
  checkpoint_and_reopen();
  EXPECT_EQ(get_member().get_allocated_block_count(), 0);
  EXPECT_GE(fill_store(), block_count_min);
}

TEST_F(StoreTest, SyncOfAStoreThatItsTailHasFilledUsesHalfOfTheTrimReserve) {
  open({kMebibyte, kMebibyte});
  const auto make_write = [&](std::uint64_t block) {
    return driver_->make_write(make_data_extent(++sequence_, block, 1));
  };
  for (std::uint64_t block = 0; get_member().append(make_write(block)); ++block) driver_->commit();
  ASSERT_EQ(get_store().get_usage().writable_block_count, 0);

  std::uint64_t merged_count = 0;
  while (get_member().merge(make_write(merged_count))) ++merged_count;
  EXPECT_GT(merged_count, 0);
  EXPECT_LE(merged_count, get_store().get_usage().trim_reserve_block_count / 2 + 1);
  EXPECT_TRUE(get_member().merge({make_trim_extent(++sequence_, 100, 100)}));

  get_member().advance(Sequence{sequence_});
  checkpoint_and_reopen();
  EXPECT_EQ(get_member().get_allocated_block_count(), merged_count);
  EXPECT_TRUE(write(0));
}

TEST_F(StoreTest, ScatteredTrimsCannotFailAFullStore) {
  open({0, 4 * kMebibyte});
  fill_store();
  unsigned refused_count = 0;
  for (std::uint64_t index = 1; index < 200; ++index) {
    if (!trim(index << 24, 1)) ++refused_count;
    driver_->commit();
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_TRUE(get_member().append({make_snapshot_marker(SnapshotId{1}, Sequence{++sequence_})}));
  checkpoint_and_reopen();
  get_store().delete_member(MemberId{1});
  driver_->run_until_idle();
  EXPECT_EQ(get_store().get_usage().free_block_count, get_store().get_usage().capacity_block_count);
}

TEST_F(StoreTest, TrimOfAWholeStripeIsOneExtentAndFreesEverything) {
  open({0, 64 * kMebibyte});
  for (std::uint64_t index = 0; index < 300; ++index) ASSERT_TRUE(write(index * 14'000'000));
  checkpoint_and_reopen();
  ASSERT_TRUE(trim(0, kStripeBlockCountMax));
  checkpoint_and_reopen();
  EXPECT_THAT(driver_->list_extents(get_member()),
              ElementsAre(make_trim_extent(sequence_, 0, kStripeBlockCountMax)));
  EXPECT_GE(get_store().get_usage().free_block_count + 16,
            get_store().get_usage().capacity_block_count);
}

TEST_F(StoreTest, LargeTrimsOfUnwrittenSpaceUseNone) {
  open({0, 64 * kMebibyte});
  const std::uint64_t free_block_count = get_store().get_usage().free_block_count;
  for (std::uint64_t index = 0; index < 100; ++index)
    ASSERT_TRUE(trim(index * 32'768 + 257, 25'600));
  checkpoint_and_reopen();
  EXPECT_EQ(get_store().get_usage().free_block_count, free_block_count);
}

// A stale replica may have a write that this one has missed, and needs one of the two trims.
TEST_F(StoreTest, TrimThatReplacesASyncedTrimIsStored) {
  open({0, 64 * kMebibyte});
  sequence_ = 10;
  ASSERT_TRUE(get_member().merge({make_trim_extent(sequence_, 1000, 2)}));
  get_member().advance(Sequence{sequence_});
  ASSERT_TRUE(trim(1000, 2));
  ASSERT_TRUE(trim(1001, 1));
  ASSERT_TRUE(trim(5000, 1));
  checkpoint_and_reopen();
  EXPECT_THAT(driver_->list_extents(get_member()),
              ElementsAre(make_trim_extent(11, 1000, 1), make_trim_extent(12, 1001, 1)));
}

TEST_F(StoreTest, RecoveryAndListSkipUnchangedMapPages) {
  open({0, 64 * kMebibyte});
  for (std::uint64_t index = 0; index < 2000; ++index) ASSERT_TRUE(write(index * 256));
  ASSERT_TRUE(write(77'777));
  checkpoint_and_reopen();
  EXPECT_THAT(driver_->list_extents(get_member(), Sequence{sequence_ - 1}),
              ElementsAre(make_data_extent(sequence_, 77'777)));
  const std::uint64_t log_block_count = driver_->get_image().get_size_bytes() / kBlockBytes / 128;
  EXPECT_LT(get_statistics().read_block_count, log_block_count + 16) << "the map has 2000 leaves";
  EXPECT_EQ(driver_->list_extents(get_member()).size(), 2001);
}

TEST_F(StoreTest, CheckpointWritesOnlyTheChangedMembers) {
  open({0, 64 * kMebibyte});
  for (std::uint64_t member_id = 2; member_id <= 10'000; ++member_id) {
    driver_->create_member(member_id);
  }
  checkpoint_and_reopen();
  EXPECT_EQ(get_store().list_members().size(), 10'000);
  driver_->get_member(5000).raise_promise(ViewId{1});
  driver_->commit();
  driver_->run_until_idle();
  EXPECT_LT(get_statistics().written_block_count, 12);
}

TEST_F(StoreTest, IdleDeviceStaysSmallAndWritersAreDelayedBeforeTheyWaitForGrowth) {
  open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1}});
  EXPECT_LE(driver_->get_image().get_size_bytes(), 28 * kMebibyte);
  EXPECT_EQ(get_store().get_write_delay(), 0ns);
  unsigned wait_count = 0;
  for (std::uint64_t block = 0; block < 8192; block += 16) {
    if (get_store().is_waiting_for_growth()) {
      ++wait_count;
      get_store().poll(driver_->get_time());
      EXPECT_GT(get_store().get_write_delay(), 1ms);
    }
    ASSERT_TRUE(write(block, 16));
  }
  EXPECT_GT(wait_count, 0);
  checkpoint_and_reopen();
  EXPECT_EQ(get_store().get_write_delay(), 0ns);
  EXPECT_EQ(driver_->read_block(get_member(), 8191).state, BlockState::kData);
}

TEST_F(StoreTest, OverwritesThatWaitForGrowthStartACheckpoint) {
  open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1}});
  for (std::uint64_t block = 0; block < 24'576; block += 16) ASSERT_TRUE(write(block % 256, 16));
  EXPECT_LT(driver_->get_image().get_size_bytes(), 24'576 * kBlockBytes);
}

TEST_F(StoreTest, FailedGrowthLeavesAFullStoreThatCommitsAllAcceptedWrites) {
  open({0, 1024 * kMebibyte});
  // Each write needs a map page of its own.
  std::uint64_t write_count = 0;
  while (write_count < 10'000 && get_member().merge(driver_->make_write(
                                     make_data_extent(++sequence_, write_count * 256)))) {
    ++write_count;
  }
  driver_->get_image().set_size_limit(0);
  driver_->run_step();
  EXPECT_FALSE(get_store().is_waiting_for_growth());
  checkpoint_and_reopen();
  EXPECT_EQ(driver_->list_extents(get_member()).size(), write_count);
  ASSERT_TRUE(trim(0, kStripeBlockCountMax));
  checkpoint_and_reopen();
  EXPECT_TRUE(write(0, 16));
}

TEST_F(StoreTest, ScanDoesNotEvictTheMapOfASlowerVolume) {
  open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1}, .map_cache_bytes = 256 << 10});
  for (std::uint64_t leaf = 0; leaf < 1000; ++leaf) ASSERT_TRUE(write(leaf * 256));
  MemberStore& neighbor = driver_->create_member(2);
  for (std::uint64_t leaf = 0; leaf < 10; ++leaf) {
    ASSERT_TRUE(neighbor.merge(driver_->make_write(make_data_extent(1, leaf * 256))));
  }
  checkpoint_and_reopen();
  EXPECT_EQ(count_page_misses(2, 10), 11);
  EXPECT_GE(count_page_misses(1, 1000), 1000);
  EXPECT_LE(count_page_misses(2, 10), 2);
}

TEST_F(StoreTest, CheckpointReadsLeavesInParallelAlsoBeyondTheCacheSize) {
  open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1}, .map_cache_bytes = kMebibyte});
  for (std::uint64_t leaf = 0; leaf < 2000; ++leaf) ASSERT_TRUE(write(leaf * 256));
  checkpoint_and_reopen();
  for (std::uint64_t leaf = 0; leaf < 2000; ++leaf) ASSERT_TRUE(write(leaf * 256));
  driver_->commit();
  driver_->get_device().set_options({.latency = {.minimum = 10ms, .maximum = 10ms}});
  const TimePoint start_time = driver_->get_time();
  driver_->run_until_idle();
  EXPECT_LT(driver_->get_time() - start_time, 2000 * 10ms / 3);
}

TEST_F(StoreTest, ListReadsLeavesInParallel) {
  open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1}, .map_cache_bytes = 4 * kMebibyte});
  for (std::uint64_t leaf = 0; leaf < 2000; ++leaf) ASSERT_TRUE(write(leaf * 256));
  checkpoint_and_reopen();
  driver_->get_device().set_options({.latency = {.minimum = 10ms, .maximum = 10ms}});
  const TimePoint start_time = driver_->get_time();
  const std::uint64_t read_count = get_statistics().read_block_count;
  EXPECT_EQ(driver_->list_extents(get_member()).size(), 2000);
  EXPECT_LT(driver_->get_time() - start_time, 2000 * 10ms / 8);
  EXPECT_LT(get_statistics().read_block_count - read_count, 2030);
}

TEST_F(StoreTest, CacheGrowsWithTheDataUpToItsBound) {
  for (const std::uint64_t bytes_max : {std::uint64_t{0}, 64 * kMebibyte}) {
    open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1},
                                 .map_cache_bytes = 16 << 10,
                                 .map_cache_bytes_max = bytes_max});
    for (std::uint64_t block = 0; block < 32'768; block += 16) ASSERT_TRUE(write(block, 16));
    checkpoint_and_reopen();
    count_page_misses(1, 12);
    EXPECT_EQ(count_page_misses(1, 12) == 0, bytes_max > 0);
  }
}

TEST_F(StoreTest, CachedLeavesKeepTheSequencesOfManyHolders) {
  open({0, 64 * kMebibyte}, {.new_store_id = StoreId{1}, .map_cache_bytes = 128 << 10});
  // Leaf n has the writes of n + 1 holders, and so too many for a compact page from some n on.
  const auto get_sequence = [](std::uint64_t leaf, std::uint64_t index) {
    return (index + 1) << kEpochCounterBits | (leaf + 1) * 0x0777'7777;
  };
  for (std::uint64_t leaf = 0; leaf < 20; ++leaf) {
    for (std::uint64_t index = 0; index <= leaf; ++index)
      ASSERT_TRUE(get_member().merge(
          driver_->make_write(make_data_extent(get_sequence(leaf, index), leaf * 256 + index))));
  }
  checkpoint_and_reopen();
  for (std::uint64_t index = 0; index < 20; ++index) {
    for (std::uint64_t leaf = index; leaf < 20; ++leaf)
      ASSERT_EQ(driver_->read_block(get_member(), leaf * 256 + index).sequence,
                Sequence{get_sequence(leaf, index)});
  }
  for (const Extent& extent : driver_->list_extents(get_member()))
    EXPECT_EQ(extent.sequence,
              Sequence{get_sequence(extent.first_block / 256, extent.first_block % 256)});
}

TEST_F(StoreTest, LargeWritesTakeRunsBeyondTheFragmentedSpace) {
  open({1024 * kMebibyte, 1024 * kMebibyte}, {.new_store_id = StoreId{1}});
  for (std::uint64_t block = 0; block < 16'384; ++block) ASSERT_TRUE(write(block));
  simulation::Random random(1);
  for (unsigned count = 1; count <= 100'000; ++count) {
    ASSERT_TRUE(write(random.draw_below(16'384)));
    if (count % 32 == 0) driver_->commit();
  }
  driver_->run_until_idle();
  const std::uint64_t request_count = get_statistics().write_count;
  for (std::uint64_t block = 16'384; block < 32'768; block += 16) ASSERT_TRUE(write(block, 16));
  driver_->commit();
  EXPECT_LT(get_statistics().write_count - request_count, 64 * 32);
}

TEST_F(StoreTest, ReportsTheMapPagesThatUpdatesDirty) {
  open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1}});
  for (std::uint64_t block = 0; block < 2560; block += 16) ASSERT_TRUE(write(block, 16));
  ASSERT_TRUE(write(7));
  EXPECT_EQ(get_member().take_dirtied_page_count(), 10);
  checkpoint_and_reopen();
  ASSERT_TRUE(trim(0, kStripeBlockCountMax));
  EXPECT_EQ(get_member().take_dirtied_page_count(), 12);
  EXPECT_EQ(get_member().take_dirtied_page_count(), 0);
}

TEST_F(StoreTest, WritersAreDelayedBeforeTheLogIsFull) {
  open({8 * kMebibyte, 8 * kMebibyte});
  // Each 168 records take one of the log's 16 blocks.
  for (unsigned block = 0; block < 15; ++block) {
    EXPECT_EQ(get_store().get_write_delay() > 0ns, block > 12) << "block=" << block;
    for (unsigned count = 0; count < 168; ++count) get_store().set_generation(count);
  }
  EXPECT_GT(get_store().get_write_delay(), 1ms);
  driver_->run_until_idle();
  EXPECT_EQ(get_store().get_write_delay(), 0ns);
}

TEST_F(StoreTest, ScatteredWritesDelayWritersLongBeforeTheyFillTheLog) {
  open({8 * kMebibyte, 8 * kMebibyte});
  // Together they take one of the log's 16 blocks, but each dirties a leaf.
  for (std::uint64_t leaf = 0; leaf < 24; ++leaf) ASSERT_TRUE(write(leaf * 256));
  EXPECT_GT(get_store().get_write_delay(), 1ms);
  driver_->run_until_idle();
  EXPECT_EQ(get_store().get_write_delay(), 0ns);
}

TEST_F(StoreTest, ScatteredTrimsDelayWritersLongBeforeTheyFillTheLog) {
  open({8 * kMebibyte, 8 * kMebibyte});
  for (std::uint64_t block = 0; block < 48; block += 2) ASSERT_TRUE(trim(block, 1));
  EXPECT_EQ(get_store().get_write_delay(), 0ns) << "these trims share a leaf";
  // Each dirties the leaves at both of its ends.
  for (std::uint64_t leaf = 2; leaf < 26; leaf += 2) ASSERT_TRUE(trim(leaf * 256 - 1, 2));
  EXPECT_GT(get_store().get_write_delay(), 1ms);
  driver_->run_until_idle();
  EXPECT_EQ(get_store().get_write_delay(), 0ns);
}

TEST_F(StoreTest, WritersAreDelayedWhenTheDeltasExceedTheirTarget) {
  open({8 * kMebibyte, 8 * kMebibyte});
  for (std::uint64_t chunk = 0; chunk < 16; ++chunk) {
    EXPECT_EQ(get_store().get_write_delay() > 0ns, chunk > 8) << "chunk=" << chunk;
    ASSERT_TRUE(write(chunk * 16, 16));
  }
}

TEST_F(StoreTest, ManyTrimsDelayOnlyTheirMember) {
  open({64 * kMebibyte, 64 * kMebibyte}, {.new_store_id = StoreId{1}});
  for (std::uint64_t block = 0; block < 4096; ++block) ASSERT_TRUE(trim(block, 1));
  EXPECT_GT(get_member().get_write_delay(), 1ms);
  EXPECT_EQ(get_store().get_write_delay(), 0ns);
  driver_->run_until_idle();
  EXPECT_EQ(get_member().get_write_delay(), 0ns);
}

TEST_F(StoreTest, LogGrowsWithTheDeviceSoThatWritesShareALeaf) {
  open({0, 1024 * kMebibyte}, {.new_store_id = StoreId{1}, .log_bytes = 128 << 10});
  const std::uint64_t capacity = get_store().get_usage().capacity_block_count;
  constexpr std::uint64_t kBlockCount = 32768;
  for (std::uint64_t block = 0; block < kBlockCount; block += 16) ASSERT_TRUE(write(block, 16));
  checkpoint_and_reopen();

  simulation::Random random(1);
  std::uint64_t block = 0;
  for (unsigned count = 1; count <= 8000; ++count) {
    ASSERT_TRUE(write(block = random.draw_below(kBlockCount)));
    if (count % 16 == 0) driver_->commit();
  }
  EXPECT_LT(get_statistics().written_block_count, 8000 * 1.2) << "the initial log gives 1.5";
  ASSERT_EQ(driver_->reopen(), StoreStatus::kReady);
  EXPECT_EQ(driver_->read_block(get_member(), block).sequence, Sequence{sequence_});
  EXPECT_EQ(get_store().get_usage().capacity_block_count, capacity);
}

TEST_F(StoreTest, ReportsTheOldestOutstandingRequest) {
  open({4 * kMebibyte, 4 * kMebibyte});
  driver_->run_until_idle();
  EXPECT_EQ(get_store().get_oldest_request_time(), kNever);
  driver_->get_device().set_hung(true);
  const TimePoint first_time = driver_->get_time() + 1s;
  for (const TimePoint time : {first_time, first_time + 1ms}) {
    get_store().set_generation(1);
    get_store().request_commit();
    get_store().poll(time);
  }
  EXPECT_EQ(get_store().get_oldest_request_time(), first_time);
}

TEST_F(StoreTest, WriteErrorFailsTheStoreUntilARestart) {
  open({4 * kMebibyte, 4 * kMebibyte});
  driver_->get_device().set_options({.write_error_probability = 1});
  ASSERT_TRUE(write(0));
  const CommitIndex index = get_store().request_commit();
  driver_->run_until_idle();
  EXPECT_EQ(get_store().get_status(), StoreStatus::kFailed);
  EXPECT_THAT(get_store().get_error(), testing::HasSubstr("device write failed"));
  EXPECT_LT(get_store().get_durable_index(), index);
  EXPECT_EQ(driver_->reopen(), StoreStatus::kReady);
}

// A slow read must return its block although later checkpoints have replaced it.
TEST_F(StoreTest, BlockIsNotReusedWhileAReadPointsToIt) {
  open({kMebibyte, kMebibyte});
  for (std::uint64_t block = 0; block < 16; ++block) ASSERT_TRUE(write(block));
  driver_->commit();
  driver_->get_device().set_options({.latency = {.minimum = 1s, .maximum = 1s}});
  std::deque<Tracked<ReadOperation>> reads(16);
  for (std::uint64_t block = 0; block < 16; ++block) {
    reads[block].block_count = 1;
    reads[block].block_indexes[0] = block;
    get_member().read(reads[block]);
  }
  driver_->run_step();
  driver_->get_device().set_options({});
  for (unsigned count = 0; count < 1000; ++count) {
    if (write(count % 16)) driver_->commit();
  }
  driver_->run_until_idle();
  for (const auto& read : reads) {
    EXPECT_TRUE(read.is_complete);
    EXPECT_EQ(read.blocks[0].state, BlockState::kData);
  }
}

}  // namespace
}  // namespace keel::store
