// The damage that a store of format 2 has recorded.

#include <gtest/gtest.h>

#include <algorithm>

#include "common/base/checksum.h"
#include "data_plane/store/codec.h"
#include "unit/store/store_driver.h"

namespace keel::store {
namespace {

// Replaces `old_bytes` in each block of `image`, and corrects the checksums up to the superblocks.
void replace_bytes(simulation::DiskImage& image, Bytes old_bytes, Bytes new_bytes) {
  for (const std::uint64_t address : image.list_written_blocks()) {
    std::array<std::byte, kBlockBytes> block{};
    ASSERT_TRUE(image.read_block(address, block));
    auto* const match = std::search(block.begin(), block.end(), old_bytes.begin(), old_bytes.end());
    if (match == block.end()) continue;
    const BlockPointer old_pointer{static_cast<Address>(address), compute_checksum(block)};
    std::ranges::copy(new_bytes, match);
    if (address < kSuperblockCount) {
      const std::uint32_t checksum = compute_checksum(Bytes{block}.subspan(kChecksumEndOffset));
      std::ranges::copy(get_object_bytes(checksum), &block[offsetof(Superblock, checksum)]);
    }
    image.write_block(address, block);
    if (address < kSuperblockCount) continue;
    const BlockPointer new_pointer{old_pointer.address, compute_checksum(block)};
    replace_bytes(image, get_object_bytes(old_pointer), get_object_bytes(new_pointer));
  }
}

Bytes get_bytes_after_root(const StoredLayer& layer) {
  return get_object_bytes(layer).subspan(sizeof(layer.root));
}

TEST(ReleasedDamageTest, LossThatNoListHasIsReportedUntilACheckpointHasSavedItsMember) {
  StoreDriver driver{{32 * kMebibyte, 32 * kMebibyte}};
  driver.wait_until_open();
  ASSERT_TRUE(driver.create_member(1).merge({.extent = {Sequence{1}, 5, 1, ExtentKind::kLost}}));
  driver.commit();
  driver.run_until_idle();
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  ASSERT_TRUE(driver.get_store().take_lost_ranges().empty());

  const StoredLayer layer{.sequence = kLiveLayer, .may_have_lost_blocks = StoredLayer::kListedLoss};
  const StoredLayer released_layer{.sequence = kLiveLayer, .may_have_lost_blocks = 1};
  replace_bytes(driver.get_image(), get_bytes_after_root(layer),
                get_bytes_after_root(released_layer));
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  const std::vector<LostRange> ranges = driver.get_store().take_lost_ranges();
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].member_id, MemberId{1});
  EXPECT_EQ(ranges[0].first_block, 0);
  EXPECT_EQ(ranges[0].end_block, kStripeBlockCountMax);

  driver.get_member(1).raise_promise(ViewId{1});
  driver.commit();
  driver.run_until_idle();
  ASSERT_EQ(driver.reopen(), StoreStatus::kReady);
  EXPECT_TRUE(driver.get_store().take_lost_ranges().empty());
}

TEST(ReleasedDamageTest, ListEntriesKeepTheirMeaning) {
  // The member, the first block, the count of lost blocks, a layer and a sequence.
  const std::array<std::uint64_t, 10> fields{1, 7, 0, UINT64_MAX, 3, 2, 32768, 32768, 0, 0};
  Decoder decoder{get_object_bytes(fields)};
  EXPECT_EQ(decoder.read_corrupt_range(), (CorruptRange{MemberId{1}, 7, 1, DamageKind::kCorrupt}));
  EXPECT_EQ(decoder.read_corrupt_range(),
            (CorruptRange{MemberId{2}, 32768, 32768, DamageKind::kLost}));
}

}  // namespace
}  // namespace keel::store
