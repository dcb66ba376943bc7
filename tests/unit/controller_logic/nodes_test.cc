#include "control_plane/controller/logic/monitoring/maintained_stripes.h"
#include "control_plane/controller/logic/state/election.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

using api::NodeState;
using api::OfflineCause;

class NodesTest : public LogicTest {
 protected:
  // Every node has one member of the volume.
  void SetUp() override {
    add_nodes(3);
    create_small_volume("a");
  }

  api::StoreHeartbeat& get_store() { return nodes[0].stores[0]; }

  // Restarts the node with its only shard offline.
  void set_offline(std::size_t node_index, OfflineCause cause) {
    api::Heartbeat& node = nodes[node_index];
    node.offline_shards = {{0, cause, node.stores[0].endpoint, "the reason"}};
    node.stores.clear();
    restart_node(node_index);
  }
  void quarantine_store(std::size_t node_index) {
    set_offline(node_index, OfflineCause::kQuarantined);
  }

  // Adds a second process of node 0 as nodes[kCopy], with an image of its store.
  void add_copy() {
    nodes.push_back(nodes[0]);
    nodes[kCopy].instance_id = 100;
    silent_nodes.insert(kCopy);
  }

  // Sends a heartbeat, and makes the issued generation durable as a shard does.
  api::StoreDirective exchange_generation(std::size_t node_index) {
    api::StoreDirective directive = send_heartbeat(node_index).stores[0];
    std::uint64_t& generation = nodes[node_index].stores[0].generation;
    generation = std::max(generation, directive.next_generation);
    return directive;
  }

  static constexpr std::size_t kCopy = 3;
};

TEST_F(NodesTest, MemberListIsSentOnlyWhenItChanged) {
  const auto first = send_heartbeat(0).stores[0].members;
  ASSERT_TRUE(first);
  EXPECT_EQ(first->revision, state.get_revision());
  ASSERT_EQ(first->records.size(), 1);
  get_store().reconciled_revision = first->revision;
  attach_volume();
  EXPECT_FALSE(send_heartbeat(0).stores[0].members);

  // A member that a holder created lazily, and that was deleted between two heartbeats.
  const VolumeId volume_id = create_small_volume("b").volume_id;
  execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
  const auto second = send_heartbeat(0).stores[0].members;
  ASSERT_TRUE(second);
  EXPECT_EQ(second->deleted_member_ids.value().size(), 1);
}

TEST_F(NodesTest, RolledBackStoreIsRefusedWithoutAWrite) {
  get_store().generation = 5;
  send_heartbeat(0);
  const Revision revision = state.get_revision();
  get_store().generation = 4;
  ++nodes[0].instance_id;
  const api::StoreDirective directive = send_heartbeat(0).stores[0];
  EXPECT_TRUE(directive.is_refused);
  EXPECT_THAT(directive.refusal_reason, testing::HasSubstr("recorded generation=5"));
  EXPECT_FALSE(directive.members);
  EXPECT_EQ(state.get_revision(), revision);

  get_store().generation = 5;
  EXPECT_FALSE(send_heartbeat(0).stores[0].is_refused);
}

// Each schedule has 6 steps, in which either copy sends a heartbeat, with or without a restart. The
// copies have the same endpoint, so only their generations distinguish them.
TEST_F(NodesTest, NoScheduleLetsBothCopiesOfAStoreServe) {
  add_copy();
  ++nodes[0].instance_id;
  const auto initial = std::pair{state, nodes};
  std::size_t serving_schedule_count = 0;
  for (unsigned schedule = 0; schedule < 1U << 12; ++schedule) {
    std::tie(state, nodes) = initial;
    std::set<std::size_t> serving_indexes;
    for (unsigned shift = 0; shift < 12; shift += 2) {
      const std::size_t index = (schedule >> shift & 1) != 0 ? kCopy : 0;
      nodes[index].instance_id += schedule >> shift & 2;
      if (exchange_generation(index).may_start_serving) serving_indexes.insert(index);
    }
    ASSERT_LE(serving_indexes.size(), 1) << "schedule=" << schedule;
    serving_schedule_count += serving_indexes.size();
  }
  EXPECT_GT(serving_schedule_count, 0);
}

TEST_F(NodesTest, CopyAtAnotherAddressNeverDisplacesTheOriginal) {
  add_copy();
  nodes[kCopy].stores[0].endpoint.port += 100;
  EXPECT_ERROR(send_heartbeat(kCopy), kConflict, "already up");
  exchange_generation(0);
  EXPECT_TRUE(exchange_generation(0).may_start_serving);

  silent_nodes.insert(0);
  advance_time(policy.node_timeout);
  EXPECT_TRUE(exchange_generation(kCopy).is_refused);
  EXPECT_ERROR(quarantine_store(kCopy), kConflict, "no usable store");
  EXPECT_TRUE(state.get_store(get_store().store_id).is_current);
}

TEST_F(NodesTest, BlankShardIsFormattedOnlyIfNoStoreHasVanished) {
  const api::OfflineShard added{1, OfflineCause::kBlank};
  nodes[1].offline_shards = {added};
  nodes[1].has_had_store = true;
  EXPECT_TRUE(send_heartbeat(1).may_format_blank);

  set_offline(0, OfflineCause::kBlank);
  const VolumeId volume_id = state.get_volume("a").volume_id;
  execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
  restart_node(0);
  EXPECT_FALSE(send_heartbeat(0).may_format_blank);
  EXPECT_THAT(get_status().problems,
              testing::Contains("shard 0 of node \"node-0\" is offline: the reason"));
  nodes[0].offline_shards.push_back(added);
  EXPECT_FALSE(send_heartbeat(0).may_format_blank);
}

TEST_F(LogicTest, NewClusterIsHealthyAndAdmitsVolumesOnceThreeNodesHaveStores) {
  add_nodes(2);
  EXPECT_THAT(get_status().problems, testing::ElementsAre(testing::HasSubstr("the cluster has 2")));
  EXPECT_ERROR(create_small_volume("a"), kInsufficientCapacity, "3 failure domains");

  api::Heartbeat blank_node{.node_name = "node-2",
                            .instance_id = 100,
                            .heartbeat_number = 1,
                            .offline_shards = {{0, OfflineCause::kBlank}}};
  execute_plan([&](const Context& context) { return plan_heartbeat(context, blank_node); });
  EXPECT_FALSE(get_status().is_healthy);
  EXPECT_ERROR(create_small_volume("a"), kBusy, "node \"node-2\" is still formatting");

  blank_node.offline_shards.clear();
  blank_node.stores = {nodes[0].stores[0]};
  blank_node.stores[0].store_id = StoreId{100};
  blank_node.stores[0].reconciled_revision = {};
  ++blank_node.heartbeat_number;
  execute_plan([&](const Context& context) { return plan_heartbeat(context, blank_node); });
  EXPECT_TRUE(get_status().is_healthy);
  expect_distinct_domains(create_small_volume("a"));
}

TEST_F(NodesTest, QuarantinedStoreIsFormattedOnlyAfterHeartbeatsOfBothOtherMembers) {
  quarantine_store(0);
  EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
  send_new_report(1);
  EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
  send_new_report(2);
  EXPECT_TRUE(send_heartbeat(0).may_format_quarantined);
}

TEST_F(NodesTest, CommandForADeadNodePermitsNoFormat) {
  add_nodes(1);
  silent_nodes = {1};
  quarantine_store(0);
  for (const NodeState node_state : {NodeState::kDraining, NodeState::kRemoved}) {
    set_node_state(1, node_state);
    EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
    advance_time(policy.node_timeout);
    EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
  }
}

TEST_F(NodesTest, HungStorePermitsNoFormat) {
  hung_nodes = {1};
  quarantine_store(0);
  advance_time(2s);
  EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
  send_new_report(1);
  EXPECT_TRUE(send_heartbeat(0).may_format_quarantined);
}

TEST_F(NodesTest, StoreThatWentDownAfterTheQuarantinePermitsNoFormat) {
  quarantine_store(0);
  send_new_report(1);
  silent_nodes = {1};
  advance_time(policy.node_timeout);
  EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
}

TEST_F(NodesTest, MemberWithCorruptBlocksPermitsNoFormat) {
  api::StoreHeartbeat& store = nodes[1].stores[0];
  store.statistics.corrupt_member_ids = {state.get_store(store.store_id).members.begin()->first};
  quarantine_store(0);
  advance_time(2s);
  EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
}

// A store shows that it works by persisting the generation of the last reply.
TEST_F(NodesTest, StoreIsNotHungAfterTwoSlowHeartbeatsWithoutAReply) {
  silent_nodes = {0};
  for (int index = 0; index < 2; ++index) {
    advance_time(3s);
    send_heartbeat(0);
  }
  EXPECT_FALSE(list_nodes(get_context()).at(0).stores.at(0).is_hung);
  EXPECT_THAT(get_status().problems,
              testing::Contains("shard 0 of node \"node-0\" has sent no new report yet"));
  send_heartbeat(0);
  EXPECT_TRUE(list_nodes(get_context()).at(0).stores.at(0).is_hung);
}

TEST_F(NodesTest, HungStoreIsAProblemAndPreventsTheMaintenanceOfOtherNodes) {
  hung_nodes = {0};
  advance_time(policy.node_timeout);
  EXPECT_THAT(get_status().problems,
              testing::ElementsAre("shard 0 of node \"node-0\" is hung; check its device",
                                   "volume \"a\" is degraded"));
  EXPECT_TRUE(list_nodes(get_context()).at(0).stores.at(0).is_hung);
  EXPECT_ERROR(set_node_state(1, NodeState::kMaintenance), kConflict, "is down or lost");
  send_new_report(0);
  EXPECT_TRUE(get_status().is_healthy);
}

TEST_F(NodesTest, MaintenanceExplainsOnlyTheStripesOfItsNode) {
  add_nodes(1);
  set_node_state(3, NodeState::kMaintenance);
  silent_nodes = {0, 3};
  advance_time(policy.node_timeout);
  EXPECT_EQ(get_status().degraded_stripe_count, 1);
  EXPECT_EQ(count_maintained_stripes(get_context()), 0);
  set_node_state(0, NodeState::kMaintenance);
  EXPECT_EQ(count_maintained_stripes(get_context()), 1);
}

TEST_F(NodesTest, FormatOfAnAddedShardDoesNotPermitThatOfAMissingOne) {
  api::StoreHeartbeat added = get_store();
  set_offline(0, OfflineCause::kBlank);
  added.store_id = StoreId{100};
  added.endpoint.port += 100;
  nodes[0].stores = {added};
  EXPECT_FALSE(send_heartbeat(0).may_format_blank);
  EXPECT_FALSE(send_new_report(0).may_format_blank);
}

TEST_F(NodesTest, TwoQuarantinedStoresOfAStripeAreKeptUntilItsVolumeIsDeleted) {
  quarantine_store(0);
  quarantine_store(1);
  advance_time(2s);
  EXPECT_FALSE(send_heartbeat(0).may_format_quarantined);
  EXPECT_FALSE(send_heartbeat(1).may_format_quarantined);
  const VolumeId volume_id = state.get_volume("a").volume_id;
  execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
  EXPECT_TRUE(send_heartbeat(0).may_format_quarantined);
}

TEST_F(NodesTest, QuarantinedStoreOfAnUnknownNodeIsKept) {
  nodes.push_back(test::make_heartbeat(3));
  quarantine_store(3);
  advance_time(2s);
  EXPECT_FALSE(send_heartbeat(3).may_format_quarantined);
}

TEST_F(NodesTest, RecordKeepsOnlyTheShortestHolderSilences) {
  for (std::uint64_t silence_ms = 200'000; silence_ms > 0; --silence_ms)
    get_store().statistics.holder_silences.push_back({VolumeId{silence_ms}, silence_ms});
  send_heartbeat(0);
  const auto& silences =
      state.get_node("node-0").record.stores[0].heartbeat.statistics.holder_silences;
  ASSERT_EQ(silences.size(), api::kHolderSilenceCountMax);
  EXPECT_EQ(silences.front().silence_ms, 1);
}

TEST_F(NodesTest, DelayedHeartbeatChangesNothing) {
  const api::Heartbeat delayed = nodes[0];
  ++get_store().generation;
  send_heartbeat(0);
  EXPECT_TRUE(plan_heartbeat(get_context(), delayed).empty());
  EXPECT_FALSE(build_heartbeat_reply(get_context(), delayed).stores[0].is_refused);
}

TEST_F(NodesTest, StoreReturnsAfterItsNodeRanWithAnEmptyDevice) {
  const api::StoreHeartbeat original = get_store();
  wipe_node(0);
  EXPECT_EQ(get_status().degraded_stripe_count, 1);
  get_store() = original;
  restart_node(0);
  EXPECT_TRUE(get_status().is_healthy);
}

TEST_F(NodesTest, ForeignStoresAndDuplicateNamesAreConflicts) {
  nodes.push_back(test::make_heartbeat(3));
  nodes[3].stores[0].reconciled_revision = Revision{1};
  EXPECT_ERROR(send_heartbeat(3), kConflict, "did not issue");
  nodes[3].stores[0] = get_store();
  EXPECT_ERROR(send_heartbeat(3), kConflict, "belongs to node \"node-0\"");

  nodes[3] = test::make_heartbeat(3);
  nodes[3].node_name = "node-0";
  nodes[3].instance_id = 9;
  EXPECT_ERROR(send_heartbeat(3), kConflict, "unique name");
  nodes[0].failure_domain = "rack";
  EXPECT_ERROR(send_heartbeat(0), kConflict, "drain it");
  nodes[1].stores[0].capacity_iops = 0;
  EXPECT_ERROR(send_heartbeat(1), kInvalidArgument, "capacity_iops");
}

TEST_F(NodesTest, RestoredDatabaseNeverAcceptsAStoreWithNewerMembers) {
  const ClusterState backup = state;
  create_small_volume("b");
  const auto members = send_heartbeat(0).stores[0].members;
  ASSERT_TRUE(members);
  get_store().reconciled_revision = members->revision;

  state = backup;
  silent_nodes = {0};
  advance_time(10s);
  ASSERT_GT(state.get_revision(), members->revision);
  EXPECT_ERROR(send_heartbeat(0), kConflict, "did not issue");
}

TEST_F(NodesTest, DrainAndRemovalRefuseToLoseRedundancy) {
  EXPECT_ERROR(set_node_state(0, NodeState::kDraining), kConflict, "add a node first");
  EXPECT_ERROR(set_node_state(0, NodeState::kRemoved), kConflict, "keel node drain");
}

TEST_F(NodesTest, RemovedNodeRejoinsOnlyWithEmptyDevices) {
  add_nodes(1);
  set_node_state(3, NodeState::kRemoved);
  EXPECT_EQ(list_nodes(get_context()).size(), 3);
  EXPECT_ERROR(send_heartbeat(3), kConflict, "is removed");
  wipe_node(3);
  EXPECT_EQ(get_status().up_node_count, 4);
}

TEST_F(NodesTest, RemovedNodeWithoutAnOnlineStoreStaysRemoved) {
  for (const OfflineCause cause : {OfflineCause::kBlank, OfflineCause::kFailed}) {
    add_nodes(1);
    const std::size_t index = nodes.size() - 1;
    api::StoreHeartbeat store = nodes[index].stores[0];
    set_offline(index, cause);
    set_node_state(index, NodeState::kRemoved);
    EXPECT_ERROR(send_heartbeat(index), kConflict, "is removed");
    EXPECT_ERROR(restart_node(index), kConflict, "is removed");

    store.store_id = StoreId{random()};  // The operator formats the shard.
    nodes[index].stores = {store};
    nodes[index].offline_shards.clear();
    send_heartbeat(index);
    EXPECT_EQ(state.get_node(nodes[index].node_name).record.state, NodeState::kActive);
  }
}

TEST_F(NodesTest, RemovedNodeThatRestartsWithBlankDisksFormatsThem) {
  add_nodes(1);
  set_node_state(3, NodeState::kRemoved);
  set_offline(3, OfflineCause::kBlank);
  nodes[3].has_had_store = true;
  EXPECT_TRUE(send_heartbeat(3).may_format_blank);
}

TEST_F(NodesTest, HealthNeedsAConfirmationThatIsNewerThanARestart) {
  const wire::LeaseReport report = make_clean_report(attach_volume(), 1);
  send_report(report);
  EXPECT_TRUE(get_status().is_healthy);
  restart_node(0);
  EXPECT_THAT(get_status().problems, testing::ElementsAre("volume \"a\" is unconfirmed"));
  send_report(report);
  advance_time(2 * policy.holder_timeout);
  EXPECT_EQ(get_status().unconfirmed_stripe_count, 1);
  send_report(make_clean_report(get_lease(), 2));
  EXPECT_TRUE(get_status().is_healthy);
}

TEST_F(NodesTest, SilentNodesDegradeAndThenDisableAStripe) {
  silent_nodes = {0};
  advance_time(policy.node_timeout);
  EXPECT_THAT(get_status().problems,
              testing::ElementsAre("node \"node-0\" is down", "volume \"a\" is degraded"));
  silent_nodes = {0, 1};
  advance_time(policy.node_timeout);
  EXPECT_EQ(get_status().unavailable_stripe_count, 1);
}

TEST_F(LogicTest, FollowerTakesOverOnlyFromASilentLeader) {
  Election first("first");
  Election second("second");
  const auto run_seconds = [&](std::initializer_list<Election*> elections, int second_count) {
    for (; second_count > 0; --second_count, now += 1s)
      for (Election* election : elections)
        execute_plan(std::bind_front(&Election::plan_election, election));
  };
  run_seconds({&first, &second}, 20);
  EXPECT_TRUE(first.is_leader(state));
  run_seconds({&second}, Election::kLeaderTimeout / 1s - 1);
  state.restart_observation(now);
  run_seconds({&second}, Election::kLeaderTimeout / 1s - 1);
  EXPECT_TRUE(first.is_leader(state));
  run_seconds({&second}, 2);
  run_seconds({&first, &second}, 20);
  EXPECT_TRUE(second.is_leader(state));
}

}  // namespace
}  // namespace keel::controller
