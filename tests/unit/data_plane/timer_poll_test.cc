// A library program that polls on a timer, with a real engine and real shards on simulated time.
// IoContext reads the real clock, so the fixture repeats its use of the tracker and the scheduler.

#include <gtest/gtest.h>

#include "front_ends/library/pause_tracker.h"
#include "support/known_issue.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

using library::PauseTracker;

constexpr Duration kTickInterval = 25ms;
constexpr Duration kStepTime = 10us;
constexpr int kTickCount = 200;
constexpr int kReadsPerTick = 4;  // 160 IOPS.

class TimerPollTest : public testing::Test {
 protected:
  TimerPollTest() {
    client_.get_process().set_paused(true);
    // The thread's state may have later times, from the simulated clock of an earlier test.
    tracker_.end_call(get_time() - 1s);
    PauseTracker::detect_pause(get_time());
    tracker_.end_call(get_time());
  }

  TimePoint get_time() const { return cluster_.loop.get_time(); }

  bool run_step() {
    cluster_.loop.run_for(kStepTime);
    return client_.poll();
  }

  // Corresponds to IoContext::poll.
  void poll_context() {
    const bool has_work = run_step();
    const TimePoint deadline = get_time() + tracker_.start_call(get_time());
    while (has_work && get_time() < deadline && run_step()) {
    }
    tracker_.end_call(get_time());
    client_.get_core_scheduler().record_pause(get_time());
  }

  // Corresponds to IoContext::wait on an idle context of the same thread.
  void wait_in_other_context(Duration timeout) {
    other_tracker_.start_call(get_time());
    cluster_.loop.run_for(timeout);
    PauseTracker::detect_pause(get_time());
    other_tracker_.end_call(get_time());
  }

  void submit_reads() {
    for (int index = 0; index < kReadsPerTick; ++index)
      ASSERT_TRUE(client_.submit(Operation::kRead, index * kBlockBytes, kBlockBytes).is_ok());
  }

  // Returns the latency of a write, during which the program polls once in each tick.
  Duration measure_write(Duration tick_interval) {
    const TimePoint start_time = get_time();
    EXPECT_TRUE(client_.submit(Operation::kWrite, 0, kBlockBytes, 1).is_ok());
    for (int tick = 0; tick < kTickCount && !client_.requests.back().code; ++tick) {
      cluster_.loop.run_for(tick_interval);
      poll_context();
    }
    EXPECT_EQ(client_.requests.back().code, StatusCode::kOk);
    return get_time() - start_time;
  }

  // Only the requests of the last ticks may be pending.
  void expect_no_backlog() const {
    EXPECT_GE(std::ranges::count(client_.requests, StatusCode::kOk, &TestRequest::code),
              (kTickCount - 3) * kReadsPerTick);
  }

  TestCluster cluster_;
  TestClient client_{cluster_,
                     TestCluster::make_lease(1, {.reservation_iops = 250, .limit_iops = 1000})};
  PauseTracker tracker_;
  PauseTracker other_tracker_;
};

TEST_F(TimerPollTest, SecondPollOfATickDelaysNoCompletion) {
  for (int tick = 0; tick < kTickCount; ++tick) {
    poll_context();
    ASSERT_NO_FATAL_FAILURE(submit_reads());
    poll_context();
    cluster_.loop.run_for(kTickInterval);
  }
  expect_no_backlog();
}

TEST_F(TimerPollTest, WaitInAnotherContextDelaysNoCompletion) {
  for (int tick = 0; tick < kTickCount; ++tick) {
    ASSERT_NO_FATAL_FAILURE(submit_reads());
    poll_context();
    wait_in_other_context(kTickInterval);
  }
  expect_no_backlog();
}

TEST_F(TimerPollTest, ShortWaitsInOtherContextsKeepTheCatchUpTimeOfALongPause) {
  cluster_.loop.run_for(40ms);
  for (int count = 0; count < 2; ++count) wait_in_other_context(1ms);
  EXPECT_EQ(tracker_.start_call(get_time()), 5ms);
  tracker_.end_call(get_time());
  EXPECT_EQ(tracker_.start_call(get_time()), 0ms);
  wait_in_other_context(1ms);
  EXPECT_EQ(tracker_.start_call(get_time()), 500us);
}

TEST_F(TimerPollTest, SilentNodeDelaysAWriteByAFewTicks) {
  constexpr Duration kLongTickInterval = 250ms;
  // The estimate of the round trip must not come to include the tick.
  Duration normal_latency{};
  for (int count = 0; count < 40; ++count) normal_latency = measure_write(kLongTickInterval);
  cluster_.get_node(0).process.set_paused(true);
  const Duration delay = measure_write(kLongTickInterval) - normal_latency;
  // The failure timeout, and a tick for each round trip of the failover.
  EXPECT_LE(delay / 1ms, 7 * kLongTickInterval / 1ms);
  test::expect_known_issue([&] { EXPECT_LE(delay / 1ms, (100ms + 4 * kLongTickInterval) / 1ms); });
}

TEST_F(TimerPollTest, VolumeWhoseCapIsItsReservationGetsIt) {
  constexpr Duration kLongTickInterval = 50ms;
  constexpr int kRequestsPerTick = 40;  // 800 IOPS.
  client_.get_volume().update_grants(
      TestCluster::make_lease(1, {.reservation_iops = 1000, .limit_iops = 1000}).stripes);
  for (int tick = 0; tick < kTickCount; ++tick) {
    for (int index = 0; index < kRequestsPerTick; ++index)
      std::ignore = client_.submit(Operation::kRead, index * kBlockBytes, kBlockBytes);
    poll_context();
    cluster_.loop.run_for(kLongTickInterval);
  }
  const auto count = std::ranges::count(client_.requests, StatusCode::kOk, &TestRequest::code);
  ASSERT_GT(count, kTickCount);
  test::expect_known_issue([&] { EXPECT_GE(count, (kTickCount - 3) * kRequestsPerTick); });
}

}  // namespace
}  // namespace keel::data_plane_test
