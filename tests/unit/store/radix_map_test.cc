#include "data_plane/store/radix_map.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "data_plane/store/arena.h"
#include "simulation/world/random.h"

namespace keel::store {
namespace {

// The values own memory, so AddressSanitizer finds one that is not destroyed exactly once.
TEST(RadixMapTest, MatchesAnOrderedMap) {
  simulation::Random random{1};
  for (const std::uint64_t index_end : {1UL, 64UL, 300UL, 1UL << 14, 1UL << 36}) {
    Arena arena;
    RadixMap<std::string> map(&arena);
    std::map<std::uint64_t, std::string> expected;
    for (int step = 0; step < 20'000; ++step) {
      const std::uint64_t index = random.draw_below(index_end) >> random.draw_from({0, 0, 7});
      const auto next = expected.lower_bound(index);
      const auto item = map.find_next_item(index);
      ASSERT_EQ(item.value == nullptr, next == expected.end());
      ASSERT_EQ(map.find_value(index) != nullptr, expected.contains(index));
      ASSERT_EQ(map.is_empty(), expected.empty());
      ASSERT_EQ(map.get_last_index(), expected.empty() ? 0 : expected.rbegin()->first);
      if (item.value != nullptr) {
        ASSERT_EQ(item.index, next->first);
        ASSERT_EQ(*item.value, next->second);
      }
      if (random.draw_chance(step / 4000 % 2 == 0 ? 0.8 : 0.1)) {
        ASSERT_EQ(map.ensure_value(index), expected[index]);
        map.ensure_value(index) = expected[index] = "the value of step " + std::to_string(step);
      } else if (item.value != nullptr) {
        map.remove_value(item.index);
        expected.erase(next);
      }
    }
  }
}

}  // namespace
}  // namespace keel::store
