#include "data_plane/transport/health_estimator.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace keel::transport {
namespace {

using Ping = HealthEstimator::Ping;

class HealthEstimatorTest : public testing::Test {
 protected:
  // Runs the checks that are due within `duration`, and returns the number of pings.
  int wait_for(HealthEstimator& waiting, Duration duration) {
    int ping_count = 0;
    const TimePoint end_time = now + duration;
    while (waiting.get_deadline() <= end_time)
      ping_count += waiting.check_silence(now = waiting.get_deadline()) != Ping::kNone ? 1 : 0;
    now = end_time;
    return ping_count;
  }

  // Observes one conforming request, and returns the health just before its reply.
  Health observe_reply(HealthEstimator& observer, Duration latency) {
    observer.expect_prompt_reply(now);
    wait_for(observer, latency);
    const Health health = observer.get_health();
    observer.record_receive(now);
    observer.stop_waiting();
    return health;
  }

  void record_round_trips(int count, Duration sample) {
    while (count > 0) count -= estimator.record_round_trip(sample, now) ? 1 : 0;
  }

  NetworkEstimate network{40ms};
  HealthEstimator estimator{network};
  TimePoint now{1h};
};

TEST_F(HealthEstimatorTest, OnlyARecurringDelayOfManyShardsRaisesTheStallTimeout) {
  HealthEstimator second{network};
  HealthEstimator third{network};
  const auto delay_all_shards = [&](Duration interval) {
    const TimePoint start_time = now + interval;
    for (HealthEstimator* const observer : {&estimator, &second, &third}) {
      now = start_time;
      observe_reply(*observer, 6ms);
    }
  };
  delay_all_shards(0s);
  delay_all_shards(2s);
  EXPECT_FALSE(network.stall_timeout.is_raised());
  delay_all_shards(100ms);
  EXPECT_TRUE(network.stall_timeout.is_raised());
}

TEST_F(HealthEstimatorTest, SilenceRaisesTheHealthInOrderWithDoublingPingIntervals) {
  estimator.expect_prompt_reply(now);
  EXPECT_EQ(wait_for(estimator, 499us), 0);
  EXPECT_EQ(wait_for(estimator, 2ms), 3);
  EXPECT_EQ(estimator.get_health(), Health::kLate);
  EXPECT_EQ(wait_for(estimator, 42ms), 5);
  EXPECT_EQ(estimator.get_health(), Health::kStalled);
  EXPECT_EQ(wait_for(estimator, 500ms), 4);
  EXPECT_EQ(estimator.get_health(), Health::kSilent);
  wait_for(estimator, 2500ms);
  EXPECT_EQ(estimator.get_health(), Health::kSilent);
  wait_for(estimator, 1ms);
  EXPECT_EQ(estimator.get_health(), Health::kUnreachable);
  estimator.record_receive(now);
  EXPECT_EQ(estimator.get_health(), Health::kGood);
}

TEST_F(HealthEstimatorTest, EchoesExcuseTheRetransmissionTimeoutsOfAStreamForOneSecond) {
  const auto echo_probes_for = [&](Duration duration) {
    estimator.expect_reply(now);
    for (const TimePoint end_time = now + duration; now < end_time;)
      if (wait_for(estimator, 1ms) > 0) estimator.record_echo();
  };
  for (int index = 0; index < 10; ++index) {
    echo_probes_for(600ms);
    ASSERT_EQ(estimator.get_health(), Health::kStalled);
    estimator.record_receive(now);
    ASSERT_FALSE(estimator.is_slow());
  }
  echo_probes_for(1001ms);
  EXPECT_EQ(estimator.get_health(), Health::kSilent);
}

TEST_F(HealthEstimatorTest, FrequentStallsAreRecognizedWithoutAPingUntilTheyEnd) {
  for (int index = 0; index < 3; ++index, now += 95ms) observe_reply(estimator, 5ms);
  EXPECT_EQ(observe_reply(estimator, 600us), Health::kStalled);
  now += 2s;
  EXPECT_EQ(observe_reply(estimator, 600us), Health::kLate);
}

TEST_F(HealthEstimatorTest, StallsOfAllShardsRaiseTheStallTimeoutUntilTheyEnd) {
  std::deque<HealthEstimator> others;
  while (others.size() < 3) others.emplace_back(network);
  for (int round = 0; round < 5; ++round) {
    for (HealthEstimator& other : others) observe_reply(other, 10ms);
  }
  EXPECT_EQ(observe_reply(estimator, 10ms), Health::kLate);
  EXPECT_EQ(observe_reply(estimator, 60ms), Health::kStalled);
  now += 5s;
  EXPECT_EQ(observe_reply(estimator, 3ms), Health::kStalled);
}

TEST_F(HealthEstimatorTest, AFrequentStallTakesOnePing) {
  for (int index = 0; index < 3; ++index, now += 95ms) observe_reply(estimator, 5ms);
  estimator.expect_prompt_reply(now);
  EXPECT_EQ(wait_for(estimator, 8ms), 1);
}

TEST_F(HealthEstimatorTest, RequestsBehindAStandingQueueCauseNoPingUntilItDrains) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_GE(observe_reply(estimator, 100ms), Health::kStalled);
    record_round_trips(1, 100ms);
  }
  EXPECT_EQ(observe_reply(estimator, 250ms), Health::kGood);
  record_round_trips(6, 50us);
  EXPECT_GE(observe_reply(estimator, 1ms), Health::kLate);
}

TEST_F(HealthEstimatorTest, OccasionalLongRoundTripsDoNotLengthenTheTimeouts) {
  for (int index = 0; index < 100; ++index) record_round_trips(1, index % 4 == 3 ? 100ms : 50us);
  EXPECT_EQ(observe_reply(estimator, 600us), Health::kLate);
}

TEST_F(HealthEstimatorTest, LateRoundTripsNeedTheStreamsConfirmation) {
  const auto record_late_round_trip = [&] { return estimator.record_round_trip(100ms, now); };
  ASSERT_TRUE(record_late_round_trip() && record_late_round_trip());
  ASSERT_FALSE(record_late_round_trip());
  record_round_trips(1, 50us);
  EXPECT_EQ(observe_reply(estimator, 600us), Health::kLate);

  ASSERT_FALSE(record_late_round_trip());
  ASSERT_TRUE(record_late_round_trip());
  EXPECT_EQ(observe_reply(estimator, 100ms), Health::kGood);
}

TEST_F(HealthEstimatorTest, AStandingQueueIsForgottenWithoutFurtherSamples) {
  record_round_trips(8, 100ms);
  estimator.expect_reply(now += 10s);
  EXPECT_EQ(observe_reply(estimator, 600us), Health::kLate);
}

TEST_F(HealthEstimatorTest, SilencesThatEndNeverMakeAShardSlow) {
  for (int index = 0; index < 100; ++index) {
    observe_reply(estimator, 35ms);
    ASSERT_FALSE(estimator.is_slow() || estimator.needs_probes()) << "index=" << index;
  }
}

TEST_F(HealthEstimatorTest, ALongWaitTakesFewPingsAndANewRequestHasTheUsualTimeout) {
  estimator.expect_reply(now);
  const TimePoint start_time = now;
  for (int ping_count = 0; ping_count < 10; ++ping_count) {
    ASSERT_EQ(estimator.check_silence(now = estimator.get_deadline()), Ping::kStream);
    estimator.record_receive(now);
    estimator.record_ping_reply(1s, now);
  }
  EXPECT_GT(now - start_time, 3s);
  EXPECT_LT(now - start_time, 4s);

  estimator.expect_reply(now);
  wait_for(estimator, 50ms);
  EXPECT_EQ(estimator.get_health(), Health::kSilent);
}

// Returns the timeout after `late_count` connections have each answered after 100 ms, ten times.
Duration learn_timeout(std::size_t late_count, std::size_t connection_count) {
  const TimePoint now{1h};
  AdaptiveTimeout timeout{40ms, 3s, AdaptiveTimeout::Trigger::kFirstDelay};
  std::vector<AdaptiveTimeout::Round> rounds(late_count);
  for (int index = 0; index < 10; ++index) {
    for (AdaptiveTimeout::Round& round : rounds)
      timeout.record_silence(100ms, round, connection_count, now);
  }
  return timeout.get_duration();
}

TEST(AdaptiveTimeoutTest, OnlyMoreThanOneFailureDomainRaisesIt) {
  EXPECT_EQ(learn_timeout(1, 3), 40ms);
  EXPECT_EQ(learn_timeout(8, 24), 40ms);
  EXPECT_EQ(learn_timeout(100, 1000), 40ms);
  EXPECT_EQ(learn_timeout(9, 24), 320ms);
  EXPECT_EQ(learn_timeout(200, 1000), 320ms);
}

TEST_F(HealthEstimatorTest, ShardThatIsCutOffDuringAStallOfItsStreamIsSilentSoon) {
  estimator.expect_reply(now);
  for (const TimePoint end_time = now + 200ms; now < end_time;)
    if (wait_for(estimator, 1ms) > 0) estimator.record_echo();
  wait_for(estimator, 100ms);
  EXPECT_EQ(estimator.get_health(), Health::kSilent);
}

TEST_F(HealthEstimatorTest, ThreeLostProbesInARowDoNotEndTheExcuseOfAStream) {
  estimator.expect_reply(now);
  int probe_count = 0;
  for (const TimePoint start_time = now; now < start_time + 900ms;) {
    if (wait_for(estimator, 1ms) > 0 && (now < start_time + 50ms || ++probe_count % 4 == 0))
      estimator.record_echo();
    ASSERT_LT(estimator.get_health(), Health::kSilent) << "probe_count=" << probe_count;
  }
}

}  // namespace
}  // namespace keel::transport
