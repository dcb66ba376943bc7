#include "control_plane/controller/logic/repair/absent_members.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using api::NodeState;
using testing::HasSubstr;

// The first replica of the volume "a" is on the disk under test.
class FailedDiskTest : public PlannerTest {
 protected:
  FailedDiskTest() {
    policy.is_rebalancing = false;
    add_nodes(5);
    create_small_volume("a");
    node_index_ = get_node_index(get_stripe().members[0].store_id);
  }

  void close_store(api::OfflineCause cause = api::OfflineCause::kFailed) {
    closed_store_ = std::exchange(nodes[node_index_].stores, {}).at(0);
    nodes[node_index_].offline_shards = {{.cause = cause, .endpoint = closed_store_.endpoint}};
    send_heartbeat(node_index_);
  }

  void open_store(const api::StoreHeartbeat& store) {
    nodes[node_index_].stores = {store};
    nodes[node_index_].offline_shards.clear();
    send_heartbeat(node_index_);
  }

  // Returns the state of a new store at the endpoint of the closed one.
  NodeState open_new_store() {
    api::StoreHeartbeat store = closed_store_;
    store.store_id = StoreId{random()};
    open_store(store);
    return state.get_store(store.store_id).node_state;
  }

  void set_shard_state(NodeState shard_state) {
    execute_plan([&](const Context& context) {
      return plan_shard_state(context, nodes[node_index_].node_name, std::array{0u}, shard_state);
    });
  }

  // Replaces the shard's store, and returns the heartbeat of the process from before that.
  api::Heartbeat replace_store() {
    api::Heartbeat previous = nodes[node_index_];
    wipe_node(node_index_);
    return previous;
  }

  void send_delayed_heartbeat(api::Heartbeat heartbeat) {
    std::swap(nodes[node_index_], heartbeat);
    send_heartbeat(node_index_);
    EXPECT_TRUE(state.get_store(nodes[node_index_].stores.at(0).store_id).is_current);
    nodes[node_index_] = std::move(heartbeat);
  }

  NodeState get_shard_state() const {
    return state.get_store(nodes[node_index_].stores.at(0).store_id).node_state;
  }

  std::size_t node_index_ = 0;
  api::StoreHeartbeat closed_store_;
};

TEST_F(FailedDiskTest, TakeoverStopsWaitingForAStoreThatOpensButCannotBeWritten) {
  wire::LeaseReport report = make_clean_report(attach_volume(), 1);
  report.stripes[0].is_available = false;
  report.stripes[0].awaited_member = {.member_id = get_stripe().members[0].member_id,
                                      .last_sequence = Sequence{1}};
  close_store();
  send_report(report);
  EXPECT_THAT(describe_takeover_wait(get_context(), get_stripe()).value(), HasSubstr("its disk"));
  for (const TimePoint end = now + policy.replacement_timeout; now < end;) {
    ASSERT_TRUE(get_stripe().abandoned_members.empty());
    ++closed_store_.generation;  // A write whose flush has failed may be readable.
    open_store(closed_store_);
    close_store();
    for (int count = 0; count < 6; ++count) {
      ++report.report_number;
      if (get_stripe().abandoned_members.empty()) send_report(report, state.get_revision());
      run_planner(10s);
    }
  }
  EXPECT_TRUE(get_stripe().members[0].is_given_up);
  EXPECT_EQ(get_stripe().abandoned_members.size(), 1);
}

TEST_F(FailedDiskTest, OnlyTheFirstReturnOfAFailedStoreCancelsItsRebuild) {
  const auto fail_store = [&] {
    close_store();
    run_planner(1s);
    const MemberId candidate_id = get_stripe().candidate.value().member.member_id;
    open_store(closed_store_);
    run_planner(2s);
    return candidate_id;
  };
  fail_store();
  EXPECT_FALSE(get_stripe().candidate);
  const MemberId candidate_id = fail_store();
  EXPECT_EQ(fail_store(), candidate_id);
  repair_until([&] { return get_stripe().members[0].member_id == candidate_id; });
}

TEST_F(FailedDiskTest, FailedStoreGetsNoMembersUntilItsNodeRestarts) {
  const StoreEntry& store = state.get_store(nodes[node_index_].stores[0].store_id);
  close_store();
  repair_until([&] { return get_stripe().members[0].store_id != store.get_id(); });
  open_store(closed_store_);
  advance_time(1min);
  for (int index = 0; index < 30; ++index) create_small_volume(std::to_string(index));
  ASSERT_EQ(store.count_members(), 0);
  policy.is_rebalancing = true;
  run_planner(policy.rebalance_delay + 30s);
  ASSERT_EQ(store.count_members(), 0);
  restart_node(node_index_);
  run_planner(policy.rebalance_delay + 30s);
  EXPECT_GT(store.count_members(), 0);
}

TEST_F(FailedDiskTest, SlowOpeningAfterARestartIsNoRepeatedFailure) {
  for (int count = 0; count < 3; ++count) {
    ++nodes[node_index_].instance_id;
    close_store();
    run_planner(1s);
    EXPECT_TRUE(get_stripe().candidate);
    open_store(closed_store_);
    run_planner(2s);
    EXPECT_FALSE(get_stripe().candidate);
  }
}

TEST_F(FailedDiskTest, NewStoreOfADrainedShardIsDrainedUntilItsActivation) {
  set_shard_state(NodeState::kDraining);
  close_store(api::OfflineCause::kQuarantined);
  advance_time(5s);
  EXPECT_EQ(open_new_store(), NodeState::kDraining);
  wipe_node(node_index_);
  EXPECT_EQ(get_shard_state(), NodeState::kDraining);

  set_shard_state(NodeState::kActive);
  close_store();
  EXPECT_EQ(open_new_store(), NodeState::kActive);
}

TEST_F(FailedDiskTest, ActivationAfterADelayedHeartbeatAppliesToTheNewStore) {
  const api::Heartbeat delayed = replace_store();
  set_shard_state(NodeState::kDraining);
  send_delayed_heartbeat(delayed);
  set_shard_state(NodeState::kActive);
  send_heartbeat(node_index_);
  EXPECT_EQ(get_shard_state(), NodeState::kActive);
}

TEST_F(FailedDiskTest, DrainAfterADelayedHeartbeatAppliesToTheNewStore) {
  send_delayed_heartbeat(replace_store());
  set_shard_state(NodeState::kDraining);
  send_heartbeat(node_index_);
  EXPECT_EQ(get_shard_state(), NodeState::kDraining);
}

TEST_F(FailedDiskTest, NewStoreDoesNotInheritAnEndedDrainThroughADelayedHeartbeat) {
  set_shard_state(NodeState::kDraining);
  const api::Heartbeat delayed = replace_store();
  set_shard_state(NodeState::kActive);
  send_delayed_heartbeat(delayed);
  wipe_node(node_index_);
  EXPECT_EQ(get_shard_state(), NodeState::kActive);
}

TEST_F(FailedDiskTest, ActivationKeepsTheDrainOfAFormerStoreAtAnotherEndpoint) {
  set_shard_state(NodeState::kDraining);
  const api::StoreHeartbeat drained_store = nodes[node_index_].stores.at(0);
  ++nodes[node_index_].stores.at(0).endpoint.port;
  nodes[node_index_].stores.at(0).store_id = StoreId{random()};
  send_heartbeat(node_index_);
  set_shard_state(NodeState::kActive);
  open_store(drained_store);
  EXPECT_EQ(get_shard_state(), NodeState::kDraining);
}

TEST_F(FailedDiskTest, NewShardDoesNotInheritTheDrainOfADeletedOne) {
  set_shard_state(NodeState::kDraining);
  close_store();
  nodes[node_index_].offline_shards.clear();
  send_heartbeat(node_index_);
  nodes[node_index_].offline_shards = {{.endpoint = closed_store_.endpoint}};
  send_heartbeat(node_index_);
  EXPECT_EQ(open_new_store(), NodeState::kActive);
}

}  // namespace
}  // namespace keel::controller
