// A takeover does not trust a member that has restarted since a holder last checked it, so no guard
// may count it as intact.

#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using api::NodeState;

class UnconfirmedMemberTest : public PlannerTest {
 protected:
  UnconfirmedMemberTest() {
    add_nodes(3);
    create_small_volume("a");
    send_report(make_clean_report(attach_volume(), ++report_number));
  }

  std::size_t get_slot_node(std::uint32_t slot) const {
    return get_node_index(get_stripe().members[slot].store_id);
  }
  void expect_unconfirmed() {
    EXPECT_EQ(get_status().unconfirmed_stripe_count, 1);
    EXPECT_FALSE(get_status().is_healthy);
    EXPECT_ERROR(set_node_state(get_slot_node(1), NodeState::kMaintenance), kConflict,
                 "no holder has confirmed it");
  }
  void detach_with_progress(const wire::Lease& lease) {
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    report.is_releasable = report.is_exclusive = true;
    report.stripes[0].member_progress.emplace();
    detach_volume(report);
  }
};

TEST_F(UnconfirmedMemberTest, SilenceOfTheHolderConfirmsNothing) {
  restart_node(get_slot_node(2));
  advance_time(3 * policy.holder_timeout);
  expect_unconfirmed();
}

TEST_F(UnconfirmedMemberTest, ReportOfAHolderThatHasNotReachedTheMemberConfirmsNothing) {
  restart_node(get_slot_node(2));
  wire::LeaseReport report = make_clean_report(get_lease(), ++report_number);
  report.stripes[0].confirmed_generations[2] = 0;
  send_report(report);
  expect_unconfirmed();
}

TEST_F(UnconfirmedMemberTest, StoreThatIsOpenedAgainWithoutARestartIsUnconfirmed) {
  const std::size_t node_index = get_slot_node(2);
  const auto stores = std::exchange(nodes[node_index].stores, {});
  nodes[node_index].offline_shards = {{.cause = api::OfflineCause::kFailed}};
  send_heartbeat(node_index);
  nodes[node_index].stores = stores;
  nodes[node_index].offline_shards.clear();
  send_heartbeat(node_index);
  advance_time(2s);
  expect_unconfirmed();
}

TEST_F(UnconfirmedMemberTest, RestartOfADetachedVolumeMattersOnlyOnceItIsAttached) {
  detach_with_progress(get_lease());
  restart_node(get_slot_node(2));
  EXPECT_TRUE(get_status().is_healthy);
  EXPECT_TRUE(run_planner(5s).empty());
  attach_volume();
  expect_unconfirmed();
}

TEST_F(UnconfirmedMemberTest, LeaderConfirmsTheMemberOfASilentHolder) {
  restart_node(get_slot_node(2));
  EXPECT_TRUE(run_planner(policy.holder_timeout - 1s).empty());
  const std::vector<wire::Lease> leases = run_planner(3s);
  ASSERT_EQ(leases.size(), 1);
  detach_with_progress(leases.front());
  EXPECT_TRUE(get_status().is_healthy);
  EXPECT_EQ(state.get_volume("a").lease.get_attachment_holder(), "host");
}

TEST_F(UnconfirmedMemberTest, HolderThatReachesOnlyTheShardsKeepsItsLease) {
  restart_node(get_slot_node(2));
  nodes[get_slot_node(0)].stores[0].statistics.holder_silences = {
      {state.get_volume("a").volume_id, 100}};
  EXPECT_TRUE(run_planner(5min).empty());
  EXPECT_EQ(state.get_volume("a").lease.holder_kind, HolderKind::kClient);
  expect_unconfirmed();
}

TEST_F(UnconfirmedMemberTest, LeaderTakesNoLeaseWhoseTakeoverWouldWait) {
  restart_node(get_slot_node(2));
  silent_nodes = {get_slot_node(0)};
  EXPECT_TRUE(run_planner(2 * policy.holder_timeout).empty());
}

// The format ends the takeover's wait for a store that could never answer.
TEST_F(UnconfirmedMemberTest, QuarantinedStoreIsFormattedBesideAnUnconfirmedMember) {
  const std::size_t node_index = get_slot_node(0);
  nodes[node_index].offline_shards = {
      {.cause = api::OfflineCause::kQuarantined, .endpoint = nodes[node_index].stores[0].endpoint}};
  nodes[node_index].stores.clear();
  restart_node(node_index);
  restart_node(get_slot_node(1));
  advance_time(2s);

  EXPECT_TRUE(send_heartbeat(node_index).may_format_quarantined);
}

}  // namespace
}  // namespace keel::controller
