#include "data_plane/shard/batching_policy.h"

#include <gtest/gtest.h>

namespace keel::shard {
namespace {

TEST(BatchingPolicyTest, BatchesOnlyWhileEveryActiveVolumeIsBacklogged) {
  BatchingPolicy policy;
  BatchingPolicy::VolumeState bulk;
  BatchingPolicy::VolumeState neighbor;
  TimePoint now{1s};
  policy.record_dispatch(bulk, qos::Phase::kBase, 100, now);
  EXPECT_FALSE(policy.may_batch(now)) << "a burst within the reservation is no backlog";
  policy.record_dispatch(bulk, qos::Phase::kWeight, 100, now);
  policy.record_dispatch(bulk, qos::Phase::kBase, 0, now);
  EXPECT_TRUE(policy.may_batch(now));

  policy.record_dispatch(neighbor, qos::Phase::kWeight, 0, now);
  policy.record_dispatch(bulk, qos::Phase::kWeight, 100, now += 1s);
  EXPECT_FALSE(policy.may_batch(now));
  EXPECT_TRUE(policy.may_batch(now + 1s));
}

}  // namespace
}  // namespace keel::shard
