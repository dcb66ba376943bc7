#include "data_plane/transport/traffic_class.h"

#include <gtest/gtest.h>

namespace keel::transport {
namespace {

using enum TrafficClass;

constexpr std::uint32_t kBurst = TrafficClassifier::kBulkBlockCountMin;
constexpr Duration kDelay = TrafficClassifier::kReturnDelayMin;

TEST(TrafficClassifierTest, OnlyUninterruptedBulkBesideAPriorityNeighborMoves) {
  TrafficClassifier classifier;
  const TimePoint now{1s};
  EXPECT_EQ(classifier.record_request(false, kBurst - 1, true, now), kDefault);
  EXPECT_EQ(classifier.record_request(true, 1, true, now), kDefault);
  EXPECT_EQ(classifier.record_request(false, kBurst - 1, true, now), kDefault);
  EXPECT_EQ(classifier.record_request(false, kBurst, false, now), kDefault);
  EXPECT_EQ(classifier.record_request(false, 1, true, now), kBulk);
}

TEST(TrafficClassifierTest, EachReturnTakesTwiceAsLong) {
  TrafficClassifier classifier;
  TimePoint now{1s};
  for (const Duration delay : {kDelay, 2 * kDelay, 4 * kDelay}) {
    EXPECT_EQ(classifier.record_request(false, kBurst, true, now), kBulk);
    now += delay;
    EXPECT_EQ(classifier.record_request(true, 1, false, now - 1ns), kBulk);
    EXPECT_EQ(classifier.record_request(true, 1, false, now), kDefault);
  }
}

}  // namespace
}  // namespace keel::transport
