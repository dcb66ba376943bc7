#include "data_plane/shard/ping_budget.h"

#include <gtest/gtest.h>

namespace keel::shard {
namespace {

class PingBudgetTest : public testing::Test {
 protected:
  void receive_pings(int ping_count, Duration interval) {
    for (int index = 0; index < ping_count; ++index) {
      pause(interval);
      budget_.record_ping(sender_, now_);
    }
  }
  // Each of `silence_count` silences has three pings, and follows `request_count` requests.
  void receive_silences(int silence_count, int request_count, Duration ping_interval) {
    for (; silence_count > 0; --silence_count) {
      for (int index = 0; index < request_count; ++index)
        budget_.record_conforming_request(sender_);
      receive_pings(3, ping_interval);
    }
  }
  void pause(Duration duration) { budget_.record_poll(duration, now_ += duration); }

  PingBudget budget_;
  PingBudget::Sender sender_;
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

TEST_F(PingBudgetTest, FrequentSilencesExceedTheBudgetFarBelowTheRateOfTheCore) {
  receive_silences(1000, /*request_count=*/20, 1ms);
  EXPECT_EQ(budget_.get_allowance(), 0ms);
  receive_silences(100, /*request_count=*/3, 1ms);
  EXPECT_GE(budget_.get_allowance(), 32ms);
}

TEST_F(PingBudgetTest, PingsOfOneLongOutageCauseNoAllowance) {
  receive_silences(10, /*request_count=*/100, 1ms);
  receive_pings(3000, 500us);
  EXPECT_EQ(budget_.get_allowance(), 0ms);
}

TEST_F(PingBudgetTest, AllowanceOfASaturatedLinkDecaysSlowlyUntilAMinuteWithoutExcess) {
  const auto get_allowance_after = [this](int silence_count, Duration delay) {
    receive_silences(silence_count, /*request_count=*/3, 1ms);
    pause(delay);
    return budget_.get_allowance();
  };
  EXPECT_EQ(get_allowance_after(200, 9s), 32ms);
  pause(40s);
  EXPECT_GE(get_allowance_after(50, 2s), 8ms);
  pause(1min);
  EXPECT_EQ(get_allowance_after(50, 2s), 0ms);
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

TEST(PingBudgetAllowanceTest, OnlyThousandsOfClientsHaveAnAllowanceBeforeTheirFirstPing) {
  const shard::PingBudget budget;
  EXPECT_EQ(budget.get_allowance(300), 0ms);
  EXPECT_EQ(budget.get_allowance(2000) / 1ms, 10);
  EXPECT_EQ(budget.get_allowance(1'000'000), 128ms);
}

TEST(PingBudgetRequestRateTest, RateIsHighOnlyWhileItExceedsOneRequestPerMillisecond) {
  PingBudget::RequestRate rate;
  TimePoint now{100s};
  const auto record_requests = [&](int request_count, Duration interval) {
    for (; request_count > 0; --request_count) rate.record_request(now += interval);
    return rate.is_high(now);
  };
  EXPECT_FALSE(record_requests(10'000, 1100us));
  EXPECT_FALSE(record_requests(100, 0us));
  EXPECT_TRUE(record_requests(10'000, 900us));
  EXPECT_FALSE(record_requests(2, 100ms));
}

}  // namespace
}  // namespace keel::shard
