#include "data_plane/transport/congestion_detector.h"

#include <gtest/gtest.h>

namespace keel::transport {
namespace {

class CongestionDetectorTest : public testing::Test {
 protected:
  CongestionDetectorTest() { record_pings(1, 200us); }

  double record_pings(std::uint32_t count, Duration round_trip, Duration socket_time = {}) {
    for (; count > 0; --count)
      detector_.record_round_trip(round_trip, socket_time, now_ += round_trip);
    return detector_.get_congestion();
  }

  TimePoint now_{1s};
  CongestionDetector detector_;
};

TEST_F(CongestionDetectorTest, NeedsConsecutiveLatePings) {
  EXPECT_EQ(record_pings(CongestionDetector::kConfirmationCount - 1, 4ms), 0);
  record_pings(1, 200us);
  EXPECT_EQ(record_pings(CongestionDetector::kConfirmationCount - 1, 4ms), 0);
  EXPECT_DOUBLE_EQ(record_pings(1, 9ms), 0.9);
  EXPECT_EQ(record_pings(1, 900us), 0);
  EXPECT_EQ(record_pings(CongestionDetector::kConfirmationCount - 1, 1200us), 0);
  EXPECT_DOUBLE_EQ(record_pings(1, 1200us), 0.25);
}

TEST_F(CongestionDetectorTest, IgnoresTimeInSockets) { EXPECT_EQ(record_pings(100, 5ms, 3ms), 0); }

TEST_F(CongestionDetectorTest, AdoptsALastingDelayAsTheRoundTrip) {
  EXPECT_GT(record_pings(100, 10ms), 0);
  EXPECT_EQ(record_pings(110, 10ms), 0);
}

TEST_F(CongestionDetectorTest, PingsOftenOnlyAfterALatePing) {
  EXPECT_FALSE(detector_.record_bulk_request(CongestionDetector::kBlocksPerPing, now_));
  EXPECT_TRUE(detector_.record_bulk_request(1, now_ + CongestionDetector::kPingIntervalMin));
  record_pings(1, 4ms);
  EXPECT_TRUE(detector_.record_bulk_request(1, now_));
  record_pings(1, 200us);
  EXPECT_FALSE(detector_.record_bulk_request(1, now_));
}

}  // namespace
}  // namespace keel::transport
