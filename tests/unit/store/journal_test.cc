// The backlogs and the planes' journal, on maps with many sparsely updated leaves.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"
#include "simulation/world/map_pages.h"
#include "simulation/world/stored_root.h"
#include "unit/store/image_editor.h"
#include "unit/store/journal_scenario.h"

namespace keel::store {
namespace {

using simulation::Random;
using simulation::StoredRoot;
using testing::Contains;
using testing::Field;
using testing::Ne;

std::uint64_t count_pages(const std::vector<std::vector<BlockPointer>>& runs) {
  std::uint64_t page_count = 0;
  for (const auto& run : runs) page_count += run.size();
  return page_count;
}

bool has_waiting_fork(const StoredRoot& root) {
  return std::ranges::any_of(root.backlogs,
                             [](const StoredBacklog& backlog) { return backlog.base_id != 0; });
}

TEST(StoreJournalTest, ScatteredWritesShareLeavesAndSurviveACrash) {
  JournalScenario scenario{1, 2000};
  scenario.write_random_blocks(1, 8000);
  scenario.crash();
  scenario.write_random_blocks(1, 4000);
  // With one leaf for each write, it would be above 3.
  EXPECT_LT(scenario.driver.get_device().get_statistics().written_block_count, 4000 * 2.95);
  EXPECT_GT(scenario.read_root().backlog_runs.size(), 3);
  scenario.crash();
  scenario.expect_layers();
  scenario.expect_no_leak();
}

// Returns how long a checkpoint of 2,000 leaves takes beside no commits.
Duration measure_checkpoint(bool is_reclaiming) {
  StoreDriver driver{{1024 * kMebibyte, 1024 * kMebibyte},
                     {.new_store_id = StoreId{77}, .log_bytes = 64 * kMebibyte}};
  driver.wait_until_open();
  MemberStore& witness = driver.create_member(1, MemberRole::kWitness);
  for (std::uint64_t leaf = 0; leaf < 2000; ++leaf)
    EXPECT_TRUE(
        witness.merge(driver.make_write(make_data_extent(leaf + 1, leaf * kLeafEntryCount))));
  driver.commit();
  const auto& statistics = driver.get_device().get_statistics();
  const std::uint64_t block_count = statistics.written_block_count;
  if (is_reclaiming) driver.get_store().reclaim_space();
  driver.run_until([&] { return statistics.written_block_count > block_count; });
  const TimePoint start_time = driver.get_time();
  driver.run_until([&] { return statistics.written_block_count > block_count + 2000; });
  return driver.get_time() - start_time;
}

TEST(StoreJournalTest, CheckpointIsPacedUnlessWritesWaitForIt) {
  const Duration paced_time = measure_checkpoint(/*is_reclaiming=*/false);
  EXPECT_GT(paced_time / 1ms, 170);
  EXPECT_LT(paced_time / 1ms, 250);
  EXPECT_LT(measure_checkpoint(/*is_reclaiming=*/true) / 1ms, 100);
}

TEST(StoreJournalTest, LongRunHasConsecutivePagesAndLeaksNone) {
  JournalScenario scenario;
  StoreDriver& driver = scenario.driver;
  for (std::uint64_t leaf = 0; leaf < 6000; ++leaf)
    ASSERT_TRUE(driver.get_member(1).merge(
        driver.make_write(make_data_extent(++scenario.sequence, leaf * kLeafEntryCount))));
  driver.commit();
  driver.run_until([&] {
    return driver.get_store().get_write_delay() == 0ns &&
           driver.get_store().get_background_deadline() > driver.get_time() + 100ms &&
           driver.get_store().get_oldest_request_time() == kNever;
  });
  const StoredRoot root = scenario.read_root();
  ASSERT_THAT(root.backlog_runs, Contains(testing::SizeIs(36)));
  const std::vector<BlockPointer>& pages = root.backlog_runs.front();
  EXPECT_EQ(pages[31].address, pages[16].address + 15);
  scenario.expect_no_leak();
}

TEST(StoreJournalTest, IdleStoreEmptiesItsJournalsAlsoAfterARestart) {
  JournalScenario scenario;
  scenario.write_random_blocks(1, 2000);
  scenario.driver.run_checkpoint();
  scenario.crash();
  ASSERT_FALSE(scenario.read_root().backlogs.empty());
  scenario.driver.run_until_idle();
  const StoredRoot root = scenario.read_root();
  EXPECT_TRUE(root.backlogs.empty() && root.backlog_runs.empty() && root.plane_runs.empty());
  EXPECT_EQ(scenario.driver.get_member(1).get_allocated_block_count(),
            scenario.layers.begin()->second.size());
}

TEST(StoreJournalTest, JournalIsBoundedIfUpdatesReplaceEachOtherOrPrecedeTheMerge) {
  for (const bool is_strided : {false, true}) {
    JournalScenario scenario;
    scenario.write_block(1, kStripeBlockCountMax - 1);  // Only a whole pass merges it.
    for (std::uint64_t index = 0; index < 12'000; ++index)
      scenario.write_block(1, (is_strided ? index : index % 300) * kLeafEntryCount);
    // The target is 682 entries, or 4 pages. All updates take 70.
    EXPECT_THAT(count_pages(scenario.read_root().backlog_runs),
                testing::AllOf(testing::Gt(0), testing::Lt(30)))
        << "is_strided=" << is_strided;
  }
}

TEST(StoreJournalTest, TrimFreesTheBacklogWithTheNextCheckpoint) {
  JournalScenario scenario;
  scenario.write_random_blocks(1, 2000);
  scenario.trim_blocks(1, 1, kStripeBlockCountMax - 1);
  scenario.driver.run_checkpoint();
  EXPECT_LE(scenario.driver.get_member(1).get_allocated_block_count(), 1);
  scenario.crash();
  scenario.expect_layers();
  scenario.expect_no_leak();
}

TEST(StoreJournalTest, ReclaimingSpaceMergesEverything) {
  JournalScenario scenario;
  scenario.write_random_blocks(1, 2000);
  scenario.add_snapshot(1);
  scenario.driver.run_checkpoint();
  ASSERT_TRUE(has_waiting_fork(scenario.read_root()));
  const TimePoint start_time = scenario.driver.get_time();
  scenario.driver.run_until([&] {
    return !scenario.driver.get_store().reclaim_space() || scenario.read_root().backlogs.empty();
  });
  EXPECT_THAT(scenario.read_root().backlogs, testing::IsEmpty());
  EXPECT_LT(scenario.driver.get_time() - start_time, 1s);
}

TEST(StoreJournalTest, ForksWaitForADeletedSnapshotAndThenShareItsTree) {
  JournalScenario scenario;
  scenario.write_random_blocks(1, 2000);
  const Sequence origin = scenario.add_snapshot(1);
  for (std::uint64_t member_id = 2; member_id < 50; ++member_id)
    scenario.add_clone(member_id, 1, origin);
  scenario.delete_member(1);
  scenario.driver.run_checkpoint();
  scenario.crash();
  EXPECT_THAT(scenario.read_root().backlogs, Contains(Field(&StoredBacklog::is_deleted, 1)));
  EXPECT_THAT(scenario.read_root().backlogs,
              Contains(Field(&StoredBacklog::base_id, Ne(0))).Times(48));
  scenario.driver.run_until_idle();
  EXPECT_LT(scenario.count_used_blocks(), scenario.layers.begin()->second.size() + 2 * 410 + 20);
  scenario.expect_layers();
  scenario.expect_no_leak();
}

TEST(StoreJournalTest, PageThatABaseLosesIsReportedForEachWaitingFork) {
  JournalScenario scenario;
  scenario.write_random_blocks(1, 2000);
  scenario.add_clone(2, 1, scenario.add_snapshot(1));
  scenario.driver.run_checkpoint();
  ASSERT_TRUE(has_waiting_fork(scenario.read_root()));
  scenario.crash();
  scenario.driver.get_store().take_lost_ranges();
  for (const std::uint64_t page : simulation::list_map_pages(scenario.driver.get_image()))
    scenario.driver.get_image().flip_bit(page, 0);
  scenario.driver.run_until_idle();
  const std::vector<LostRange> ranges = scenario.driver.get_store().take_lost_ranges();
  for (const MemberId member_id : {MemberId{1}, MemberId{2}})
    EXPECT_THAT(ranges, Contains(Field(&LostRange::member_id, member_id)));
}

TEST(StoreJournalTest, SmallMemberOfALargeStoreKeepsFewReplacedBlocks) {
  JournalScenario scenario{1, 2000};
  scenario.write_random_blocks(1, 4000);
  MemberStore& member = scenario.driver.create_member(2);
  for (std::uint64_t index = 0; index < 2 * kLeafEntryCount; ++index) {
    scenario.write_block(2, index % kLeafEntryCount);
    if (index % 4 == 3) scenario.driver.run_checkpoint();
    ASSERT_LE(member.get_allocated_block_count(), kLeafEntryCount + 16 + 4);
  }
}

// Its snapshot has a backlog that takes several checkpoints to merge.
class WaitingForkTest : public testing::Test {
 protected:
  WaitingForkTest() {
    scenario_.write_random_blocks(1, 4000);
    origin_ = scenario_.add_snapshot(1);
    driver_.run_checkpoint();
    EXPECT_TRUE(has_waiting_fork(scenario_.read_root()));
  }

  // Runs until `is_done`. Expects that this takes a few checkpoints, none of which writes half of
  // the leaves. The round-robin merge alone would take hundreds.
  void expect_merge_in_steps(const std::function<bool()>& is_done) {
    const auto count_written_blocks = [&] {
      return driver_.get_device().get_statistics().written_block_count;
    };
    unsigned checkpoint_count = 0;
    for (; !is_done() && checkpoint_count < 100; ++checkpoint_count) {
      const std::uint64_t block_count = count_written_blocks();
      const std::uint64_t update_count = scenario_.read_root().superblock.update_count;
      driver_.run_until([&] {
        return is_done() || scenario_.read_root().superblock.update_count > update_count;
      });
      EXPECT_LT(count_written_blocks() - block_count, scenario_.leaf_count / 2);
    }
    EXPECT_GT(checkpoint_count, 2);
    EXPECT_LT(checkpoint_count, 60);
  }
  void expect_tree_in_steps() {
    expect_merge_in_steps([&] { return !has_waiting_fork(scenario_.read_root()); });
  }

  JournalScenario scenario_{1, 800};
  StoreDriver& driver_ = scenario_.driver;
  Sequence origin_{};
};

TEST_F(WaitingForkTest, RepairOfAWaitingForkIsDeferredAndSurvivesACrash) {
  constexpr std::uint64_t kContentSeed = 99'999;
  const auto [block, version] =
      *std::ranges::find_if(scenario_.layers.begin()->second,
                            [](auto entry) { return to_integer(entry.second) % 7 != 0; });
  const auto expect_repair = [&, block = block] {
    EXPECT_EQ(driver_.read_block(driver_.get_member(1), block).checksum,
              get_content_checksum(kContentSeed, block));
  };
  ASSERT_TRUE(driver_.get_member(1).repair(
      driver_.make_write(make_data_extent(to_integer(version), block), kContentSeed), kLiveLayer));
  driver_.run_checkpoint();
  expect_repair();
  scenario_.crash();
  ASSERT_TRUE(has_waiting_fork(scenario_.read_root()));
  expect_repair();
  expect_tree_in_steps();
  scenario_.crash();
  expect_repair();
  scenario_.expect_layers();
  scenario_.expect_no_leak();
}

TEST_F(WaitingForkTest, ManyRepairsHaveTheBaseMergedAtOnce) {
  for (const auto& [block, version] : scenario_.layers.begin()->second) {
    if (block >= 8 * kLeafEntryCount) break;
    ASSERT_TRUE(driver_.get_member(1).repair(
        driver_.make_write(make_data_extent(to_integer(version), block)), kLiveLayer));
  }
  driver_.run_checkpoint();
  scenario_.crash();
  EXPECT_FALSE(has_waiting_fork(scenario_.read_root()));
  scenario_.expect_layers();
  scenario_.expect_no_leak();
}

TEST_F(WaitingForkTest, RepairsThatPauseHaveTheBaseMergedInSteps) {
  MemberStore& member = driver_.get_member(1);
  while (!member.has_many_waiting_repairs(kLiveLayer) && !HasFailure())
    scenario_.repair_random_blocks(1, kLiveLayer, 1);
  driver_.commit();
  expect_merge_in_steps([&] { return !member.has_many_waiting_repairs(kLiveLayer); });
  scenario_.crash();
  scenario_.expect_layers();
  scenario_.expect_no_leak();
}

TEST_F(WaitingForkTest, ImportWaitsForAMergeInSteps) {
  Tracked<ImportOperation> import;
  import.member_id = driver_.create_member(2).get_record().member_id;
  import.sources.push_back({MemberId{1}, origin_, origin_});
  driver_.get_store().import_blocks(import);
  expect_merge_in_steps([&] { return import.is_complete; });
  scenario_.layers[{2, kLiveLayer}] = scenario_.layers[{1, origin_}];
  scenario_.crash();
  EXPECT_FALSE(has_waiting_fork(scenario_.read_root()));
  scenario_.expect_layers();
  scenario_.expect_no_leak();
}

TEST(StoreJournalTest, ImportIncludesTheBacklogOfItsSource) {
  for (const unsigned write_count : {50, 200, 800}) {
    SCOPED_TRACE("write_count=" + std::to_string(write_count));
    JournalScenario scenario;
    StoreDriver& driver = scenario.driver;
    scenario.write_random_blocks(1, write_count);
    const Sequence origin = scenario.add_snapshot(1);
    Tracked<ImportOperation> import;
    import.member_id = driver.create_member(2).get_record().member_id;
    import.sources.push_back({MemberId{1}, origin, origin});
    driver.get_store().import_blocks(import);
    driver.run_until([&] { return import.is_complete; });
    scenario.layers[{2, kLiveLayer}] = scenario.layers[{1, origin}];
    scenario.expect_layers();
    scenario.crash();
    scenario.expect_layers();
    scenario.expect_no_leak();
  }
}

TEST_F(WaitingForkTest, BurstOfSnapshotsIsMergedInSteps) {
  for (int count = 0; count < 12; ++count) {
    scenario_.write_random_blocks(1, 1);
    scenario_.add_snapshot(1);
  }
  driver_.commit();
  expect_tree_in_steps();
  scenario_.crash();
  scenario_.expect_layers();
  scenario_.expect_no_leak();
}

TEST(StoreJournalTest, RandomSnapshotsClonesAndTrimsSurviveCrashes) {
  unsigned waiting_count = 0;
  for (std::uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    JournalScenario scenario{seed};
    Random& random = scenario.random;
    scenario.write_random_blocks(1, 600);
    for (std::uint64_t step = 2; step < 60 && !HasFailure(); ++step) {
      const auto [member_id, layer] =
          std::next(scenario.layers.begin(), random.draw_below(scenario.layers.size()))->first;
      const std::uint64_t choice =
          scenario.layers.size() > 10 ? 5 + step % 2 : random.draw_below(7);
      if (choice < 2) scenario.add_snapshot(member_id);
      if (choice == 2 && layer != kLiveLayer) scenario.add_clone(step, member_id, layer);
      if (choice == 3)
        scenario.trim_blocks(member_id, random.draw_below(100'000),
                             random.draw_from({1, 300, 9000}));
      if (choice == 4)
        scenario.repair_random_blocks(member_id, layer, random.draw_from({1, 5, 30}));
      if (choice == 5) scenario.delete_snapshots(member_id);
      scenario.write_random_blocks(member_id, random.draw_from({0, 10, 200}));
      if (choice == 6 &&
          scenario.layers.begin()->first.first != scenario.layers.rbegin()->first.first)
        scenario.delete_member(member_id);
      if (!random.draw_chance(0.3)) continue;
      for (std::uint64_t count = random.draw_below(300); count > 0; --count)
        scenario.driver.run_step();
      scenario.crash();
      waiting_count += has_waiting_fork(scenario.read_root()) ? 1 : 0;
      if (random.draw_chance(0.3)) scenario.expect_layers();
    }
    scenario.expect_layers();
    scenario.expect_no_leak();
  }
  EXPECT_GT(waiting_count, 10);
}

class CorruptJournalTest : public testing::TestWithParam<bool> {
 protected:
  // Flips a bit in the newest run of one journal.
  void SetUp() override {
    do {
      scenario_.write_random_blocks(1, 700);
      scenario_.driver.run_checkpoint();
    } while (scenario_.read_root().plane_runs.empty() && scenario_.sequence < 10'000);
    scenario_.crash();
    const StoredRoot root = scenario_.read_root();
    const auto& runs = GetParam() ? root.backlog_runs : root.plane_runs;
    ASSERT_FALSE(runs.empty());
    scenario_.driver.get_image().flip_bit(runs.back().back().address, 100);
  }

  JournalScenario scenario_;
};

TEST_P(CorruptJournalTest, RecoveryReportsIt) {
  EXPECT_EQ(scenario_.driver.reopen(), StoreStatus::kDamaged);
}

TEST_P(CorruptJournalTest, VerificationReplacesIt) {
  StoreDriver& driver = scenario_.driver;
  Store& store = driver.get_store();
  for (std::uint64_t count = store.count_checkpoint_pages();
       count > 0 && store.get_corrupt_page_count() == 0; --count) {
    store.verify_checkpoint_page();
    driver.run_until([&] { return store.get_device_load().reads.request_count == 0; });
  }
  ASSERT_EQ(store.get_corrupt_page_count(), 1);
  driver.run_checkpoint();
  scenario_.crash();
  EXPECT_FALSE(scenario_.read_root().backlogs.empty());
  scenario_.expect_layers();
  scenario_.expect_no_leak();
}

INSTANTIATE_TEST_SUITE_P(StoreJournalTest, CorruptJournalTest, testing::Bool());

// Rewrites the checkpoint of an idle store of one region in format `version`, which is 1 or 2.
void convert_to_released_format(simulation::DiskImage& image, std::uint32_t version) {
  StoredRoot root = simulation::read_stored_root(image);
  std::vector<LegacySharePage> share_pages(kRegionBlockCount / LegacySharePage{}.size());
  for (const StoredPlanePage& page : std::span{root.plane_pages}.subspan(1)) {
    const Bitmap bits = simulation::read_plane(image, root, page);
    for (Address address = 0; address < kRegionBlockCount; ++address)
      share_pages[address / 2048][address % 2048] |=
          test_bit(bits, address) ? 1 << (page.index - 1) : 0;
  }
  Address address = image.list_written_blocks().back();
  const auto write_page = [&](const auto& page) {
    image.write_block(++address, get_object_bytes(page));
    return BlockPointer{address, compute_checksum(get_object_bytes(page))};
  };
  std::vector<BlockPointer> pointers{root.plane_pages.front().pointer};
  for (const LegacySharePage& page : share_pages) pointers.push_back(write_page(page));
  pointers.insert(pointers.end(), root.buckets.begin(), root.buckets.end());
  root.header.plane_page_count = 1;
  root.header.legacy_share_page_count = share_pages.size();

  std::vector<std::byte> payload;
  append_bytes(payload, get_object_bytes(root.header));
  append_bytes(payload, std::as_bytes(std::span{pointers}));
  if (version == 2) append_bytes(payload, get_object_bytes(ScrubPosition{}));
  Block block{};
  store_value(block, 0, ChainHeader{.payload_bytes = payload.size()});
  std::memcpy(&block[sizeof(ChainHeader)], payload.data(), payload.size());
  root.superblock.root = write_page(block);
  root.superblock.version = version;
  block = {};
  store_value(block, 0, root.superblock);
  for (const Address copy : {0, 1}) rewrite_block(image, copy, block);
}

// The parameter is the format version.
class FormatMigrationTest : public testing::TestWithParam<std::uint32_t> {};

// tests/cluster/test_released_state.py opens stores that the releases wrote.
TEST_P(FormatMigrationTest, CrashDuringTheMigrationLosesNothing) {
  JournalScenario scenario{1, 20};
  scenario.write_random_blocks(1, 100);
  const Sequence origin = scenario.add_snapshot(1);
  for (std::uint64_t member_id = 2; member_id < 8; ++member_id) {
    scenario.add_clone(member_id, 1, origin);
    scenario.write_random_blocks(member_id, 10);
  }
  StoreDriver& driver = scenario.driver;
  driver.run_until_idle();
  convert_to_released_format(driver.get_image(), GetParam());
  const simulation::DiskImage image = driver.get_image();
  const auto layers = scenario.layers;

  std::uint32_t version = GetParam();
  for (unsigned step_count = 0; version < kFormatVersion && step_count < 1000 && !HasFailure();
       ++step_count) {
    SCOPED_TRACE("step_count=" + std::to_string(step_count));
    driver.get_image() = image;
    scenario.layers = layers;
    driver.crash();
    for (unsigned count = 0; count < step_count; ++count) driver.run_step();
    ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
    Block block;
    driver.get_image().read_block(0, block);
    version = Decoder{block}.read<Superblock>().version;
    // Wrong share counts would free the blocks of the other members, for these writes to replace.
    scenario.delete_member(1);
    scenario.delete_member(2);
    driver.run_until_idle();
    scenario.write_random_blocks(3, 30);
    scenario.expect_layers();
    scenario.expect_no_leak();
  }
  EXPECT_EQ(version, kFormatVersion);
}

INSTANTIATE_TEST_SUITE_P(StoreJournalTest, FormatMigrationTest, testing::Values(1, 2));

}  // namespace
}  // namespace keel::store
