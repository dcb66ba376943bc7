#include "data_plane/transport/failure_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace keel::transport {
namespace {

class FailureDetectorTest : public testing::Test {
 protected:
  // One request, whose reply takes 35 ms.
  void observe_stall() {
    detector.restart(now);
    for (const TimePoint end = now + 35ms; now < end;) {
      detector.check(now += detector.get_check_interval());
    }
    detector.record_receive();
    detector.check(now += detector.get_check_interval());
  }

  PingTimeout ping_timeout{40ms};
  FailureDetector detector{ping_timeout};
  TimePoint now{1h};
};

TEST_F(FailureDetectorTest, OccasionalStallsDoNotMakeAnIdleConnectionPing) {
  for (int index = 0; index < 100; ++index, now += 400ms) {
    observe_stall();
    ASSERT_FALSE(detector.has_recent_stalls()) << "index=" << index;
  }
}

TEST_F(FailureDetectorTest, ConsecutiveStallsMakeAnIdleConnectionPing) {
  for (int index = 0; index < 5; ++index) observe_stall();
  EXPECT_TRUE(detector.has_recent_stalls());
}

TEST_F(FailureDetectorTest, ALongWaitTakesFewPingsAndANewRequestHasTheUsualTimeout) {
  detector.restart(now);
  const TimePoint start_time = now;
  for (int ping_count = 0; ping_count < 10; ++ping_count) {
    while (!detector.check(now += detector.get_check_interval())) {
    }
    detector.record_receive();
    detector.pause_pings(1s);
  }
  EXPECT_GT(now - start_time, 3s);
  EXPECT_LT(now - start_time, 4s);

  detector.record_request();
  const TimePoint request_time = now;
  while (!detector.has_timed_out()) detector.check(now += detector.get_check_interval());
  EXPECT_LE(now - request_time, 50ms);
}

// Returns the timeout after `late_count` connections have each answered after 100 ms, ten times.
Duration learn_timeout(std::size_t late_count, std::size_t connection_count) {
  const TimePoint now{1h};
  PingTimeout timeout{40ms};
  std::vector<PingTimeout::Round> rounds(late_count);
  for (int index = 0; index < 10; ++index) {
    for (PingTimeout::Round& round : rounds)
      timeout.record_silence(100ms, round, connection_count, now);
  }
  return timeout.get_duration();
}

TEST(PingTimeoutTest, OnlyMoreThanOneFailureDomainRaisesIt) {
  EXPECT_EQ(learn_timeout(1, 3), 40ms);
  EXPECT_EQ(learn_timeout(8, 24), 40ms);
  EXPECT_EQ(learn_timeout(100, 1000), 40ms);
  EXPECT_EQ(learn_timeout(9, 24), 320ms);
  EXPECT_EQ(learn_timeout(200, 1000), 320ms);
}

}  // namespace
}  // namespace keel::transport
