// The search for the blocks below a discarded map page, while other trees change.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/world/map_pages.h"
#include "unit/store/journal_scenario.h"

namespace keel::store {
namespace {

// Member 2 is a clone of member 1. It shares all pages but one path, and is then deleted with a
// corrupt root. That leaks the path, and one reference to each other child of the root.
class LeakScenario : public JournalScenario {
 public:
  explicit LeakScenario(std::uint64_t seed) : JournalScenario(seed, 1000) {
    write_random_blocks(1, 2000);
    origin = add_snapshot(1);
    add_clone(2, 1, origin);
    driver.commit();
    driver.run_until_idle();
    shared_pages = simulation::list_map_pages(driver.get_image());
    write_block(2, 0);
    driver.run_until_idle();
    for (const std::uint64_t page : simulation::list_map_pages(driver.get_image())) {
      if (!std::ranges::binary_search(shared_pages, page)) driver.get_image().flip_bit(page, 70);
    }
    crash();
  }

  // Writes to member 1 meanwhile, so that each checkpoint reads only a few pages of the search.
  void start_search() {
    delete_member(2);
    for (int count = 0; count < 1000 && !read_root().may_have_leak; ++count)
      write_random_blocks(1, 1);
    ASSERT_TRUE(read_root().may_have_leak);
  }

  Sequence origin{};
  std::vector<std::uint64_t> shared_pages;
};

TEST(LeakCollectorTest, SearchSpansChangesOfTreesAndCrashes) {
  for (std::uint64_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    LeakScenario scenario{seed};
    scenario.start_search();
    const std::uint64_t update_count = scenario.read_root().superblock.update_count;
    if (seed % 2 == 0) scenario.delete_snapshots(1);
    if (seed % 3 == 1) scenario.add_clone(3, 1, scenario.add_snapshot(1));
    if (seed % 3 == 2) scenario.trim_blocks(1, 300, 200 * kLeafEntryCount);
    while (scenario.read_root().superblock.update_count < update_count + 2)
      scenario.write_random_blocks(1, 1);
    ASSERT_TRUE(scenario.read_root().may_have_leak);
    if (seed >= 3) scenario.crash();
    // A search that met a reused page would fail, and the next one would wait for 10 minutes.
    for (int count = 0; count < 200 && scenario.read_root().may_have_leak; ++count)
      scenario.write_random_blocks(1, 50);
    EXPECT_FALSE(scenario.read_root().may_have_leak);
    // These writes would replace a block that was freed wrongly.
    scenario.write_random_blocks(1, 500);
    scenario.expect_layers();
    scenario.expect_no_leak();
  }
}

TEST(LeakCollectorTest, PageThatTheTreesDropDuringTheSearchIsFreedWithItsBlocks) {
  LeakScenario scenario{1};
  scenario.start_search();
  scenario.expect_no_leak();
}

TEST(LeakCollectorTest, SearchCountsTheReferencesOfGarbage) {
  LeakScenario scenario{1};
  scenario.add_clone(3, 1, scenario.origin);
  scenario.write_random_blocks(3, 2000);
  scenario.driver.run_until_idle();
  // The search starts while this garbage remains.
  scenario.delete_member(3);
  scenario.trim_blocks(1, 0, 300 * kLeafEntryCount);
  scenario.delete_snapshots(1);
  scenario.start_search();
  scenario.driver.run_until_idle();
  scenario.write_random_blocks(1, 500);
  scenario.expect_layers();
  scenario.expect_no_leak();
}

TEST(LeakCollectorTest, PageThatDoesNotLoadKeepsItsBlocks) {
  LeakScenario scenario{1};
  const auto flip_shared_pages = [&] {
    for (std::size_t index = 0; index < scenario.shared_pages.size(); index += 100)
      scenario.driver.get_image().flip_bit(scenario.shared_pages[index], 70);
  };
  flip_shared_pages();
  scenario.delete_member(2);
  scenario.driver.commit();
  scenario.driver.run_until_idle();
  EXPECT_TRUE(scenario.read_root().may_have_leak);
  flip_shared_pages();
  scenario.crash();
  scenario.driver.run_until_idle();
  EXPECT_FALSE(scenario.read_root().may_have_leak);
  scenario.write_random_blocks(1, 500);
  scenario.expect_layers();
  scenario.expect_no_leak();
}

}  // namespace
}  // namespace keel::store
