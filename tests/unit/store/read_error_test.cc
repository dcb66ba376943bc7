// Devices with more than one unreadable block.

#include <gtest/gtest.h>

#include <bit>

#include "data_plane/store/format.h"
#include "data_plane/store/read_errors.h"
#include "simulation/world/map_pages.h"
#include "unit/store/store_driver.h"

namespace keel::store {
namespace {

// Each member has one map page. A restart leaves them uncached, and a checkpoint due for each.
class UnreadablePagesTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kMemberCount = 8;

  UnreadablePagesTest() {
    driver_.wait_until_open();
    for (std::uint64_t member_id = 1; member_id <= kMemberCount; ++member_id) {
      EXPECT_TRUE(
          driver_.create_member(member_id).merge(driver_.make_write(make_data_extent(1, 0))));
    }
    driver_.commit();
    driver_.run_until_idle();
    pages_ = simulation::list_map_pages(driver_.get_image());
    EXPECT_EQ(pages_.size(), kMemberCount);
    EXPECT_EQ(driver_.reopen(), StoreStatus::kReady);
  }

  void write_to_members() {
    for (std::uint64_t member_id = 1; member_id <= kMemberCount; ++member_id)
      EXPECT_TRUE(driver_.get_member(member_id).merge(driver_.make_write(make_data_extent(2, 1))));
    driver_.commit();
  }

  std::uint64_t count_lost_blocks() {
    std::uint64_t count = 0;
    for (std::uint64_t member_id = 1; member_id <= kMemberCount; ++member_id)
      count += driver_.read_block(driver_.get_member(member_id), 0).state == BlockState::kLost;
    return count;
  }

  StoreDriver driver_{{8 * kMebibyte, 8 * kMebibyte},
                      {.new_store_id = StoreId{77}, .log_bytes = kMebibyte}};
  std::vector<std::uint64_t> pages_;
};

TEST_F(UnreadablePagesTest, BadSectorDoesNotDiscardPagesWhoseErrorIsTemporary) {
  // The first page that the checkpoint merges is a bad sector. The others fail from 25 s to 40 s.
  const std::uint64_t bad_page = std::ranges::min(pages_);
  driver_.get_image().mark_unreadable(bad_page);
  // This cache is too small for a prefetch.
  driver_.get_options().map_cache_bytes = 4 * kBlockBytes;
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  write_to_members();
  const TimePoint start_time = driver_.get_time();
  while (driver_.get_time() < start_time + 25s) ASSERT_TRUE(driver_.run_step());
  driver_.get_device().set_options({.readable_bytes = kSuperblockCount * kBlockBytes});
  while (driver_.get_time() < start_time + 40s && driver_.run_step()) continue;
  driver_.get_device().set_options({});
  driver_.run_until_idle();
  EXPECT_EQ(count_lost_blocks(), 1);
}

TEST_F(UnreadablePagesTest, CheckpointWaitsForSeveralBadSectorsAtOnce) {
  for (const std::uint64_t page : pages_) driver_.get_image().mark_unreadable(page);
  write_to_members();
  const TimePoint start_time = driver_.get_time();
  driver_.run_until_idle();
  EXPECT_LT(driver_.get_time() - start_time, 2 * driver_.get_options().read_error_timeout);
  EXPECT_EQ(count_lost_blocks(), kMemberCount);
}

// The parameter is the number of members, of which a bucket holds 32.
class ScatteredBadSectorsTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ScatteredBadSectorsTest, CheckpointWaitsForAllAtOnce) {
  constexpr std::uint64_t kLeafCount = 1000;
  const std::uint64_t member_count = GetParam();
  if (member_count == 0) FAIL() << "member_count must be positive";
  StoreDriver driver({64 * kMebibyte, 64 * kMebibyte}, {.new_store_id = StoreId{77}});
  driver.wait_until_open();
  for (std::uint64_t member_id = 1; member_id <= member_count; ++member_id)
    driver.create_member(member_id);
  const auto get_member = [&](std::uint64_t leaf) -> MemberStore& {
    return driver.get_member(leaf % member_count + 1);
  };
  const auto get_first_block = [&](std::uint64_t leaf) {
    return leaf / member_count * kLeafEntryCount;
  };
  const auto write_to_leaves = [&](std::uint64_t sequence) {
    for (std::uint64_t leaf = 0; leaf < kLeafCount; ++leaf) {
      const Extent extent = make_data_extent(sequence, get_first_block(leaf) + sequence);
      ASSERT_TRUE(get_member(leaf).merge(driver.make_write(extent)));
    }
    driver.commit();
  };
  write_to_leaves(1);
  driver.run_until_idle();
  const std::vector<std::uint64_t> pages = simulation::list_map_pages(driver.get_image());
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  std::uint64_t bad_leaf_count = 0;
  for (std::size_t index = 0; index < pages.size(); index += 150) {
    std::array<std::byte, kBlockBytes> page;
    ASSERT_TRUE(driver.get_image().read_block(pages[index], page));
    if (std::bit_cast<LeafPage>(page).entries[0].has_address()) continue;  // An interior page.
    driver.get_image().mark_unreadable(pages[index]);
    ++bad_leaf_count;
  }
  ASSERT_GE(bad_leaf_count, 4);

  write_to_leaves(2);
  const TimePoint start_time = driver.get_time();
  driver.run_until_idle();
  EXPECT_LT((driver.get_time() - start_time) / 1s, 40);
  std::uint64_t lost_count = 0;
  for (std::uint64_t leaf = 0; leaf < kLeafCount; ++leaf)
    lost_count +=
        driver.read_block(get_member(leaf), get_first_block(leaf) + 1).state == BlockState::kLost;
  EXPECT_EQ(lost_count, bad_leaf_count);
}

INSTANTIATE_TEST_SUITE_P(, ScatteredBadSectorsTest, testing::Values(1, 250));

// One map page and both superblocks are bad sectors, so no probe shows that the device is readable.
class UnreadableSuperblocksTest : public UnreadablePagesTest {
 protected:
  UnreadableSuperblocksTest() {
    EXPECT_TRUE(driver_.get_image().read_block(bad_page_, bad_page_contents_));
    driver_.get_image().mark_unreadable(bad_page_);
    for (Address address = 0; address < kSuperblockCount; ++address)
      driver_.get_image().mark_unreadable(address);
    write_to_members();
  }

  // Reads every member each second. The successful reads keep the store from failing.
  void run_with_reads(Duration duration) {
    const TimePoint end_time = driver_.get_time() + duration;
    while (driver_.get_time() < end_time) {
      count_lost_blocks();
      const TimePoint read_time = driver_.get_time() + 1s;
      while (driver_.get_time() < read_time) {
        if (!driver_.run_step()) return;
      }
    }
  }

  const std::uint64_t bad_page_ = std::ranges::min(pages_);
  std::array<std::byte, kBlockBytes> bad_page_contents_;
};

TEST_F(UnreadableSuperblocksTest, CheckpointRewritesThemAndFindsTheBadSector) {
  run_with_reads(2 * driver_.get_options().read_error_timeout);
  ASSERT_EQ(driver_.get_store().get_status(), StoreStatus::kReady);
  ASSERT_EQ(driver_.get_store().get_background_deadline(), kNever) << "the checkpoint still waits";
  EXPECT_EQ(driver_.get_store().get_oldest_request_time(), kNever);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  EXPECT_EQ(count_lost_blocks(), 1);
}

TEST_F(UnreadableSuperblocksTest, CrashAfterTheRewriteLosesNothingIfThePageErrorWasTemporary) {
  run_with_reads(10s);
  driver_.get_image().write_block(bad_page_, bad_page_contents_);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  for (std::uint64_t member_id = 1; member_id <= kMemberCount; ++member_id) {
    for (const std::uint64_t block_index : {0, 1}) {
      EXPECT_EQ(driver_.read_block(driver_.get_member(member_id), block_index).state,
                BlockState::kData);
    }
  }
}

TEST_F(UnreadableSuperblocksTest, StoreWithoutOtherReadsRewritesThem) {
  driver_.run_until_idle();
  ASSERT_EQ(driver_.get_store().get_status(), StoreStatus::kReady);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  EXPECT_EQ(count_lost_blocks(), 1);
}

// No checkpoint is due, and the only reads are probes of a superblock.
class ReadOutageTest : public UnreadablePagesTest {
 protected:
  ReadOutageTest() { driver_.run_until_idle(); }

  void mark_superblocks_unreadable() {
    for (Address address = 0; address < kSuperblockCount; ++address)
      driver_.get_image().mark_unreadable(address);
  }

  // Returns early if the store fails.
  void run_probes(Duration duration) {
    const TimePoint end_time = driver_.get_time() + duration;
    while (driver_.get_time() < end_time) {
      driver_.get_store().probe_device();
      if (!driver_.run_step()) return;
    }
  }
};

TEST_F(ReadOutageTest, IdleStoreRewritesUnreadableSuperblocks) {
  mark_superblocks_unreadable();
  run_probes(6s);
  ASSERT_EQ(driver_.get_store().get_status(), StoreStatus::kReady);
  EXPECT_FALSE(driver_.get_image().has_unreadable_blocks());
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  EXPECT_EQ(count_lost_blocks(), 0);
}

TEST_F(ReadOutageTest, ShortOutageCausesNoWriteAndLongOneFailsTheStore) {
  const std::uint64_t write_count = driver_.get_device().get_statistics().write_count;
  driver_.get_device().set_options({.readable_bytes = 0});
  run_probes(4900ms);
  EXPECT_EQ(driver_.get_store().get_status(), StoreStatus::kReady);
  EXPECT_EQ(driver_.get_device().get_statistics().write_count, write_count);
  run_probes(200ms);
  EXPECT_EQ(driver_.get_store().get_status(), StoreStatus::kFailed);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  EXPECT_EQ(count_lost_blocks(), 0);
}

TEST_F(ReadOutageTest, StoreThatMustStayUnchangedFailsWithoutAWrite) {
  driver_.get_options().is_unchanged_until_commit = true;
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  mark_superblocks_unreadable();
  run_probes(5100ms);
  EXPECT_EQ(driver_.get_store().get_status(), StoreStatus::kFailed);
  EXPECT_EQ(driver_.get_device().get_statistics().write_count, 0);
}

// The commits never pause long enough for a scheduled checkpoint.
class CorruptRangesTest : public UnreadablePagesTest {
 protected:
  void run_commits(Duration duration) {
    const TimePoint end_time = driver_.get_time() + duration;
    while (driver_.get_time() < end_time) {
      driver_.get_store().set_corrupt_ranges(ranges_);
      driver_.get_member(1).advance(Sequence{++sequence_});
      driver_.commit();
      for (const TimePoint time = driver_.get_time() + 500ms; driver_.get_time() < time;) {
        driver_.get_store().probe_device();
        ASSERT_TRUE(driver_.run_step());
      }
    }
  }

  std::uint64_t sequence_ = 1;
  std::vector<CorruptRange> ranges_{
      {.member_id = MemberId{1}, .first_block = 7, .block_count = 1, .kind = DamageKind::kCorrupt},
      {.member_id = MemberId{2}, .block_count = kStripeBlockCountMax}};
};

TEST_F(CorruptRangesTest, NewMemberIsSavedAtOnce) {
  run_commits(500ms);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  EXPECT_EQ(driver_.get_store().get_corrupt_ranges(), ranges_);
}

TEST_F(CorruptRangesTest, NewBlockOfAListedMemberIsSavedDuringContinuousCommits) {
  run_commits(500ms);
  ++ranges_.front().block_count;
  run_commits(2s);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  EXPECT_EQ(driver_.get_store().get_corrupt_ranges(), ranges_);
}

TEST_F(CorruptRangesTest, RepairedBlockStartsNoCheckpoint) {
  run_commits(3s);
  const std::vector<CorruptRange> saved_ranges = ranges_;
  --ranges_.back().block_count;
  run_commits(2s);
  ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
  EXPECT_EQ(driver_.get_store().get_corrupt_ranges(), saved_ranges);
}

TEST_F(CorruptRangesTest, TemporaryReadErrorPostponesTheCheckpoint) {
  for (const Duration duration : {Duration{4s}, Duration{6s}}) {
    driver_.get_device().set_options({.readable_bytes = kSuperblockCount * kBlockBytes});
    ASSERT_NE(driver_.read_block(driver_.get_member(2), 0).state, BlockState::kData);
    driver_.get_device().set_options({});
    run_commits(duration);
    ASSERT_EQ(driver_.reopen(), StoreStatus::kReady);
    EXPECT_EQ(driver_.get_store().get_corrupt_ranges().empty(), duration < 5s);
  }
}

// Each round stands for the repair of one clone, and takes longer than a quarter of the timeout.
TEST(SlowBadSectorTest, IsRarelyReadOnceItsErrorIsFinal) {
  constexpr Address kSectorCount = 16;
  ReadErrors errors(/*timeout=*/30s);
  TimePoint now{};
  unsigned read_count = 0;
  for (int round = 0; round < 100; ++round) {
    for (Address address = 0; address < kSectorCount; ++address) {
      if (!errors.admit_read(address, now)) continue;
      errors.record_failure(address, now, now + 1s);
      now += 1s;
      ++read_count;
    }
  }
  EXPECT_EQ(read_count, 5 * kSectorCount);  // The fifth failure is final.
  EXPECT_FALSE(errors.is_temporary(0));
  EXPECT_TRUE(errors.admit_read(kSectorCount - 1, now + 120s));
}

class FailingDeviceTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBlockCount = 1024;

  FailingDeviceTest() {
    driver_.wait_until_open();
    MemberStore& member = driver_.create_member(1);
    for (std::uint64_t index = 0; index < kBlockCount; ++index) {
      EXPECT_TRUE(member.merge(driver_.make_write(make_data_extent(1, index))));
      driver_.commit();
    }
    driver_.run_until_idle();
  }

  // Reads the first `block_count` blocks in turn for `duration`, while only the superblocks are
  // readable. Each lasts for an equal share of that time.
  void fail_reads(std::uint64_t block_count, Duration duration) {
    driver_.get_device().set_options({.readable_bytes = kSuperblockCount * kBlockBytes});
    const TimePoint start_time = driver_.get_time();
    while (driver_.get_time() < start_time + duration) {
      const std::uint64_t index = (driver_.get_time() - start_time) * block_count / duration;
      ASSERT_EQ(driver_.read_block(driver_.get_member(1), index).state, BlockState::kCorrupt);
    }
    driver_.get_device().set_options({});
  }

  StoreDriver driver_{
      {16 * kMebibyte, 16 * kMebibyte},
      {.new_store_id = StoreId{77}, .log_bytes = kMebibyte, .read_error_timeout = 3s}};
};

TEST_F(FailingDeviceTest, ManyUnreadableBlocksOverALongTimeAreReportedWithoutALoss) {
  fail_reads(kBlockCount, 4s);
  EXPECT_TRUE(driver_.get_store().has_failing_device());
  EXPECT_EQ(driver_.read_block(driver_.get_member(1), 0).state, BlockState::kData);
}

TEST_F(FailingDeviceTest, UnreadableSuperblocksDoNotHideTheErrors) {
  const TimePoint end_time = driver_.get_time() + 4s;
  for (std::uint64_t index = 0; driver_.get_time() < end_time; index = (index + 1) % kBlockCount) {
    const bool is_readable = index % 2 == 0;
    driver_.get_device().set_options({.readable_bytes = is_readable ? UINT64_MAX : 0});
    ASSERT_EQ(driver_.read_block(driver_.get_member(1), index).state == BlockState::kData,
              is_readable);
  }
  EXPECT_TRUE(driver_.get_store().has_failing_device());
}

// Holders have left such a shard, so only the scrubber's rare reads succeed.
TEST_F(FailingDeviceTest, FailedProbesCountBetweenRareSuccessfulReads) {
  for (Address address = 0; address < kSuperblockCount; ++address)
    driver_.get_image().mark_unreadable(address);
  for (std::uint64_t index = 0; index < 3; ++index) {
    ASSERT_EQ(driver_.read_block(driver_.get_member(1), index).state, BlockState::kData);
    for (const TimePoint end_time = driver_.get_time() + 3s; driver_.get_time() < end_time;) {
      driver_.get_store().probe_device();
      ASSERT_TRUE(driver_.run_step());
    }
  }
  EXPECT_TRUE(driver_.get_store().has_failing_device());
}

TEST_F(FailingDeviceTest, OutageOfAllReadsIsNotReported) {
  driver_.get_device().set_options({.readable_bytes = 0});
  const TimePoint end_time = driver_.get_time() + 4s;
  for (std::uint64_t index = 0; driver_.get_time() < end_time; index = (index + 1) % kBlockCount)
    ASSERT_NE(driver_.read_block(driver_.get_member(1), index).state, BlockState::kData);
  EXPECT_FALSE(driver_.get_store().has_failing_device());
}

TEST_F(FailingDeviceTest, ShortOutageIsNotReported) {
  fail_reads(kBlockCount, 2s);
  EXPECT_FALSE(driver_.get_store().has_failing_device());
}

TEST_F(FailingDeviceTest, FewBadSectorsAreNotReported) {
  fail_reads(/*block_count=*/100, 10s);
  EXPECT_FALSE(driver_.get_store().has_failing_device());
}

}  // namespace
}  // namespace keel::store
