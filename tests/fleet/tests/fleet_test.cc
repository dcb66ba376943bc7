#include "fleet/model/fleet.h"

#include <gtest/gtest.h>

namespace keel::fleet {
namespace {

constexpr double kWrittenFraction = 0.01;

class FleetTest : public testing::Test {
 protected:
  void expect_balance_and_redundancy() {
    const Balance balance = fleet_.measure_balance();
    for (const Spread& spread : {balance.iops, balance.bytes}) {
      EXPECT_GT(spread.minimum, 0.9);
      EXPECT_LT(spread.maximum, 1.1);
    }
    EXPECT_EQ(fleet_.count_exposed_stripes(), 0);
  }

  Fleet fleet_{{.rack_node_count = 3, .node_shard_count = 1}};
};

TEST_F(FleetTest, StaysBalancedThroughGrowthAndTheLossOfARack) {
  fleet_.add_nodes(15);
  ASSERT_TRUE(fleet_.create_volumes(300));
  expect_balance_and_redundancy();

  fleet_.add_nodes(3);
  EXPECT_LT(fleet_.run_until_settled(kWrittenFraction).member_count,
            3 * fleet_.get_status().stripe_count / 5);
  expect_balance_and_redundancy();

  fleet_.stop_nodes(0, 3);
  EXPECT_EQ(fleet_.run_until_settled(kWrittenFraction).target_nodes.size(), 15);
  expect_balance_and_redundancy();
}

TEST_F(FleetTest, SellsNineTenthsOfTheReservableIops) {
  fleet_.add_nodes(15);
  const std::uint64_t reservable_iops = fleet_.get_status().reservable_iops;
  EXPECT_FALSE(fleet_.create_volumes(10'000));
  EXPECT_GT(fleet_.get_status().reserved_iops, 0.9 * reservable_iops);
}

}  // namespace
}  // namespace keel::fleet
