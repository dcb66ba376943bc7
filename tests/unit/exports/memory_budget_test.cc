#include "front_ends/exports/memory_budget.h"

#include <gtest/gtest.h>

#include <deque>

namespace keel::exports {
namespace {

constexpr std::size_t kMebibyte = 1 << 20;

// A core whose exports have taken all the memory that they can get.
class MemoryBudgetTest : public testing::Test {
 protected:
  static constexpr std::size_t kSharedBytes = 64 * kMebibyte;
  static constexpr std::size_t kRequestBytes = 64 << 10;

  MemoryBudgetTest() {
    while (busy_shares.size() < 31) fill_share(busy_shares.emplace_back(budget, [] {}));
  }

  static void fill_share(MemoryBudget::Share& share) {
    while (share.request_memory(kRequestBytes)) share.charge(kRequestBytes);
    share.stop_waiting();
  }

  void replace_one_request_of_each() {
    for (MemoryBudget::Share& share : busy_shares) {
      share.release(kRequestBytes);
      fill_share(share);
    }
  }

  MemoryBudget budget{kSharedBytes};
  std::deque<MemoryBudget::Share> busy_shares;
};

TEST_F(MemoryBudgetTest, TotalIsBoundedAndNewExportHasItsPrivatePart) {
  std::size_t total_bytes = 0;
  for (const MemoryBudget::Share& share : busy_shares) total_bytes += share.get_used_bytes();
  EXPECT_EQ(total_bytes, kSharedBytes + busy_shares.size() * MemoryBudget::kPrivateBytes);
  MemoryBudget::Share share(budget, [] {});
  EXPECT_TRUE(share.request_memory(MemoryBudget::kPrivateBytes));
}

TEST_F(MemoryBudgetTest, BusyExportsConvergeToEqualAmounts) {
  for (int round = 0; round < 1000; ++round) replace_one_request_of_each();
  for (const MemoryBudget::Share& share : busy_shares)
    EXPECT_NEAR(share.get_used_bytes(), 3 * kMebibyte, 2 * kRequestBytes);
}

TEST_F(MemoryBudgetTest, LargeRequestIsNotStarvedByBusyExports) {
  bool is_woken = false;
  MemoryBudget::Share share(budget, [&] { is_woken = true; });
  ASSERT_FALSE(share.request_memory(32 * kMebibyte));
  for (int round = 0; round < 1000 && !is_woken; ++round) replace_one_request_of_each();
  EXPECT_TRUE(is_woken);
  EXPECT_TRUE(share.request_memory(32 * kMebibyte));
}

}  // namespace
}  // namespace keel::exports
