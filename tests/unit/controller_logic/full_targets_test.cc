#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

// With overcommitted space, or other files on its file system, a store without bookings may be
// full.
class FullTargetTest : public PlannerTest {
 protected:
  void fill_store(std::size_t node_index) {
    api::StoreHeartbeat& store = nodes[node_index].stores[0];
    store.used_bytes = store.capacity_bytes;
    send_new_report(node_index);
  }
};

TEST_F(FullTargetTest, CandidateLeavesAFullStoreAndWaitsForSpace) {
  add_nodes(3);
  create_small_volume("a");
  add_nodes(2);
  const auto get_target = [&] {
    return get_node_index(get_stripe().candidate.value().member.store_id);
  };
  set_node_state(get_node_index(get_stripe().members[0].store_id), api::NodeState::kDraining);
  run_planner();
  const std::size_t first_index = get_target();
  fill_store(first_index);
  run_planner(1s);
  ASSERT_NE(get_target(), first_index);

  fill_store(get_target());
  run_planner(1s);
  EXPECT_FALSE(get_stripe().candidate);
  EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr("unbooked space")));
  nodes[first_index].stores[0].used_bytes = 0;
  run_planner(1s);
  EXPECT_EQ(get_target(), first_index);
}

TEST_F(FullTargetTest, RebalancerMovesNoReplicaToAFullStore) {
  add_nodes(3);
  for (int index = 0; index < 30; ++index) create_small_volume(std::to_string(index));
  add_nodes(1);
  const StoreEntry& store = state.get_store(nodes[3].stores[0].store_id);
  run_planner(policy.rebalance_delay + 5s);
  ASSERT_GT(store.booking.get_replica_count(), 0);
  fill_store(3);
  run_planner(1s);
  for (int count = 0; count < 15; ++count) {
    ASSERT_EQ(store.booking.get_replica_count(), 0);
    run_planner(1s);
  }
}

}  // namespace
}  // namespace keel::controller
