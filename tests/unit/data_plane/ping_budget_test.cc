#include "data_plane/shard/ping_budget.h"

#include <gtest/gtest.h>

namespace keel::shard {
namespace {

class PingBudgetTest : public testing::Test {
 protected:
  void receive_pings(int ping_count, Duration interval) {
    for (int index = 0; index < ping_count; ++index) budget_.record_ping(now_ += interval);
  }

  PingBudget budget_;
  TimePoint now_{100s};
};

TEST_F(PingBudgetTest, PingsWithinTheBudgetCauseNoAllowance) {
  receive_pings(90, 1us);
  receive_pings(10'000, 260us);
  EXPECT_EQ(budget_.get_allowance(now_), 0ms);
}

TEST_F(PingBudgetTest, AllowanceGrowsDuringAStormAndDecaysAfterIt) {
  receive_pings(2000, 10us);
  EXPECT_GE(budget_.get_allowance(now_), 8ms);
  EXPECT_LE(budget_.get_allowance(now_), 16ms);
  EXPECT_EQ(budget_.get_allowance(now_ + 2s), 0ms);
  EXPECT_EQ(budget_.get_allowance(now_ + 1000h), 0ms);
}

TEST_F(PingBudgetTest, PingsThatAStallOfTheShardCausedAreFree) {
  budget_.record_stall(5ms, now_);
  receive_pings(600, 7us);
  EXPECT_EQ(budget_.get_allowance(now_), 0ms);
}

TEST_F(PingBudgetTest, PingsAfterRegularStallsStayFree) {
  for (int index = 0; index < 100; ++index) {
    budget_.record_stall(5ms, now_ += 95ms);
    receive_pings(600, 7us);
    ASSERT_EQ(budget_.get_allowance(now_), 0ms);
  }
}

TEST_F(PingBudgetTest, AllowanceGrowsIfTheShardPausesBeforeEachBatchOfPings) {
  for (int index = 0; index < 200; ++index) {
    budget_.record_stall(900us, now_ += 900us);
    receive_pings(10, 10us);
  }
  EXPECT_GE(budget_.get_allowance(now_), 8ms);
}

}  // namespace
}  // namespace keel::shard
