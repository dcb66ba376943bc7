#include "control_plane/controller/logic/repair/nodes.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using GivenUpMembersTest = PlannerTest;

TEST_F(GivenUpMembersTest, DelayedHeartbeatOfAnEarlierProcessGivesUpNoStore) {
  add_nodes(3);
  const api::Heartbeat delayed_heartbeat = nodes[0];
  wipe_node(0);
  advance_time(2s);
  create_small_volume("a");
  silent_nodes.insert(0);
  execute_plan([&](const Context& context) { return plan_heartbeat(context, delayed_heartbeat); });
  run_planner(10s);
  for (const Member& member : get_stripe().members) EXPECT_FALSE(member.is_given_up);
}

TEST_F(GivenUpMembersTest, FormattedStoreIsGivenUpOnceItsSuccessorServes) {
  add_nodes(3);
  create_small_volume("a");
  wipe_node(get_node_index(get_stripe().members[0].store_id));
  run_planner(1s);
  EXPECT_TRUE(get_stripe().members[0].is_given_up);
}

}  // namespace
}  // namespace keel::controller
