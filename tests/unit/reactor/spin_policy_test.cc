#include "common/reactor/spin_policy.h"

#include <gtest/gtest.h>

namespace keel::reactor {
namespace {

class SpinPolicyTest : public testing::Test {
 protected:
  // Runs idle iterations, and returns for how long the policy had the thread spin. While it spins,
  // each millisecond gives it `cpu_time` and `preemption_count`.
  Duration run_idle(Duration duration, Duration cpu_time, long preemption_count) {
    Duration spin_time{};
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      policy.record_iteration(now, false);
      if (policy.may_block()) continue;
      spin_time += 1ms;
      usage.cpu_time += cpu_time;
      usage.preemption_count += preemption_count;
    }
    return spin_time;
  }

  SpinPolicy::ThreadUsage usage;
  TimePoint now{1h};
  SpinPolicy policy{true, 20us, [this] { return usage; }};
};

TEST_F(SpinPolicyTest, BlockingPolicySpinsOnlyBrieflyAfterWork) {
  policy = SpinPolicy(false, 20us);
  policy.record_iteration(now, true);
  policy.record_iteration(now + 19us, false);
  EXPECT_FALSE(policy.may_block());
  policy.record_iteration(now + 20us, false);
  EXPECT_TRUE(policy.may_block());
}

TEST_F(SpinPolicyTest, KeepsSpinningThroughShortPreemptions) {
  EXPECT_EQ(run_idle(10s, 950us, 1), 10s);
}

TEST_F(SpinPolicyTest, KeepsSpinningThroughPausesWithoutPreemption) {
  EXPECT_EQ(run_idle(10s, 100us, 0), 10s);
}

TEST_F(SpinPolicyTest, BlocksWhileTheCpuIsSharedAndSpinsAgainAfterwards) {
  EXPECT_LT(run_idle(60s, 500us, 1), 600ms);
  run_idle(SpinPolicy::kBackoffMax, 1ms, 0);
  EXPECT_EQ(run_idle(10s, 1ms, 0), 10s);
}

}  // namespace
}  // namespace keel::reactor
