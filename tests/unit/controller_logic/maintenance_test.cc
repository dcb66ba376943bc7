#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using enum api::NodeState;

class MaintenanceTest : public PlannerTest {
 protected:
  MaintenanceTest() {
    add_nodes(5);
    create_small_volume("a");
  }

  std::size_t get_slot_node(std::uint32_t slot) const {
    return get_node_index(get_stripe().members[slot].store_id);
  }
  std::optional<std::uint64_t> count_dependent_stripes(std::uint32_t slot) {
    return describe_node(get_context(), state.get_node(nodes[get_slot_node(slot)].node_name))
        .dependent_stripe_count;
  }
  void report_quorum(const wire::Lease& lease, std::uint32_t excluded_slot) {
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    report.stripes[0].is_clean = false;
    report.stripes[0].excluded_slots = {excluded_slot};
    send_report(report);
  }
};

TEST_F(MaintenanceTest, NodeCanStopOnceTheHolderHasLeftItOut) {
  const wire::Lease lease = attach_volume();
  const auto get_new_grant = [&](Revision revision) {
    return send_report(make_clean_report(lease, 0), revision).grants.at(0);
  };
  set_node_state(get_slot_node(1), kMaintenance);
  const wire::StripeGrant grant = get_new_grant(api::get_grants_revision(lease.stripes));
  EXPECT_EQ(grant.avoided_slot, 1);
  EXPECT_EQ(count_dependent_stripes(1), 1);
  report_quorum(lease, 0);
  EXPECT_EQ(count_dependent_stripes(1), 1);
  report_quorum(lease, 1);
  EXPECT_EQ(count_dependent_stripes(1), 0);

  set_node_state(get_slot_node(1), kActive);
  EXPECT_EQ(get_new_grant(grant.capability.issued_revision).avoided_slot, std::nullopt);
}

TEST_F(MaintenanceTest, SilentHolderDelaysTheStopOnlyUntilItsTimeout) {
  attach_volume();
  set_node_state(get_slot_node(0), kMaintenance);
  EXPECT_TRUE(run_planner(policy.holder_timeout).empty());
  EXPECT_EQ(count_dependent_stripes(0), 0);
}

TEST_F(MaintenanceTest, IsRefusedUnlessTwoOtherMembersAreCurrent) {
  attach_volume();
  const std::size_t node_index = get_slot_node(0);
  silent_nodes = {get_slot_node(2)};
  advance_time(policy.node_timeout);
  EXPECT_ERROR(set_node_state(node_index, kMaintenance), kConflict, "is down or lost");
  restart_node(get_slot_node(2));
  EXPECT_ERROR(set_node_state(node_index, kMaintenance), kConflict, "has restarted");
  report_quorum(get_lease(), 1);
  EXPECT_ERROR(set_node_state(node_index, kMaintenance), kConflict, "not yet current");
  set_node_state(get_slot_node(1), kMaintenance);
  EXPECT_ERROR(set_node_state(node_index, kMaintenance), kConflict, "is in maintenance");
}

TEST_F(MaintenanceTest, FailingDeviceIsReportedAndDrainedAndCountsAsNoCopy) {
  const std::size_t node_index = get_slot_node(0);
  nodes[node_index].stores[0].has_failing_device = true;
  advance_time(1s);
  EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr("failing device")));
  EXPECT_ERROR(set_node_state(get_slot_node(1), kMaintenance), kConflict, "failing device");
  run_planner();
  EXPECT_TRUE(get_stripe().is_replacing(0));
  create_volume({.name = "b", .size_bytes = kGiB, .stripe_count = 16});
  for (const StripeRecord& stripe : state.get_volume("b").stripes) {
    for (const Member& member : stripe.members)
      EXPECT_NE(get_node_index(member.store_id), node_index);
  }
}

// The other replica's drain would copy from the failing device.
TEST_F(MaintenanceTest, FailingDeviceIsDrainedBeforeTheOtherReplica) {
  set_node_state(get_slot_node(0), api::NodeState::kDraining);
  run_planner();
  ASSERT_TRUE(get_stripe().is_replacing(0));
  nodes[get_slot_node(1)].stores[0].has_failing_device = true;
  for (int pass = 0; pass < 3; ++pass) {
    advance_time(1s);
    run_planner();
  }
  EXPECT_TRUE(get_stripe().is_replacing(1));
}

TEST_F(MaintenanceTest, OnlyOneOfTwoConcurrentRequestsCommits) {
  const auto plan = [&](std::uint32_t slot) {
    return plan_node_state(get_context(), nodes[get_slot_node(slot)].node_name, kMaintenance);
  };
  const Transaction second = plan(1);
  EXPECT_TRUE(commit_transaction(plan(0)));
  EXPECT_FALSE(commit_transaction(second));
}

TEST_F(MaintenanceTest, SilentNodeIsRebuiltOnlyAfterTheMaintenance) {
  set_node_state(get_slot_node(0), kMaintenance);
  silent_nodes = {get_slot_node(0)};
  run_planner(2 * policy.replacement_timeout);
  EXPECT_FALSE(get_stripe().candidate);
  set_node_state(get_slot_node(0), kActive);
  run_planner();
  EXPECT_TRUE(get_stripe().is_replacing(0));
}

TEST_F(MaintenanceTest, DrainOfAnotherMemberWaitsButItsLossDoesNot) {
  set_node_state(get_slot_node(0), kMaintenance);
  set_node_state(get_slot_node(1), kDraining);
  run_planner(5s);
  EXPECT_FALSE(get_stripe().candidate);
  wipe_node(get_slot_node(1));
  run_planner();
  EXPECT_TRUE(get_stripe().is_replacing(1));
}

}  // namespace
}  // namespace keel::controller
