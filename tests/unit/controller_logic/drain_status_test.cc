#include "support/known_issue.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

class DrainStatusTest : public PlannerTest {
 protected:
  // Books all reservable IOPS of five nodes with volumes that need little space, and drains one
  // node.
  DrainStatusTest() {
    policy.is_rebalancing = false;
    add_nodes(5);
    EXPECT_THAT(fill_cluster({.name = "a",
                              .size_bytes = kGiB,
                              .reservation_iops = 8000,
                              .limit_iops = 8000,
                              .stripe_count = 1}),
                testing::HasSubstr("IOPS"));
    set_node_state(0, api::NodeState::kDraining);
  }

  std::uint64_t count_members_after_repairs() {
    for (int round = 0; round < 60; ++round)
      for (const wire::Lease& lease : run_planner(1s)) finish_repair(lease);
    return state.count_members(state.get_node(nodes[0].node_name).record);
  }
};

TEST_F(DrainStatusTest, DrainFinishesWithAnAddedNode) {
  add_nodes(1);
  EXPECT_EQ(count_members_after_repairs(), 0);
}

// The error of `keel node drain --wait` says that the status shows what delays the drain.
TEST_F(DrainStatusTest, StatusNamesTheIopsCapacityThatADrainWaitsFor) {
  ASSERT_GT(count_members_after_repairs(), 0);
  test::expect_known_issue(
      [&] { EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr("IOPS"))); });
}

}  // namespace
}  // namespace keel::controller
