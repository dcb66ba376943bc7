#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "simulation/scenario/run_seed.h"

namespace keel::simulation {
namespace {

constexpr std::uint64_t kSeedCount = 8;

std::vector<std::string> record_trace(std::uint64_t seed) {
  std::vector<std::string> lines;
  run_seed(seed, [&](std::string_view line) { lines.emplace_back(line); });
  return lines;
}

TEST(DeterminismTest, SeedReproducesItsTrace) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const std::vector<std::string> trace = record_trace(seed);
    // The other run changes the addresses that the allocator returns.
    EXPECT_NE(record_trace(seed + kSeedCount), trace) << "seed " << seed;
    EXPECT_EQ(record_trace(seed), trace) << "seed " << seed;
  }
}

TEST(DeterminismTest, TracingDoesNotChangeARun) {
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_EQ(run_seed(seed), run_seed(seed, [](std::string_view /*line*/) {})) << "seed " << seed;
  }
}

}  // namespace
}  // namespace keel::simulation
