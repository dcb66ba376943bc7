#include "data_plane/shard/ping_budget.h"

#include <gtest/gtest.h>

namespace keel::shard {
namespace {

class PingBudgetTest : public testing::Test {
 protected:
  void receive_pings(int ping_count, Duration interval) {
    for (int index = 0; index < ping_count; ++index) {
      pause(interval);
      budget_.record_ping(now_);
    }
  }
  void pause(Duration duration) { budget_.record_poll(duration, now_ += duration); }

  PingBudget budget_;
  TimePoint now_{100s};
};

TEST_F(PingBudgetTest, PingsWithinTheBudgetCauseNoAllowance) {
  receive_pings(90, 1us);
  receive_pings(10'000, 260us);
  EXPECT_EQ(budget_.get_allowance(), 0ms);
}

TEST_F(PingBudgetTest, AllowanceGrowsDuringAStormAndDecaysAfterIt) {
  receive_pings(2000, 10us);
  EXPECT_GE(budget_.get_allowance(), 8ms);
  EXPECT_LE(budget_.get_allowance(), 16ms);
  pause(2s);
  EXPECT_EQ(budget_.get_allowance(), 0ms);
}

TEST_F(PingBudgetTest, PingsThatAStallOfTheShardCausedAreFree) {
  pause(5ms);
  receive_pings(600, 7us);
  EXPECT_EQ(budget_.get_allowance(), 0ms);
}

TEST_F(PingBudgetTest, PingsAfterRegularStallsStayFree) {
  for (int index = 0; index < 100; ++index) {
    now_ += 90ms;
    pause(5ms);
    receive_pings(600, 7us);
    ASSERT_EQ(budget_.get_allowance(), 0ms);
  }
}

TEST_F(PingBudgetTest, AllowanceGrowsIfTheShardPausesBeforeEachBatchOfPings) {
  for (int index = 0; index < 200; ++index) {
    pause(900us);
    receive_pings(10, 10us);
  }
  EXPECT_GE(budget_.get_allowance(), 8ms);
}

}  // namespace
}  // namespace keel::shard
