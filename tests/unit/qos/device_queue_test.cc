#include "qos/device_queue.h"

#include <gtest/gtest.h>

namespace keel::qos {
namespace {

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
  EXPECT_EQ(queue.get_last_phase(false, 1ms), Phase::kShifted);
  EXPECT_EQ(queue.get_last_phase(true, 1ms), Phase::kWeight);
  EXPECT_EQ(queue.get_last_phase(true, 2ms), Phase::kShifted);
}

}  // namespace
}  // namespace keel::qos
