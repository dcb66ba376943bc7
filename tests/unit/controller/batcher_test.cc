#include "control_plane/controller/database/batcher.h"

#include <gtest/gtest.h>

#include <thread>

namespace keel::controller {
namespace {

TEST(BatcherTest, RunningBatchTakesLaterCallsUpToItsLimit) {
  constexpr int kSumMax = 3;
  Batcher<int, int> batcher{
      [&](const int& sum) {
        for (; sum < kSumMax; std::this_thread::yield()) batcher.extend_batch();
        return sum;
      },
      [](int& sum, const int& addend) { return sum + addend <= kSumMax && (sum += addend) > 0; }};
  std::vector<std::future<int>> results(4 * kSumMax);
  for (std::future<int>& result : results)
    result = std::async(std::launch::async, [&] { return batcher.submit_input(1); });
  for (std::future<int>& result : results) EXPECT_EQ(result.get(), kSumMax);
}

}  // namespace
}  // namespace keel::controller
