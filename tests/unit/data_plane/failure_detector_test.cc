#include "transport/failure_detector.h"

#include <gtest/gtest.h>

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

  FailureDetector detector{40ms};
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

}  // namespace
}  // namespace keel::transport
