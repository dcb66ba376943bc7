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
  EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr("IOPS")));
}

class RepairWaitTest : public PlannerTest {
 protected:
  void expect_problem(const std::string& text) {
    EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr(text)));
  }
  std::size_t get_member_node(std::uint32_t slot) const {
    return get_node_index(get_stripe().members[slot].store_id);
  }
};

TEST_F(RepairWaitTest, StatusNamesTheSpaceThatADrainWaitsFor) {
  add_nodes(3);
  create_volume({.name = "a", .size_bytes = 600 * kGiB, .stripe_count = 1});
  add_nodes(1);
  nodes[3].stores[0].capacity_bytes = 100 * kGiB;
  advance_time(1s);
  set_node_state(get_member_node(0), api::NodeState::kDraining);
  run_planner(2s);
  expect_problem("a shard with unbooked space");
}

TEST_F(RepairWaitTest, StatusNamesTheMemberThatADrainWaitsFor) {
  add_nodes(4);
  create_small_volume("a");
  silent_nodes = {get_member_node(1)};
  advance_time(policy.node_timeout);
  set_node_state(get_member_node(0), api::NodeState::kDraining);
  run_planner(2s);
  expect_problem("waits for another member");
}

TEST_F(RepairWaitTest, StatusNamesTheFailureDomainThatARebuildWaitsFor) {
  add_nodes(3);
  create_small_volume("a");
  silent_nodes = {get_member_node(0)};
  run_planner(policy.replacement_timeout + 1s);
  expect_problem("a third failure domain");
}

TEST_F(RepairWaitTest, StatusNamesTheFullShardThatAFailoverWaitsFor) {
  add_nodes(3);
  create_small_volume("a");
  wire::LeaseReport report = make_clean_report(attach_volume(), 1);
  report.stripes[0] = {.full_member_id = get_stripe().members[1].member_id};
  send_report(report);
  expect_problem("waits for space on shard 0 of node \"" + nodes[get_member_node(1)].node_name);
}

// 200 members keep 250 MiB free for their writes in flight.
TEST_F(RepairWaitTest, StoreThatRefusesWritesForItsManyMembersIsNearlyFull) {
  policy.space_overcommit = 1000;
  add_nodes(3);
  for (int index = 0; index < 200; ++index) create_small_volume(std::to_string(index));
  api::StoreHeartbeat& store = nodes[0].stores[0];
  store.capacity_bytes = kGiB;
  store.used_bytes = kGiB / 2;
  advance_time(1s);
  EXPECT_TRUE(get_status().is_healthy);
  store.used_bytes = kGiB - (200 << 20);
  advance_time(1s);
  expect_problem("nearly full");
}

}  // namespace
}  // namespace keel::controller
