#include "qos/priority_meter.h"

#include <gtest/gtest.h>

#include <random>

namespace keel::qos {
namespace {

// Returns the share of Poisson arrivals that get priority.
double measure_priority_share(const Settings& settings, double rate_iops,
                              std::uint32_t block_count) {
  constexpr int kRequestCount = 200'000;
  PriorityMeter meter;
  meter.set_settings(settings);
  std::mt19937_64 random{1};
  TimePoint now{1s};
  int priority_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    now += std::chrono::round<Duration>(std::exponential_distribution{rate_iops}(random)*1s);
    priority_count += meter.record_request(block_count, now);
  }
  return static_cast<double>(priority_count) / kRequestCount;
}

TEST(PriorityMeterTest, VolumeAtItsFullReservationKeepsPriority) {
  EXPECT_GT(measure_priority_share({.reservation_iops = 250}, 250, 1), 0.9995);
  EXPECT_GT(measure_priority_share({.reservation_iops = 8000}, 2000, 4), 0.9995);
}

TEST(PriorityMeterTest, VolumeFarAboveItsReservationGetsNoPriority) {
  EXPECT_LT(measure_priority_share({.reservation_iops = 250}, 750, 1), 0.001);
}

TEST(PriorityMeterTest, PriorityNeedsASmallRequestAReservationAndKeelsAlgorithm) {
  EXPECT_EQ(measure_priority_share({.reservation_iops = 8000}, 1, 16), 0);
  EXPECT_EQ(measure_priority_share({}, 1, 1), 0);
  EXPECT_EQ(measure_priority_share({.reservation_iops = 250, .algorithm = Algorithm::kFifo}, 1, 1),
            0);
}

TEST(PriorityMeterTest, BacklogThresholdGrowsWithTheReservation) {
  PriorityMeter meter;
  meter.set_settings({.reservation_iops = 250});
  EXPECT_FALSE(meter.is_backlogged(16));
  EXPECT_TRUE(meter.is_backlogged(64));
  meter.set_settings({.reservation_iops = 100'000});
  EXPECT_FALSE(meter.is_backlogged(64));
}

}  // namespace
}  // namespace keel::qos
