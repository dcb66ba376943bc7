#include "data_plane/store/admitted_pages.h"

#include <gtest/gtest.h>

#include <set>

#include "simulation/world/random.h"

namespace keel::store {
namespace {

constexpr std::uint64_t kCapacity = 64;

// Every third page has too many high parts to be compact.
LeafPage make_page(Address address) {
  LeafPage page;
  for (std::uint32_t index = 0; index < kLeafEntryCount; ++index)
    page.entries[index] = {{address, index},
                           Sequence{std::uint64_t{index} << (address % 3 == 0 ? 40 : 0)}};
  return page;
}

TEST(AdmittedPagesTest, FindsExactlyThePagesThatWereNotRemoved) {
  Arena arena;
  AdmittedPages pages(arena, kCapacity * AdmittedPages::kCompactPageBytes);
  simulation::Random random{1};
  std::set<Address> expected;
  std::array<Address, 2 * kCapacity> addresses{};
  for (Address& address : addresses) address = random.draw_between(1, UINT32_MAX);
  for (int step = 0; step < 3000; ++step) {
    const Address address = addresses[random.draw_below(addresses.size())];
    if (expected.erase(address) > 0) {
      pages.remove_page(address);
    } else if (expected.size() < kCapacity) {
      expected.insert(address);
      pages.add_page(address, make_page(address), VolumeId{1});
    }
    for (const Address other : addresses)
      ASSERT_EQ(pages.contains(other), expected.contains(other));
  }
  for (const Address address : expected) {
    LeafPage page;
    ASSERT_TRUE(pages.copy_page(address, page));
    EXPECT_EQ(page.entries, make_page(address).entries);
    EXPECT_EQ(pages.find_entry(address, 200), page.entries[200]);
  }
  for (std::size_t count = expected.size(); count > 0; --count) pages.evict_one_page();
  EXPECT_EQ(pages.get_used_bytes(), 0);
}

TEST(AdmittedPagesTest, EvictionsReturnTheMemory) {
  Arena arena;
  AdmittedPages pages(arena, 1000 * AdmittedPages::kCompactPageBytes);
  for (Address address = 1; address < 3000; address += 3)
    pages.add_page(address, make_page(address), VolumeId{1});
  const std::uint64_t size_bytes = arena.get_size_bytes();
  for (int count = 0; count < 800; ++count) pages.evict_one_page();
  EXPECT_LT(arena.get_size_bytes(), size_bytes / 4);
}

TEST(AdmittedPagesTest, ScanReplacesItsOwnPages) {
  Arena arena;
  AdmittedPages pages(arena, kCapacity * AdmittedPages::kCompactPageBytes);
  for (Address address = 1; address < 5000; ++address) {
    if (address > kCapacity) pages.evict_one_page();
    pages.add_page(address, make_page(address), VolumeId{address <= 8 ? 1U : 2U});
    pages.advance_time();
  }
  for (Address address = 1; address <= 8; ++address) EXPECT_TRUE(pages.contains(address));
}

}  // namespace
}  // namespace keel::store
