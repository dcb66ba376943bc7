#include "data_plane/transport/traffic_class.h"

#include <gtest/gtest.h>

namespace keel::transport {
namespace {

using enum TrafficClass;

constexpr std::uint32_t kBurst = TrafficClassifier::kBulkBlockCountMin;
constexpr Duration kDelay = TrafficClassifier::kReturnDelayMin;
constexpr qos::Priority kTier = qos::get_tier_priority(2ms);
constexpr qos::Priority kNoTier = qos::Priority::kBulk;
constexpr NeighborTraffic kNeighbor{.has_conforming_requests = true, .tightest_tier = kTier};

TEST(TrafficClassifierTest, OnlyUninterruptedBulkBesideAPriorityNeighborMoves) {
  TrafficClassifier classifier;
  const TimePoint now{1s};
  EXPECT_EQ(classifier.record_request(kNoTier, kBurst - 1, kNeighbor, now), kDefault);
  EXPECT_EQ(classifier.record_request(kTier, 1, kNeighbor, now), kDefault);
  EXPECT_EQ(classifier.record_request(kNoTier, kBurst - 1, kNeighbor, now), kDefault);
  EXPECT_EQ(classifier.record_request(kNoTier, kBurst, {}, now), kDefault);
  EXPECT_EQ(classifier.record_request(kNoTier, 1, kNeighbor, now), kBulk);
}

TEST(TrafficClassifierTest, EachReturnTakesTwiceAsLong) {
  TrafficClassifier classifier;
  TimePoint now{1s};
  for (const Duration delay : {kDelay, 2 * kDelay, 4 * kDelay}) {
    EXPECT_EQ(classifier.record_request(kNoTier, kBurst, kNeighbor, now), kBulk);
    now += delay;
    EXPECT_EQ(classifier.record_request(kTier, 1, {}, now - 1ns), kBulk);
    EXPECT_EQ(classifier.record_request(kTier, 1, {}, now), kDefault);
  }
}

TEST(TrafficClassifierTest, LowerTierLeavesATighterNeighborUntilItsTierChanges) {
  constexpr qos::Priority kLowerTier = qos::get_tier_priority(5ms);
  const auto lower_class = static_cast<TrafficClass>(kLowerTier);
  TrafficClassifier classifier;
  const TimePoint now{1s};
  EXPECT_EQ(classifier.record_request(kLowerTier, 1, {}, now), kDefault);
  EXPECT_EQ(classifier.record_request(kLowerTier, 1, kNeighbor, now), lower_class);
  EXPECT_EQ(classifier.record_request(kLowerTier, 1, {}, now + 1h), lower_class);
  EXPECT_EQ(classifier.record_request(kTier, 1, {}, now + 1h), kDefault);
}

}  // namespace
}  // namespace keel::transport
