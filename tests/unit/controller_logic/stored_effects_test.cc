#include "control_plane/controller/logic/restore/stored_effects.h"

#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

constexpr Revision kRevision{10};

// Nodes 0 and 1 share a failure domain.
class StoredEffectsTest : public LogicTest {
 protected:
  StoredEffectsTest() {
    add_nodes(4);
    nodes[0].failure_domain = nodes[1].failure_domain = "rack";
    for (api::Heartbeat& node : nodes) node.effect_revision = Revision{};
    advance_time(1s);
    create_small_volume("a");
  }

  Transaction plan_repetition(std::size_t node_index) {
    api::Heartbeat repetition = nodes[node_index];
    repetition.effect_revision = kRevision;
    return plan_heartbeat(get_context(), repetition);
  }
  bool is_stored() { return is_effect_stored(get_context(), kRevision); }
};

TEST_F(StoredEffectsTest, RevisionNeedsTwoFailureDomains) {
  for (const std::size_t node_index : {0, 1, 2}) {
    EXPECT_FALSE(is_stored());
    EXPECT_TRUE(needs_repetition(get_context(), nodes[node_index], kRevision));
    ASSERT_TRUE(commit_transaction(plan_repetition(node_index)));
    EXPECT_TRUE(plan_repetition(node_index).empty());
  }
  EXPECT_TRUE(is_stored());
  EXPECT_FALSE(needs_repetition(get_context(), nodes[3], kRevision));
}

TEST_F(StoredEffectsTest, NoRequestWaitsForNodesThatAreDown) {
  silent_nodes = {2, 3};
  advance_time(policy.node_timeout);
  EXPECT_FALSE(is_stored());
  ASSERT_TRUE(commit_transaction(plan_repetition(0)));
  EXPECT_TRUE(is_stored());
  silent_nodes = {0, 1, 2, 3};
  advance_time(policy.node_timeout);
  EXPECT_TRUE(is_effect_stored(get_context(), get_successor(kRevision)));
}

TEST_F(StoredEffectsTest, RepetitionIsNoReportOfTheStoresAndADelayedOneChangesNothing) {
  ASSERT_TRUE(commit_transaction(plan_repetition(0)));
  EXPECT_EQ(state.get_store(nodes[0].stores[0].store_id).repeated_report_count, 0);
  --nodes[1].heartbeat_number;
  EXPECT_TRUE(plan_repetition(1).empty());
}

TEST_F(StoredEffectsTest, FewNodesOfALargeClusterRepeatTheirHeartbeats) {
  add_nodes(396);
  int repetition_count = 0;
  for (api::Heartbeat& node : nodes) {
    node.instance_id = random();
    repetition_count += needs_repetition(get_context(), node, kRevision);
  }
  EXPECT_THAT(repetition_count, testing::AllOf(testing::Ge(4), testing::Le(32)));
}

}  // namespace
}  // namespace keel::controller
