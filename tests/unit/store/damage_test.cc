#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "common/base/checksum.h"
#include "simulation/world/map_pages.h"
#include "unit/store/image_editor.h"
#include "unit/store/state_description.h"

namespace keel::store {
namespace {

using simulation::DiskImage;
using simulation::Random;

constexpr std::uint64_t kDeviceBytes = 2 * kMebibyte;

// Returns a store with map pages, tails, and log blocks after its checkpoint.
std::unique_ptr<StoreDriver> make_populated_store() {
  auto driver = std::make_unique<StoreDriver>(DiskImage{kDeviceBytes, kDeviceBytes});
  driver->wait_until_open();
  MemberStore& member = driver->create_member(1);
  for (std::uint64_t sequence = 1; sequence <= 12; ++sequence) {
    EXPECT_TRUE(member.append(driver->make_write(make_data_extent(sequence, sequence * 90, 2))));
    member.settle(Sequence{sequence - 1});
    driver->commit();
    if (sequence == 9) driver->run_until_idle();
  }
  // Corruption of the very last group cannot be told from a torn write. This one changes nothing.
  driver->get_store().set_reconciled_revision(Revision{});
  driver->commit();
  return driver;
}

// Reads everything and writes a checkpoint. Returns the state, or nothing if the store failed.
std::string exercise_store(StoreDriver& driver) {
  if (driver.wait_until_open() != StoreStatus::kReady) return "";
  try {
    std::string state = describe_state(driver);
    for (MemberStore* member : driver.get_store().list_members()) {
      driver.get_store().delete_member(member->get_record().member_id);
    }
    driver.run_until_idle();
    return state;
  } catch (const std::runtime_error& error) {
    EXPECT_EQ(driver.get_store().get_status(), StoreStatus::kDamaged) << error.what();
    return "";
  }
}

void expect_same_or_lost_block(const BlockInfo& block, const BlockInfo& expected) {
  if (block.state == BlockState::kLost) {
    EXPECT_GE(block.sequence, expected.sequence);
  } else {
    EXPECT_EQ(describe_block(block), describe_block(expected));
  }
}

// Also expects that every other block is as in `original`.
unsigned count_lost_blocks(StoreDriver& original, const DiskImage& image) {
  StoreDriver driver(image);
  driver.wait_until_open();
  unsigned lost_count = 0;
  for (std::uint64_t index = 0; index < 1200; ++index) {
    const BlockInfo block = driver.read_block(driver.get_member(1), index);
    expect_same_or_lost_block(block, original.read_block(original.get_member(1), index));
    lost_count += block.state == BlockState::kLost ? 1 : 0;
  }
  return lost_count;
}

TEST(StoreDamageTest, BitFlipInAnyBlockIsHarmlessOrDetected) {
  const auto original = make_populated_store();
  const DiskImage image = original->get_image();
  const std::string expected_state = describe_state(*original);
  unsigned damaged_count = 0;
  unsigned corrupt_data_count = 0;
  unsigned corrupt_map_count = 0;
  unsigned corrupt_leaf_count = 0;
  for (const std::uint64_t address : image.list_written_blocks()) {
    DiskImage flipped_image = image;
    flipped_image.flip_bit(address, 8 * 50);
    StoreDriver driver(flipped_image);
    std::string state = exercise_store(driver);
    if (state.empty()) {
      EXPECT_EQ(driver.get_store().get_status(), StoreStatus::kDamaged) << "address=" << address;
      ++damaged_count;
      continue;
    }
    if (state.find("kind=3") != std::string::npos) {
      // The member's state and its tail precede the layers.
      EXPECT_THAT(state,
                  testing::StartsWith(expected_state.substr(0, expected_state.find(" layer"))));
      corrupt_leaf_count += count_lost_blocks(*original, flipped_image) <= kLeafEntryCount ? 1 : 0;
      ++corrupt_map_count;
      continue;
    }
    // In the description of a block, ":2:" is kCorrupt and ":1:" is kData.
    if (const std::size_t position = state.find(":2:"); position != std::string::npos) {
      state[position + 1] = '1';
      ++corrupt_data_count;
    }
    EXPECT_EQ(state, expected_state) << "address=" << address;
  }
  EXPECT_EQ(corrupt_map_count, simulation::list_map_pages(image).size());
  EXPECT_EQ(corrupt_leaf_count, 3) << "each leaf of the checkpoint must lose only its own blocks";
  EXPECT_GT(damaged_count + corrupt_map_count, 8);
  EXPECT_EQ(corrupt_data_count, 24);
}

TEST(StoreDamageTest, InvalidMetadataWithValidChecksumsNeverCrashesOrHangs) {
  const DiskImage image = make_populated_store()->get_image();
  const std::vector<std::uint64_t> addresses = image.list_written_blocks();
  unsigned damaged_count = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    Random random(seed);
    DiskImage mutated_image = image;
    const Address address = addresses[random.draw_below(addresses.size())];
    Block block;
    image.read_block(address, block);
    const std::size_t offset = 4 * random.draw_below(random.draw_from({16, 64, 1024}));
    store_value<std::uint32_t>(
        block, offset, random.draw_from<std::uint64_t>({0, 1, 0xffffffff, random.draw_below(80)}));
    rewrite_block(mutated_image, address, block);

    StoreDriver driver(mutated_image);
    exercise_store(driver);
    if (driver.get_store().get_status() == StoreStatus::kDamaged) ++damaged_count;
  }
  EXPECT_GT(damaged_count, 30);
}

TEST(StoreDamageTest, CorruptMapPagesUnderWritesTrimsAndSnapshotsNeverGiveWrongBlocks) {
  unsigned lost_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    Random random(seed);
    StoreDriver driver({4 * kDeviceBytes, 4 * kDeviceBytes}, kTinyOptions, seed);
    driver.wait_until_open();
    driver.create_member(1);
    std::map<Sequence, std::map<std::uint64_t, BlockInfo>> expected_layers;
    auto& live = expected_layers[kLiveLayer];
    for (std::uint64_t sequence = 1; sequence <= 100; ++sequence) {
      MemberStore& member = driver.get_member(1);
      const std::uint64_t index = 40'000 * random.draw_below(3) + 100 * random.draw_below(8);
      if (random.draw_chance(0.05)) {
        member.advance_to_snapshot(make_snapshot_marker(SnapshotId(sequence), Sequence{sequence}));
        expected_layers[Sequence{sequence}] = live;
      } else if (random.draw_chance(0.1)) {
        const std::uint64_t block_count = random.draw_from({1, 300, 50'000});
        ASSERT_TRUE(member.merge({make_trim_extent(sequence, index, block_count)}));
        for (auto& [key, block] : live) {
          if (key - index < block_count) block = {Sequence{sequence}};
        }
      } else {
        ASSERT_TRUE(member.merge(driver.make_write(make_data_extent(sequence, index))));
        live[index] = {Sequence{sequence}, get_content_checksum(sequence, index),
                       BlockState::kData};
        if (random.draw_chance(0.3)) driver.run_until_idle();
        ASSERT_EQ(driver.read_block(member, index).state, BlockState::kData);
      }
      driver.commit();
      if (sequence % 25 != 0) continue;
      driver.run_until_idle();
      const std::vector<std::uint64_t> pages = simulation::list_map_pages(driver.get_image());
      driver.get_image().mark_unreadable(pages[random.draw_below(pages.size())]);
      ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
    }
    for (const auto& [layer, blocks] : expected_layers) {
      for (const auto& [index, expected] : blocks) {
        const BlockInfo block = driver.read_block(driver.get_member(1), index, layer);
        expect_same_or_lost_block(block, expected);
        lost_count += block.state == BlockState::kLost ? 1 : 0;
      }
    }
    EXPECT_NE(exercise_store(driver), "");
  }
  EXPECT_GT(lost_count, 100);
}

TEST(StoreDamageTest, VerificationReplacesEveryCorruptPageThatIsInMemory) {
  const auto driver = make_populated_store();
  driver->get_options().map_cache_bytes = kMebibyte;
  ASSERT_EQ(driver->reopen(), StoreStatus::kReady);
  driver->get_member(1).advance_to_snapshot(make_snapshot_marker(SnapshotId{1}, Sequence{20}));
  driver->commit();
  driver->run_until_idle();
  const std::string expected_state = describe_state(*driver);
  DiskImage& image = driver->get_image();
  for (const std::uint64_t address : image.list_written_blocks()) {
    Block block;
    image.read_block(address, block);
    const bool is_data =
        expected_state.find(fmt::format(":1:{:x}", compute_checksum(block))) != std::string::npos;
    if (!is_data) image.flip_bit(address, 8 * 50);
  }

  Tracked<ListOperation> list;
  list.verifies_cached_pages = true;
  for (list.end_block = kStripeBlockCountMax; list.first_block < list.end_block;
       list.first_block = list.next_block) {
    driver->get_member(1).list(list);
    driver->run_until_idle();
  }
  for (std::uint64_t count = driver->get_store().count_checkpoint_pages(); count > 0; --count) {
    driver->get_store().verify_checkpoint_page();
    driver->run_until_idle();
  }
  EXPECT_GT(driver->get_store().get_corrupt_page_count(), 5);
  ASSERT_EQ(driver->reopen(), StoreStatus::kReady);
  EXPECT_EQ(describe_state(*driver), expected_state);
}

TEST(StoreDamageTest, UnreadableLogBlockFailsRecoveryUnlessItIsBeyondTheEnd) {
  StoreDriver driver({kDeviceBytes, kDeviceBytes});
  driver.wait_until_open();
  driver.create_member(1);
  driver.commit();
  driver.get_image().mark_unreadable(kLogAddress + kTinyOptions.log_bytes / kBlockBytes - 1);
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  EXPECT_NE(driver.get_store().find_member(MemberId{1}), nullptr);
  driver.get_image().mark_unreadable(kLogAddress);
  EXPECT_EQ(driver.reopen(), StoreStatus::kFailed);
}

TEST(StoreDamageTest, UnreadableLogBlockDoesNotHideCorruptionOfAnEarlierDurableBlock) {
  StoreDriver driver({kDeviceBytes, kDeviceBytes});
  driver.wait_until_open();
  for (std::uint64_t member_id = 1; member_id <= 3; ++member_id) {
    driver.create_member(member_id);
    driver.commit();
  }
  // Only the third block, which shares a read request with the second, proves the first durable.
  driver.get_image().flip_bit(kLogAddress, 8 * 50);
  driver.get_image().mark_unreadable(kLogAddress + 1);
  EXPECT_EQ(driver.reopen(), StoreStatus::kDamaged);
  EXPECT_THAT(driver.get_store().get_error(), testing::HasSubstr("durable up to position=2"));
}

TEST(StoreDamageTest, IntactLogBlockAfterATornOneIsNotReplayedByALaterRecovery) {
  StoreDriver driver({kDeviceBytes, kDeviceBytes});
  driver.wait_until_open();
  // These records need several log blocks, which are in flight together.
  for (std::uint64_t member_id = 1; member_id <= 80; ++member_id) driver.create_member(member_id);
  driver.commit();
  ASSERT_THAT(driver.get_image().list_written_blocks(), testing::Contains(kLogAddress + 1));
  driver.get_image().flip_bit(kLogAddress, 8 * 50);
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  ASSERT_THAT(driver.get_store().list_members(), testing::IsEmpty());

  driver.create_member(100);  // Its log block replaces the torn one.
  driver.commit();
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  EXPECT_THAT(driver.get_store().list_members(), testing::SizeIs(1));
}

TEST(StoreDamageTest, RepairReplacesAnUnreadableBlock) {
  StoreDriver driver({kDeviceBytes, kDeviceBytes});
  driver.wait_until_open();
  MemberStore& member = driver.create_member(1);
  const Extent extent = make_data_extent(5, 0);
  ASSERT_TRUE(member.merge(driver.make_write(extent)));
  driver.commit();
  driver.get_image().mark_unreadable(driver.get_image().list_written_blocks().back());

  ASSERT_TRUE(member.merge(driver.make_write(extent)));
  const BlockInfo block = driver.read_block(member, 0);
  EXPECT_EQ(block.state, BlockState::kCorrupt);
  EXPECT_EQ(block.sequence, extent.sequence);
  ASSERT_TRUE(member.repair(driver.make_write(extent), kLiveLayer));
  driver.commit();
  EXPECT_EQ(driver.read_block(member, 0).state, BlockState::kData);
}

TEST(StoreDamageTest, UnreadableBlockDoesNotFailTheOthersOfItsRequest) {
  StoreDriver driver({kDeviceBytes, kDeviceBytes});
  driver.wait_until_open();
  MemberStore& member = driver.create_member(1);
  ASSERT_TRUE(member.merge(driver.make_write(make_data_extent(5, 0, kChunkBlockCount))));
  driver.commit();
  driver.get_image().mark_unreadable(driver.get_image().list_written_blocks().back() - 3);

  Tracked<ReadOperation> read;
  read.block_count = kChunkBlockCount;
  std::iota(read.block_indexes.begin(), read.block_indexes.end(), 0);
  member.read(read);
  driver.run_until([&] { return read.is_complete; });
  for (std::uint32_t index = 0; index < kChunkBlockCount; ++index)
    EXPECT_EQ(read.blocks[index].state, index == 12 ? BlockState::kCorrupt : BlockState::kData);
}

TEST(StoreDamageTest, DeviceThatFailsAllReadsFailsTheStoreWithoutALoss) {
  const auto driver = make_populated_store();
  const std::string expected_state = describe_state(*driver);
  ASSERT_EQ(driver->reopen(), StoreStatus::kReady);
  driver->get_device().set_options({.readable_bytes = 0});
  while (driver->run_step()) continue;  // The checkpoint needs map pages.
  EXPECT_EQ(driver->get_store().get_status(), StoreStatus::kFailed);
  ASSERT_EQ(driver->reopen(), StoreStatus::kReady);
  EXPECT_EQ(describe_state(*driver), expected_state);
}

TEST(StoreDamageTest, UnreadableSuperblockIsRewrittenFromTheOther) {
  const auto driver = make_populated_store();
  const std::string expected_state = describe_state(*driver);
  for (Address address = 0; address < kSuperblockCount; ++address) {
    driver->get_image().mark_unreadable(address);
    ASSERT_EQ(driver->reopen(), StoreStatus::kReady);
    EXPECT_FALSE(driver->get_image().has_unreadable_blocks());
    EXPECT_EQ(describe_state(*driver), expected_state);
  }
  // The unreadable copy may be intact, so the store is neither damaged nor blank.
  driver->get_image().write_block(0, Block{});
  driver->get_image().mark_unreadable(1);
  EXPECT_EQ(driver->reopen(), StoreStatus::kFailed);
}

TEST(StoreDamageTest, LossOfBothSuperblocksIsDamageUntilAForcedFormat) {
  const auto driver = make_populated_store();
  driver->get_image().write_block(0, Block{});
  driver->get_image().write_block(1, Block{});
  EXPECT_EQ(driver->reopen(), StoreStatus::kDamaged);

  driver->get_options().is_format_forced = true;
  driver->get_options().new_store_id = StoreId{78};
  ASSERT_EQ(driver->reopen(), StoreStatus::kReady);
  driver->get_options().is_format_forced = false;
  ASSERT_EQ(driver->reopen(), StoreStatus::kReady);
  EXPECT_EQ(driver->get_store().get_store_id(), StoreId{78});
  EXPECT_THAT(driver->get_store().list_members(), testing::IsEmpty());
}

TEST(StoreDamageTest, InterruptedFormatLeavesTheOldStoreOrAnEmptyOne) {
  const auto original = make_populated_store();
  const DiskImage image = original->get_image();
  const std::map<StoreId, std::string> expected_states{
      {kTinyOptions.new_store_id, describe_state(*original)},
      {StoreId{78}, describe_state(ReferenceStore{})}};
  StoreOptions options = kTinyOptions;
  options.new_store_id = StoreId{78};
  options.is_format_forced = true;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    StoreDriver driver(image, options, seed);
    for (std::uint64_t count = 0; count < seed % 10; ++count) driver.run_step();
    driver.get_options().is_format_forced = false;
    ASSERT_EQ(driver.reopen(), StoreStatus::kReady) << "seed=" << seed;
    EXPECT_EQ(describe_state(driver), expected_states.at(driver.get_store().get_store_id()));
  }
}

TEST(StoreDamageTest, UnknownVersionIsLeftUntouched) {
  const auto driver = make_populated_store();
  Block block;
  driver->get_image().read_block(1, block);
  store_value(block, offsetof(Superblock, version), kFormatVersion + 1);
  rewrite_block(driver->get_image(), 1, block);
  EXPECT_EQ(driver->reopen(), StoreStatus::kUnsupported);
  EXPECT_EQ(driver->get_device().get_statistics().write_count, 0);
}

TEST(StoreDamageTest, DeviceThatIsTooSmallIsRefused) {
  StoreDriver driver({0, kTinyOptions.log_bytes});
  EXPECT_EQ(driver.wait_until_open(), StoreStatus::kFailed);
  EXPECT_THAT(driver.get_store().get_error(), testing::HasSubstr("needs at least"));
}

}  // namespace
}  // namespace keel::store
