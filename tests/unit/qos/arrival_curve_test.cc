#include "data_plane/qos/arrival_curve.h"

#include <gtest/gtest.h>

#include <random>

namespace keel::qos {
namespace {

constexpr TimePoint kStart{1h};

ArrivalCurve make_curve(const Settings& settings) {
  ArrivalCurve curve;
  curve.set_settings(settings);
  return curve;
}

// Returns the share of 100,000 Poisson arrivals of one block that conform.
double measure_conforming_share(const Settings& settings, double rate_iops) {
  constexpr int kRequestCount = 100'000;
  ArrivalCurve curve = make_curve(settings);
  std::mt19937 random(1);
  std::exponential_distribution<double> interval_seconds(rate_iops);
  TimePoint now = kStart;
  int conforming_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    now += std::chrono::round<Duration>(interval_seconds(random) * 1s);
    conforming_count += curve.record_request(1, /*is_small=*/true, now) ? 1 : 0;
  }
  return 1.0 * conforming_count / kRequestCount;
}

TEST(ArrivalCurveTest, PoissonLoadConformsWithinTheReservationAndNotAboveIt) {
  for (const std::uint64_t iops : {250, 8000}) {
    EXPECT_GT(measure_conforming_share({.reservation_iops = iops}, 1.0 * iops), 0.9995);
    EXPECT_LT(measure_conforming_share({.reservation_iops = iops}, 1.5 * iops), 0.02);
  }
  // Only the initial burst conforms.
  EXPECT_LT(measure_conforming_share({.reservation_iops = 250}, 750), 0.005);
}

TEST(ArrivalCurveTest, NothingConformsWithoutAReservationOrUnderAWeakerAlgorithm) {
  EXPECT_EQ(measure_conforming_share({}, 10), 0);
  EXPECT_EQ(measure_conforming_share({.reservation_iops = 250, .algorithm = Algorithm::kFifo}, 10),
            0);
}

TEST(ArrivalCurveTest, BurstsOf64RequestsOf16KiBConformAtTheFullReservation) {
  ArrivalCurve curve = make_curve({.reservation_iops = 8000});
  for (TimePoint now = kStart; now < kStart + 5s; now += 32ms) {
    for (int index = 0; index < 64; ++index) ASSERT_TRUE(curve.record_request(4, true, now));
  }
}

TEST(ArrivalCurveTest, BurstsAboveTheReservationDoNotConformInPart) {
  ArrivalCurve curve = make_curve({.reservation_iops = 1000});
  for (TimePoint now = kStart; now < kStart + 5s; now += 100ms) {
    const bool is_settled = now >= kStart + 1s;
    EXPECT_TRUE(!is_settled || curve.get_conforming_time(true) > now);
    int conforming_count = 0;
    for (int index = 0; index < 250; ++index)
      conforming_count += curve.record_request(1, true, now) ? 1 : 0;
    EXPECT_TRUE(!is_settled || conforming_count == 0) << conforming_count;
  }
}

TEST(ArrivalCurveTest, LargeRequestsLoseOnlyTheirOwnConformance) {
  ArrivalCurve curve = make_curve({.reservation_iops = 8000});
  for (int index = 0; index < 4; ++index) EXPECT_TRUE(curve.record_request(256, false, kStart));
  curve.record_request(256, false, kStart);
  EXPECT_FALSE(curve.record_request(256, false, kStart));
  EXPECT_TRUE(curve.record_request(1, true, kStart));
}

TEST(ArrivalCurveTest, RequestAboveTheBurstNeverConforms) {
  EXPECT_FALSE(make_curve({.reservation_iops = 250}).record_request(8192, false, kStart));
}

TEST(ArrivalCurveTest, VolumeAtItsReservationConformsOneSecondAfterAnExcess) {
  ArrivalCurve curve = make_curve({.reservation_iops = 1000});
  for (int index = 0; index < 100'000; ++index) curve.record_request(1, true, kStart);
  TimePoint now = kStart;
  for (; now < kStart + 1100ms; now += 1ms) curve.record_request(1, true, now);
  EXPECT_TRUE(curve.record_request(1, true, now));
}

}  // namespace
}  // namespace keel::qos
