#include "data_plane/qos/device_queue.h"

#include <gtest/gtest.h>

namespace keel::qos {
namespace {

using enum DeviceQueue::Depth;

TEST(DeviceQueueTest, WeightPhaseLeavesHeadroomEvenAfterAWholeChunk) {
  const CostModel model{.media_write_per_block = 20us, .saturation_cost = 80us};
  const Duration chunk_cost = model.get_write_cost(kChunkBlockCount);
  DeviceQueue queue(model);
  queue.add(model.saturation_cost + DeviceQueue::kRefillInterval - 1ns);
  EXPECT_EQ(queue.get_last_phase(), Phase::kWeight);
  queue.add(chunk_cost);
  EXPECT_EQ(queue.get_last_phase(), Phase::kShifted);
  queue.add(chunk_cost);
  EXPECT_EQ(queue.get_last_phase(), std::nullopt);
  queue.remove(2 * chunk_cost);
  EXPECT_EQ(queue.get_last_phase(), Phase::kWeight);
}

TEST(DeviceQueueTest, BackgroundRequestsDisplaceOnlyTheWeightPhase) {
  const DeviceQueue queue({.saturation_cost = 80us, .batching_cost = 2ms});
  EXPECT_EQ(queue.get_last_phase(kNormal, 1ms), Phase::kShifted);
  EXPECT_EQ(queue.get_last_phase(kBatching, 1ms), Phase::kWeight);
  EXPECT_EQ(queue.get_last_phase(kBatching, 2ms), Phase::kShifted);
}

TEST(DeviceQueueTest, ScaleLowersOnlyTheBoundOfTheWeightPhaseAndRaisesAll) {
  DeviceQueue queue({.saturation_cost = 80us});
  queue.add(60us, /*is_conforming=*/true);
  EXPECT_EQ(queue.get_last_phase(kShort, {}, 0.5), Phase::kShifted);
  EXPECT_TRUE(queue.has_conforming_room(0.5));
  queue.add(100us);
  EXPECT_EQ(queue.get_last_phase(kShort), std::nullopt);
  EXPECT_FALSE(queue.has_conforming_room());
  EXPECT_EQ(queue.get_last_phase(kShort, {}, 2), Phase::kWeight);
  EXPECT_TRUE(queue.has_conforming_room(2));
}

TEST(DeviceQueueTest, LowerTierLeavesRoomForTheTightest) {
  DeviceQueue queue({.saturation_cost = 80us});
  queue.add(40us, /*is_conforming=*/true);
  EXPECT_FALSE(queue.has_conforming_room(1, /*is_tightest_tier=*/false));
  EXPECT_TRUE(queue.has_conforming_room(1, /*is_tightest_tier=*/true));
}

TEST(DeviceQueueTest, ConformingRequestsHaveBoundedRoomBesideAFullQueue) {
  DeviceQueue queue({.saturation_cost = 80us});
  queue.add(80us + DeviceQueue::kStepRefillInterval);
  EXPECT_EQ(queue.get_last_phase(kNormal), Phase::kWeight);
  EXPECT_EQ(queue.get_last_phase(kShort), std::nullopt);
  queue.add(1ms);
  EXPECT_TRUE(queue.has_conforming_room());
  queue.add(40us, /*is_conforming=*/true);
  EXPECT_FALSE(queue.has_conforming_room());
}

}  // namespace
}  // namespace keel::qos
