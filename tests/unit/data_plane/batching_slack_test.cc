#include "data_plane/client/batching_slack.h"

#include <gtest/gtest.h>

namespace keel::client {
namespace {

TEST(BatchingSlackTest, StripeOfASaturatedShardHasTheLongestSlackUntilTheVolumeIsIdle) {
  BatchingSlack slack{8};
  for (std::uint32_t index = 0; index <= 4000; ++index)
    slack.record_queue_time(index % 8, index % 8 == 0 ? 3200us : 0us);
  EXPECT_NEAR(slack.get_duration(0, 0ns) / 1us, 3200, 10);
  EXPECT_NEAR(slack.get_duration(1, 0ns) / 1us, 100, 15);

  slack.record_idle_volume();
  EXPECT_EQ(slack.get_duration(0, 0ns), 0ns);
}

}  // namespace
}  // namespace keel::client
