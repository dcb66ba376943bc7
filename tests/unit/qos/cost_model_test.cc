#include "data_plane/qos/cost_model.h"

#include <gtest/gtest.h>

namespace keel::qos {
namespace {

TEST(CostModelTest, AReplicaIsDiscountedOnlyWhereUnbatchedWritesAreCheaperThanReads) {
  CostModel model{.media_read = 5us, .media_write = 1us, .cpu_write = {1200ns, 1000ns}};
  EXPECT_EQ(model.get_replica_cost_percent(), 100);
  model.media_read = 20us;
  EXPECT_EQ(model.get_replica_cost_percent(), 75);
}

}  // namespace
}  // namespace keel::qos
