#include "support/known_issue.h"
#include "support/witness_slot.h"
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
  // Adds a node to the failure domain of the node with node_index.
  void add_spare_node(std::size_t node_index) {
    const std::string domain = state.get_store(nodes[node_index].stores[0].store_id).failure_domain;
    nodes.push_back(test::make_heartbeat(nodes.size()));
    nodes.back().failure_domain = domain;
    send_heartbeat(nodes.size() - 1);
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

// Only the first replica lacks a target, because the spare node of its failure domain is too small.
TEST_F(RepairWaitTest, DrainWithoutATargetDoesNotBlockTheDrainOfAnotherMember) {
  add_nodes(3);
  create_small_volume("a");
  const std::size_t waiting_index = get_member_node(0);
  const std::size_t drained_index = get_member_node(1);
  add_spare_node(drained_index);
  add_spare_node(waiting_index);
  nodes.back().stores[0].capacity_bytes = kGiB / 10;
  advance_time(1s);
  set_node_state(waiting_index, api::NodeState::kDraining);
  set_node_state(drained_index, api::NodeState::kDraining);
  repair_until([&] { return get_member_node(1) != drained_index; });
  EXPECT_EQ(get_member_node(0), waiting_index);
}

TEST_F(RepairWaitTest, FailingDeviceWithoutATargetDoesNotBlockTheDrainOfTheWitness) {
  add_nodes(3);
  create_small_volume("a");
  const std::size_t drained_index = get_member_node(kWitnessSlot);
  add_spare_node(drained_index);
  nodes[get_member_node(0)].stores[0].has_failing_device = true;
  advance_time(1s);
  set_node_state(drained_index, api::NodeState::kDraining);
  test::expect_known_issue(
      [&] { repair_until([&] { return get_member_node(kWitnessSlot) != drained_index; }); });
}

TEST_F(RepairWaitTest, DrainWithoutATargetCancelsItsObsoleteMove) {
  add_nodes(4);
  create_small_volume("a");
  VolumeRecord volume = state.get_volume("a");
  const Context context = get_context();
  const StoreEntry* destination =
      Placer(context).plan_move(volume, 0, 1, [](const auto&) { return true; });
  ASSERT_NE(destination, nullptr);
  const StoreId destination_id = destination->get_id();
  ASSERT_TRUE(commit_transaction({state.make_write(std::move(volume))}));
  set_node_state(get_member_node(1), api::NodeState::kDraining);
  set_node_state(get_node_index(destination_id), api::NodeState::kMaintenance);
  run_planner(2s);
  EXPECT_FALSE(get_stripe().has_destination());
  EXPECT_EQ(state.get_store(destination_id).booking.get_bytes(), 0);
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
