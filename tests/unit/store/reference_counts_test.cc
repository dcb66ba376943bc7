#include "data_plane/store/reference_counts.h"

#include <gtest/gtest.h>

namespace keel::store {
namespace {

TEST(ReferenceCountsTest, CountsEachBlockUpToAMaximumThatStays) {
  BufferPool buffer_pool;
  Arena arena;
  ReferenceCounts counts(buffer_pool, arena);
  constexpr Address kAddress = kRegionBlockCount + 70;
  for (const Address address : {kAddress, kAddress + 1}) counts.set_mapped(address);
  for (unsigned count = 0; count < UINT16_MAX - 1; ++count) counts.add_shared_reference(kAddress);
  for (unsigned count = 0; count < 70'000; ++count) counts.add_shared_reference(kAddress + 1);

  const auto count_drops = [&](Address address) {
    unsigned count = 0;
    while (count < 100'000 && counts.drop_shared_reference(address)) ++count;
    return count;
  };
  EXPECT_EQ(count_drops(kAddress), UINT16_MAX - 1);
  EXPECT_EQ(count_drops(kAddress + 1), 100'000);
  EXPECT_EQ(count_drops(kAddress + 2), 0);
}

}  // namespace
}  // namespace keel::store
