#include <gtest/gtest.h>

#include <map>

#include "unit/store/store_driver.h"

namespace keel::store {
namespace {

// The sequence of each written block.
using Versions = std::map<std::uint64_t, Sequence>;

// Member 1 is a parent, members 2 to 4 are its clones, and member 9 imports from those.
class ImportScenario {
 public:
  static constexpr std::uint64_t kImporterId = 9;

  explicit ImportScenario(std::uint64_t seed)
      : driver({0, 256 * kMebibyte}, kTinyOptions, seed), random(seed) {
    driver.wait_until_open();
    driver.create_member(1);
  }

  void write_block(std::uint64_t member_id, std::uint64_t block) {
    driver.run_until([&] { return !driver.get_store().is_waiting_for_growth(); });
    ASSERT_TRUE(
        driver.get_member(member_id).merge(driver.make_write(make_data_extent(++sequence, block))));
    versions[member_id][block] = Sequence{sequence};
  }

  void replace_parent_with_clones() {
    origin = Sequence{++sequence};
    driver.get_member(1).advance_to_snapshot(make_snapshot_marker(SnapshotId{1}, origin));
    for (const std::uint64_t member_id : {2, 3, 4}) {
      driver.create_clone(member_id, driver.get_member(1), origin);
      versions[member_id] = versions[1];
    }
    driver.get_store().delete_member(MemberId{1});
    driver.create_member(kImporterId);
  }

  void start_import(Sequence shared_through, std::uint64_t first_block) {
    operation.is_complete = false;
    operation.member_id = MemberId{kImporterId};
    operation.first_block = first_block;
    operation.sources.clear();
    for (const std::uint64_t member_id : {2, 3, 4})
      operation.sources.push_back({MemberId{member_id}, shared_through, shared_through});
    driver.get_store().import_blocks(operation);
  }

  // Returns the number of operations.
  unsigned import_all_blocks(Sequence shared_through) {
    unsigned operation_count = 0;
    for (std::uint64_t block = 0; block < kStripeBlockCountMax; block = operation.next_block) {
      start_import(shared_through, block);
      driver.run_until([&] { return operation.is_complete; });
      ++operation_count;
    }
    return operation_count;
  }

  std::uint64_t count_used_blocks() {
    driver.commit();
    driver.run_until_idle();
    const StoreUsage usage = driver.get_store().get_usage();
    return usage.capacity_block_count - usage.free_block_count;
  }

  Tracked<ImportOperation> operation;
  StoreDriver driver;
  simulation::Random random;
  std::map<std::uint64_t, Versions> versions;  // By member.
  std::uint64_t sequence = 0;
  Sequence origin{};
};

constexpr std::uint64_t kImporterId = ImportScenario::kImporterId;

void run_random_import(std::uint64_t seed) {
  ImportScenario scenario{seed};
  auto& [operation, driver, random, versions, sequence, origin] = scenario;
  // The trees have different heights.
  const auto write_random_blocks = [&scenario](std::uint64_t member_id) {
    simulation::Random& generator = scenario.random;
    const std::uint64_t stride = generator.draw_from({0, 256, 1 << 15, 1 << 28});
    for (int count = generator.draw_from({0, 3, 100}); count > 0; --count)
      scenario.write_block(member_id, generator.draw_below(16) * stride + generator.draw_below(8));
  };
  for (int round = 0; round < 3; ++round) write_random_blocks(1);
  scenario.replace_parent_with_clones();
  if (random.draw_chance(0.5)) scenario.count_used_blocks();
  for (const std::uint64_t member_id : {2, 3, 4}) write_random_blocks(member_id);
  write_random_blocks(kImporterId);
  driver.commit();

  const Sequence shared_through =
      random.draw_from({origin, Sequence{random.draw_between(1, to_integer(origin))}});
  if (random.draw_chance(0.5)) {
    scenario.start_import(shared_through, 0);
    for (std::uint64_t count = random.draw_below(200); count > 0; --count) driver.run_step();
    write_random_blocks(kImporterId);
    driver.commit();
    ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  }
  scenario.import_all_blocks(shared_through);
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);

  Versions& expected = versions[kImporterId];
  for (const std::uint64_t member_id : {2, 3, 4}) {
    for (const auto& [block, version] : versions[member_id])
      expected[block] = std::max(expected[block], version <= shared_through ? version : Sequence{});
    driver.get_store().delete_member(MemberId{member_id});
  }
  scenario.count_used_blocks();
  driver.create_member(5);  // It overwrites what was freed.
  for (int round = 0; round < 3; ++round) write_random_blocks(5);
  for (const auto& [block, version] : expected) {
    const BlockInfo info = driver.read_block(driver.get_member(kImporterId), block);
    ASSERT_EQ(info.sequence, version) << "block=" << block;
    ASSERT_EQ(info.state, version == Sequence{} ? BlockState::kZero : BlockState::kData);
  }
  for (const MemberStore* const member : driver.get_store().list_members())
    driver.get_store().delete_member(member->get_record().member_id);
  EXPECT_EQ(scenario.count_used_blocks(), 0);
}

TEST(StoreImportTest, TakesExactlyTheSharedVersionsAndKeepsThemAfterTheirSourcesAreDeleted) {
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    run_random_import(seed);
  }
}

TEST(StoreImportTest, SharesEveryLeafThatAnySourceHasUnchanged) {
  ImportScenario scenario{1};
  for (std::uint64_t leaf = 0; leaf < 90; ++leaf) scenario.write_block(1, leaf * 256);
  scenario.replace_parent_with_clones();
  for (std::uint64_t leaf = 0; leaf < 90; ++leaf) scenario.write_block(2 + leaf % 3, leaf * 256);
  const std::uint64_t block_count = scenario.count_used_blocks();
  EXPECT_EQ(scenario.import_all_blocks(scenario.origin), 1);
  EXPECT_EQ(scenario.driver.get_member(kImporterId).get_allocated_block_count(), 90);
  EXPECT_EQ(scenario.count_used_blocks(), block_count + 2)
      << "expected only a new root page, and the space for its copy";
}

// Clones 2 and 3 inherit the lost block with their parent's tree, and only clone 4 repairs it.
TEST(StoreImportTest, TakesNoLostBlockAndSharesTheOtherLeaves) {
  constexpr std::uint64_t kLostBlock = 5 * 256 + 1;
  for (const bool is_repaired : {false, true}) {
    ImportScenario scenario{1};
    StoreDriver& driver = scenario.driver;
    for (std::uint64_t leaf = 0; leaf < 90; ++leaf) scenario.write_block(1, leaf * 256);
    const Extent data = make_data_extent(++scenario.sequence, kLostBlock);
    ASSERT_TRUE(
        driver.get_member(1).merge({.extent = {data.sequence, kLostBlock, 1, ExtentKind::kLost}}));
    scenario.replace_parent_with_clones();
    if (is_repaired) {
      ASSERT_TRUE(driver.get_member(4).repair(driver.make_write(data), kLiveLayer));
    }
    const std::uint64_t block_count = scenario.count_used_blocks();
    ASSERT_EQ(driver.reopen(), StoreStatus::kReady);

    scenario.import_all_blocks(scenario.origin);
    const BlockInfo info = driver.read_block(driver.get_member(kImporterId), kLostBlock);
    EXPECT_EQ(info.state, is_repaired ? BlockState::kData : BlockState::kZero);
    EXPECT_EQ(info.sequence, is_repaired ? data.sequence : Sequence{});
    EXPECT_EQ(driver.get_member(kImporterId).get_allocated_block_count(), is_repaired ? 91 : 90);
    EXPECT_EQ(scenario.count_used_blocks(), block_count + (is_repaired ? 0 : 5))
        << "expected at most a new leaf and a new root, the space for their copies, and a third "
           "plane for the share count 4";
  }
}

TEST(StoreImportTest, LargeImportTakesSeveralCheckpoints) {
  constexpr std::uint64_t kLeafCount = 1500;
  ImportScenario scenario{1};
  for (std::uint64_t leaf = 0; leaf < kLeafCount; ++leaf) scenario.write_block(1, leaf * 256);
  scenario.replace_parent_with_clones();
  for (std::uint64_t leaf = 0; leaf < kLeafCount; ++leaf)
    for (const std::uint64_t member_id : {2, 3, 4}) scenario.write_block(member_id, leaf * 256 + 1);
  scenario.count_used_blocks();
  EXPECT_GT(scenario.import_all_blocks(scenario.origin), 1);
  EXPECT_EQ(scenario.driver.list_extents(scenario.driver.get_member(kImporterId)).size(),
            kLeafCount);
}

}  // namespace
}  // namespace keel::store
