#pragma once

#include <gtest/gtest.h>

#include <map>

#include "data_plane/store/format.h"
#include "simulation/world/stored_root.h"
#include "unit/store/store_driver.h"

namespace keel::store {

// The sequence of each block with data.
using Blocks = std::map<std::uint64_t, Sequence>;

// A store whose maps have many sparsely updated leaves, and the expected blocks of its layers.
class JournalScenario {
 public:
  explicit JournalScenario(std::uint64_t seed = 1, std::uint64_t map_leaf_count = 400)
      : driver({256 * kMebibyte, 256 * kMebibyte}, kJournalOptions, seed),
        random(seed),
        leaf_count(map_leaf_count) {
    driver.wait_until_open();
    driver.create_member(1);
    layers[{1, kLiveLayer}];
  }

  void write_block(std::uint64_t member_id, std::uint64_t block) {
    ASSERT_TRUE(
        driver.get_member(member_id).merge(driver.make_write(make_data_extent(++sequence, block))));
    layers[{member_id, kLiveLayer}][block] = Sequence{sequence};
    driver.commit();
  }
  void write_random_blocks(std::uint64_t member_id, unsigned count) {
    while (count-- > 0)
      write_block(member_id,
                  random.draw_below(leaf_count) * kLeafEntryCount + random.draw_below(16));
  }
  void repair_random_blocks(std::uint64_t member_id, Sequence layer, unsigned count) {
    const Blocks& blocks = layers.at({member_id, layer});
    for (; count > 0 && !blocks.empty(); --count) {
      const auto [block, version] = *std::next(blocks.begin(), random.draw_below(blocks.size()));
      ASSERT_TRUE(driver.get_member(member_id).repair(
          driver.make_write(make_data_extent(to_integer(version), block)), layer));
    }
  }
  void trim_blocks(std::uint64_t member_id, std::uint64_t first_block, std::uint64_t count) {
    ASSERT_TRUE(
        driver.get_member(member_id).merge({make_trim_extent(++sequence, first_block, count)}));
    std::erase_if(layers[{member_id, kLiveLayer}],
                  [=](const auto& block) { return block.first - first_block < count; });
  }
  Sequence add_snapshot(std::uint64_t member_id) {
    const Sequence layer{++sequence};
    driver.get_member(member_id).advance_to_snapshot(
        make_snapshot_marker(SnapshotId(sequence), layer));
    layers[{member_id, layer}] = layers[{member_id, kLiveLayer}];
    return layer;
  }
  void add_clone(std::uint64_t member_id, std::uint64_t parent_id, Sequence origin) {
    driver.create_clone(member_id, driver.get_member(parent_id), origin);
    layers[{member_id, kLiveLayer}] = layers[{parent_id, origin}];
  }
  void delete_snapshots(std::uint64_t member_id) {
    driver.get_member(member_id).set_retention({SnapshotId(sequence), {}});
    layers.erase(layers.lower_bound({member_id, {}}), layers.find({member_id, kLiveLayer}));
  }
  void delete_member(std::uint64_t member_id) {
    driver.get_store().delete_member(MemberId{member_id});
    layers.erase(layers.lower_bound({member_id, {}}), layers.lower_bound({member_id + 1, {}}));
  }

  simulation::StoredRoot read_root() { return simulation::read_stored_root(driver.get_image()); }
  std::uint64_t count_used_blocks() {
    const StoreUsage usage = driver.get_store().get_usage();
    return usage.capacity_block_count - usage.free_block_count;
  }
  void crash() {
    driver.commit();
    ASSERT_EQ(driver.reopen(), StoreStatus::kReady) << driver.get_store().get_error();
  }

  // Lists every layer, and reads every seventh block.
  void expect_layers() {
    for (const auto& [name, expected] : layers) {
      MemberStore& member = driver.get_member(name.first);
      Blocks listed;
      for (const Extent& extent : driver.list_extents(member, {}, name.second)) {
        if (extent.kind == ExtentKind::kData) listed[extent.first_block] = extent.sequence;
      }
      ASSERT_EQ(listed, expected) << "member_id=" << name.first;
      for (const auto& [block, version] : expected) {
        if (to_integer(version) % 7 != 0) continue;
        const BlockInfo info = driver.read_block(member, block, name.second);
        ASSERT_EQ(info.state, BlockState::kData);
        ASSERT_EQ(info.checksum, get_content_checksum(to_integer(version), block));
      }
    }
  }
  void expect_no_leak() {
    while (!layers.empty()) delete_member(layers.begin()->first.first);
    driver.commit();
    driver.run_until_idle();
    EXPECT_EQ(count_used_blocks(), 0);
  }

  StoreDriver driver;
  simulation::Random random;
  std::uint64_t leaf_count;
  std::uint64_t sequence = 0;
  std::map<std::pair<std::uint64_t, Sequence>, Blocks> layers;  // By member_id and layer.
};

}  // namespace keel::store
