#include "data_plane/qos/core_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <string>

namespace keel::qos {
namespace {

constexpr Priority kPremium = get_tier_priority(1ms);
constexpr Priority kStandard = get_tier_priority(5ms);

class CoreSchedulerTest : public testing::Test {
 protected:
  // Each step of the job appends `name` to trace_ and takes a whole short step.
  Job& start_job(char name, Priority priority, Duration delay = {}, bool is_endless = false) {
    const std::size_t index = jobs_.size();
    scheduler_.schedule(jobs_.emplace_back([=, this] {
      trace_ += name;
      if (is_endless) scheduler_.schedule(jobs_[index], priority, delay);
      return CoreScheduler::kStepCost;
    }),
                        priority, delay);
    return jobs_.back();
  }

  std::string run_polls(int poll_count) {
    for (int index = 0; index < poll_count; ++index) {
      scheduler_.request_short_steps();
      scheduler_.poll(scheduler_.get_time() + CoreScheduler::kStepCost);
    }
    return std::exchange(trace_, {});
  }

  CoreScheduler scheduler_;
  std::deque<Job> jobs_;
  std::string trace_;
};

TEST_F(CoreSchedulerTest, JobsRunByPriorityAndThenByDeadline) {
  start_job('b', Priority::kBulk);
  start_job('s', kStandard);
  scheduler_.run_timers(TimePoint{50us});
  start_job('q', kPremium, 1us);
  start_job('p', kPremium);
  EXPECT_EQ(run_polls(4), "pqsb");
  EXPECT_EQ(scheduler_.get_next_deadline(), kNever);
}

TEST_F(CoreSchedulerTest, OverdueBurstOfALowerTierGetsOnlyEveryOtherStep) {
  for (int index = 0; index < 100; ++index) start_job('s', kStandard);
  scheduler_.run_timers(TimePoint{1s});
  start_job('p', kPremium);
  start_job('q', kPremium);
  EXPECT_EQ(run_polls(4), "psqs");
}

TEST_F(CoreSchedulerTest, DelayHoldsAJobOnlyWhileTheCoreHasOtherWork) {
  start_job('d', Priority::kBulk, 1s);
  EXPECT_EQ(run_polls(1), "d");
  start_job('d', Priority::kBulk, 3 * CoreScheduler::kStepCost);
  start_job('e', Priority::kBulk, {}, /*is_endless=*/true);
  EXPECT_EQ(run_polls(5), "eeede");
}

TEST_F(CoreSchedulerTest, RecordedPauseIsNoStallButTheNextGapIs) {
  start_job('e', kStandard, {}, /*is_endless=*/true);
  run_polls(1);
  scheduler_.record_pause(scheduler_.get_time() + 1ms);
  scheduler_.poll(scheduler_.get_time() + 25ms);
  EXPECT_EQ(scheduler_.get_stall_time(), 0ms);
  scheduler_.poll(scheduler_.get_time() + 30ms);
  EXPECT_EQ(scheduler_.get_stall_time(), 30ms);
}

TEST_F(CoreSchedulerTest, StallBeforeARecordedPauseStillCounts) {
  start_job('e', kStandard, {}, /*is_endless=*/true);
  run_polls(1);
  scheduler_.record_pause(scheduler_.get_time() + 20ms);
  scheduler_.poll(scheduler_.get_time() + 25ms);
  EXPECT_EQ(scheduler_.get_stall_time(), 25ms);
}

TEST_F(CoreSchedulerTest, EndlessUrgentWorkStarvesNoPriority) {
  start_job('b', Priority::kBulk, {}, /*is_endless=*/true);
  start_job('s', kStandard, {}, /*is_endless=*/true);
  start_job('p', kPremium, {}, /*is_endless=*/true);
  EXPECT_EQ(run_polls(13), "ppppspppbppsp");
}

TEST_F(CoreSchedulerTest, SchedulingAgainOnlyMakesAJobMoreUrgent) {
  start_job('s', kStandard);
  Job& job = start_job('j', Priority::kBulk);
  scheduler_.schedule(job, kPremium);
  scheduler_.schedule(job, Priority::kBulk);
  EXPECT_EQ(run_polls(3), "js");
}

TEST_F(CoreSchedulerTest, BurstDefersLessUrgentJobsUntilItEnds) {
  scheduler_.get_bursts().start_burst(kPremium, scheduler_.get_time());
  start_job('b', Priority::kBulk);
  start_job('s', kStandard);
  start_job('u', Priority::kLowestTier);
  start_job('p', kPremium);
  EXPECT_EQ(run_polls(10), "pu");
  scheduler_.get_bursts().end_burst(kPremium, scheduler_.get_time());
  EXPECT_EQ(run_polls(2), "sb");
}

TEST_F(CoreSchedulerTest, BurstDefersALowerTierForAQuarterOfItsBudget) {
  scheduler_.get_bursts().start_burst(kPremium, scheduler_.get_time());
  start_job('b', Priority::kBulk);
  start_job('f', get_tier_priority(2ms));
  EXPECT_EQ(scheduler_.get_next_deadline(), TimePoint{500us});
  EXPECT_EQ(run_polls(24), "");
  EXPECT_EQ(run_polls(1), "f");
  EXPECT_EQ(scheduler_.get_next_deadline(), TimePoint{BurstTracker::kCeilingDurationMax});
  EXPECT_EQ(run_polls(50), "b");
}

TEST_F(CoreSchedulerTest, EndlessBurstsDeferBulkJobsForAnEighthOfTheTime) {
  start_job('b', Priority::kBulk, {}, /*is_endless=*/true);
  std::size_t step_count = 0;
  for (int index = 0; index < 1000; ++index) {
    scheduler_.get_bursts().start_burst(kPremium, scheduler_.get_time());
    step_count += run_polls(50).size();
    scheduler_.get_bursts().end_burst(kPremium, scheduler_.get_time());
  }
  EXPECT_NEAR(step_count, 50'000 * 7.0 / 8, 500);
}

TEST_F(CoreSchedulerTest, NoJobFollowsInputWithinAPoll) {
  Job input{[this] {
    scheduler_.end_poll();
    return Duration{};
  }};
  scheduler_.schedule(input, Priority::kHighest);
  start_job('p', kPremium);
  EXPECT_EQ(run_polls(1), "");
  EXPECT_EQ(run_polls(1), "p");
}

}  // namespace
}  // namespace keel::qos
