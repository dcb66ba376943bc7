#include "data_plane/store/device_health.h"

#include <gtest/gtest.h>

namespace keel::store {
namespace {

class DeviceHealthTest : public testing::Test {
 protected:
  void record_blocks(unsigned block_count, Duration interval) {
    for (; block_count > 0; --block_count) health_.record_unreadable_block(now_ += interval);
  }

  DeviceHealth health_{30s};
  TimePoint now_{1s};
};

TEST_F(DeviceHealthTest, Needs256Blocks) {
  record_blocks(255, 1s);
  EXPECT_FALSE(health_.is_failing());
  record_blocks(1, 1s);
  EXPECT_TRUE(health_.is_failing());
}

TEST_F(DeviceHealthTest, NeedsNewBlocksForTheWholeTimeout) {
  record_blocks(300, 100ms);
  EXPECT_FALSE(health_.is_failing());
  record_blocks(1, 100ms);
  EXPECT_TRUE(health_.is_failing());
}

TEST_F(DeviceHealthTest, GapBetweenTwoShortOutagesIsNoLongOutage) {
  record_blocks(1000, 1ms);
  now_ += 60s;
  record_blocks(1000, 1ms);
  EXPECT_FALSE(health_.is_failing());
}

TEST_F(DeviceHealthTest, UnrelatedBadSectorsDoNotAccumulate) {
  record_blocks(1000, 301s);
  EXPECT_FALSE(health_.is_failing());
}

TEST_F(DeviceHealthTest, LaterBadSectorDoesNotClearTheReport) {
  record_blocks(256, 1s);
  record_blocks(1, 1h);
  EXPECT_TRUE(health_.is_failing());
}

}  // namespace
}  // namespace keel::store
