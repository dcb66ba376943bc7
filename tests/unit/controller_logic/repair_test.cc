#include "control_plane/controller/logic/placement/capacity.h"
#include "support/witness_slot.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using api::NodeState;

class RepairTest : public PlannerTest {
 protected:
  // Creates and attaches volume "a", and reports it as not clean.
  wire::LeaseReport attach_degraded_volume() {
    create_small_volume("a");
    wire::LeaseReport report = make_clean_report(attach_volume(), 1);
    report.stripes[0].is_clean = false;
    send_report(report);
    return report;
  }

  std::size_t get_slot_node(std::uint32_t slot) {
    return get_node_index(get_stripe().members[slot].store_id);
  }
  HolderKind get_holder_kind() { return state.get_volume("a").lease.holder_kind; }
};

TEST_F(RepairTest, WipedNodeOfThreeIsRebuiltOntoItsNewStore) {
  add_nodes(3);
  create_small_volume("a", 6);
  wipe_node(0);
  run_planner();
  const auto members = send_heartbeat(0).stores[0].members;
  ASSERT_TRUE(members);
  ASSERT_EQ(members->records.size(), 6);
  for (const MemberRecord& record : members->records) {
    const Candidate& candidate =
        state.get_volume("a").stripes[record.stripe_index].candidate.value();
    EXPECT_EQ(record.role == MemberRole::kWitness, candidate.replaced_slot == kWitnessSlot);
  }
  repair_until([&] { return get_status().is_healthy; });
}

TEST_F(RepairTest, ReplacedMemberStaysOnItsStoreUntilTheHolderHasTheAnswer) {
  add_nodes(4);
  create_small_volume("a");
  const wire::Lease lease = attach_volume();
  const Member replaced = get_stripe().members[0];
  set_node_state(get_slot_node(0), NodeState::kDraining);
  run_planner();
  wire::LeaseReport report = make_clean_report(lease, 1);
  report.stripes[0].swap_membership_version = get_stripe().membership_version;
  send_report(report);
  ASSERT_NE(get_stripe().members[0].member_id, replaced.member_id);
  EXPECT_TRUE(state.get_store(replaced.store_id).members.contains(replaced.member_id));
  send_report(make_clean_report(lease, 2));
  EXPECT_TRUE(state.get_store(replaced.store_id).members.empty());
}

TEST_F(RepairTest, RebuildsAreSpreadAndBoundedPerStore) {
  policy.rebuilds_per_store = 2;
  add_nodes(10);
  for (int index = 0; index < 60; ++index) create_small_volume(std::to_string(index), 4);
  wipe_node(0);
  run_planner();
  std::size_t target_count = 0;
  for (const StoreId store_id : state.get_store_ids()) {
    const StoreEntry& store = state.get_store(store_id);
    EXPECT_LE(store.incoming_rebuild_count, 2);
    EXPECT_LE(store.outgoing_rebuild_count, 2);
    target_count += store.incoming_rebuild_count > 0;
  }
  EXPECT_GE(target_count, 8);
  repair_until([&] { return get_status().is_healthy; });
}

TEST_F(RepairTest, SilentNodeIsReplacedAfterTheTimeoutUnlessItReturns) {
  add_nodes(4);
  create_small_volume("a");
  const std::size_t node_index = get_slot_node(0);
  silent_nodes = {node_index};
  run_planner(policy.replacement_timeout - 1s);
  EXPECT_FALSE(get_stripe().candidate);
  run_planner(1s);
  ASSERT_TRUE(get_stripe().candidate);
  EXPECT_EQ(get_stripe().candidate->replaced_slot, 0);

  state.restart_observation(now);
  run_planner(1s);
  EXPECT_TRUE(get_stripe().candidate);
  restart_node(node_index);
  run_planner();
  EXPECT_FALSE(get_stripe().candidate);
}

// A replica's new failure domain changes what the other members of its stripe have booked.
TEST_F(RepairTest, DrainOfANearlyFullClusterOverbooksNoStore) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    state = {};
    nodes.clear();
    planner = RepairPlanner{"leader"};
    policy.is_rebalancing = false;
    random.seed(seed);
    add_nodes(6);
    fill_cluster({.name = "a", .size_bytes = 100 * kGiB, .stripe_count = 1});
    for (int count = 0; count < 4; ++count) {
      const VolumeId volume_id = state.get_volumes().begin()->second->volume_id;
      execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
    }
    set_node_state(0, api::NodeState::kDraining);
    for (int count = 0; count < 20; ++count)
      for (const wire::Lease& lease : run_planner(1s)) finish_repair(lease);
    SCOPED_TRACE(seed);
    expect_bookings_within_capacity();
  }
}

TEST_F(RepairTest, CandidateLeavesAHungStore) {
  add_nodes(5);
  create_small_volume("a");
  set_node_state(get_slot_node(0), api::NodeState::kDraining);
  run_planner();
  const StoreId hung_id = get_stripe().candidate.value().member.store_id;
  hung_nodes = {get_node_index(hung_id)};
  run_planner(policy.holder_timeout + 1s);
  EXPECT_NE(get_stripe().candidate.value().member.store_id, hung_id);
}

TEST_F(RepairTest, ControlPlaneOutageReplacesNothingAndFencesNobody) {
  add_nodes(4);
  attach_degraded_volume();
  run_planner(policy.holder_timeout - 2s);
  now += 1h;
  state.restart_observation(now);
  silent_nodes = {get_slot_node(0)};
  run_planner(2s);
  silent_nodes.clear();
  run_planner(policy.holder_timeout / 3);
  EXPECT_FALSE(get_stripe().candidate);
  EXPECT_EQ(get_holder_kind(), HolderKind::kClient);
}

TEST_F(RepairTest, LostMemberIsReplacedAtOnceEvenOnItsOwnFullStore) {
  add_nodes(3);
  create_volume({.name = "a", .size_bytes = 950 * kGiB, .stripe_count = 1});
  wire::LeaseReport report = make_clean_report(attach_volume(), 1);
  report.stripes[0].lost_member_ids = {get_stripe().members[1].member_id};
  send_report(report);
  run_planner();
  ASSERT_TRUE(get_stripe().candidate);
  EXPECT_EQ(get_stripe().candidate->replaced_slot, 1);
  EXPECT_EQ(get_stripe().candidate->member.store_id, get_stripe().members[1].store_id);
}

TEST_F(RepairTest, LossInAFullyBookedClusterUsesTheSpaceBookedForWitnesses) {
  add_nodes(4);
  fill_cluster({.name = "v", .size_bytes = 40 * kGiB, .stripe_count = 1});
  silent_nodes.insert(0);
  advance_time(policy.replacement_timeout);
  repair_until([&] {
    return std::ranges::any_of(state.get_store_ids(), [&](StoreId store_id) {
      const StoreEntry& store = state.get_store(store_id);
      EXPECT_LE(store.booking.get_base_bytes(), get_bookable_bytes(policy, store));
      return store.booking.get_base_bytes() + 100 * kGiB > get_bookable_bytes(policy, store);
    });
  });
}

TEST_F(RepairTest, CandidateOnADeadStoreMovesElsewhere) {
  add_nodes(5);
  create_small_volume("a");
  set_node_state(get_slot_node(0), NodeState::kDraining);
  run_planner();
  const StoreId first_store_id = get_stripe().candidate.value().member.store_id;
  silent_nodes = {get_node_index(first_store_id)};
  run_planner(policy.holder_timeout);
  EXPECT_NE(get_stripe().candidate.value().member.store_id, first_store_id);
}

TEST_F(RepairTest, LossPreemptsADrain) {
  add_nodes(5);
  create_small_volume("a");
  set_node_state(get_slot_node(0), NodeState::kDraining);
  run_planner();
  wipe_node(get_slot_node(1));
  run_planner();
  EXPECT_EQ(get_stripe().candidate.value().replaced_slot, 1);
}

TEST_F(RepairTest, StripeWithOneReachableMemberIsLeftAlone) {
  add_nodes(5);
  create_small_volume("a");
  silent_nodes = {get_slot_node(0), get_slot_node(1)};
  EXPECT_TRUE(run_planner(policy.replacement_timeout + 5s).empty());
  EXPECT_FALSE(get_stripe().candidate);
}

TEST_F(RepairTest, DrainEmptiesANodeWhichCanThenBeRemoved) {
  add_nodes(4);
  for (int index = 0; index < 10; ++index) create_small_volume(std::to_string(index), 4);
  set_node_state(0, NodeState::kDraining);
  EXPECT_FALSE(get_status().is_healthy);
  repair_until([&] { return get_status().is_healthy; });
  set_node_state(0, NodeState::kRemoved);
  EXPECT_TRUE(get_status().is_healthy);
}

// The only free node has room for the replica or for the witness, but not for both bookings.
TEST_F(RepairTest, DrainCancelsAWaitingMoveThatHasBookedItsOnlyTarget) {
  add_nodes(4);
  create_volume({.name = "a",
                 .size_bytes = 1 << 20,
                 .reservation_iops = nodes[0].stores[0].capacity_iops * 11 / 20,
                 .limit_iops = 10'000'000,
                 .limit_bytes_per_second = std::uint64_t{1} << 36,
                 .stripe_count = 1});
  VolumeRecord volume = state.get_volume("a");
  const Context context = get_context();
  ASSERT_NE(Placer(context).plan_move(volume, 0, 1, [](const auto&) { return true; }), nullptr);
  ASSERT_TRUE(commit_transaction({state.make_write(std::move(volume))}));

  const StoreId drained_id = get_stripe().members[kWitnessSlot].store_id;
  set_node_state(get_node_index(drained_id), NodeState::kDraining);
  repair_until([&] { return get_stripe().members[kWitnessSlot].store_id != drained_id; });
}

TEST_F(RepairTest, RemovalOfADownNodeReplacesItsMembersAtOnce) {
  add_nodes(4);
  create_small_volume("a", 4);
  silent_nodes = {0};
  advance_time(policy.node_timeout);
  set_node_state(0, NodeState::kRemoved);
  repair_until([&] { return get_status().is_healthy; });
}

TEST_F(RepairTest, DetachedVolumeIsHeldOnlyWhileThereIsWork) {
  add_nodes(3);
  wire::LeaseReport report = attach_degraded_volume();
  report.is_releasable = true;
  silent_nodes = {0};
  advance_time(policy.node_timeout);
  detach_volume(report);
  EXPECT_TRUE(run_planner(1min).empty());

  restart_node(0);
  const std::vector<wire::Lease> leases = run_planner(1s);
  ASSERT_EQ(leases.size(), 1);
  finish_repair(leases[0]);
  EXPECT_TRUE(run_planner(3s).empty());

  // New work before the engine has released the lease must not start that epoch a second time.
  wipe_node(0);
  EXPECT_TRUE(run_planner(5s).empty());
  EXPECT_GT(run_planner(20s).at(0).lease_epoch, leases[0].lease_epoch);
}

TEST_F(RepairTest, CorruptionInADetachedVolumeIsInspected) {
  add_nodes(3);
  create_small_volume("a");
  nodes[get_slot_node(0)].stores[0].statistics.corrupt_member_ids = {
      get_stripe().members[0].member_id};
  EXPECT_TRUE(run_planner(2s).at(0).stripes[0].needs_inspection);
  EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr("corrupt blocks")));
}

// A node that has restarted finds all of them at once, and no repair succeeds.
TEST_F(RepairTest, MemberThatIsNoNewerThanIrreparableOnesIsInspected) {
  add_nodes(3);
  for (int index = 0; index < 100; ++index) create_small_volume(fmt::format("volume-{}", index));
  api::StoreHeartbeat& store = nodes[0].stores[0];
  const auto& members = state.get_store(store.store_id).members;
  for (const auto& [member_id, record] : members)
    store.statistics.corrupt_member_ids.push_back(member_id);
  ASSERT_EQ(members.size(), 100);

  std::set<VolumeId> inspected_ids;
  for (int count = 0; count < 120; ++count) {
    for (const wire::Lease& lease : run_planner(1s))
      if (lease.stripes[0].needs_inspection) inspected_ids.insert(lease.volume_id);
  }
  EXPECT_EQ(inspected_ids.size(), 100);
}

TEST_F(RepairTest, MemberThatAFullListMayOmitIsInspected) {
  add_nodes(3);
  create_small_volume("a");
  const MemberId member_id = get_stripe().members[0].member_id;
  std::vector<MemberId>& corrupt_ids =
      nodes[get_slot_node(0)].stores[0].statistics.corrupt_member_ids;
  corrupt_ids.assign(api::kCorruptMemberCountMax, MemberId{});
  EXPECT_TRUE(run_planner(2s).empty());

  corrupt_ids.push_back(member_id);
  EXPECT_TRUE(run_planner(2s).at(0).stripes[0].needs_inspection);
  EXPECT_THAT(get_status().problems, testing::Contains(testing::HasSubstr("corrupt blocks")));
}

TEST_F(RepairTest, AttachPreemptsARepairWithoutForce) {
  add_nodes(3);
  detach_volume(attach_degraded_volume());
  const wire::Lease repair_lease = run_planner(1s).at(0);
  EXPECT_TRUE(attach_volume().is_takeover);
  EXPECT_TRUE(send_report(make_clean_report(repair_lease, 1)).is_fenced);
  EXPECT_TRUE(run_planner().empty());
}

TEST_F(RepairTest, LeaseIsTakenOnlyFromAHolderThatStoppedReporting) {
  add_nodes(3);
  const wire::LeaseReport report = attach_degraded_volume();
  for (int round = 0; round < 20; ++round) {
    run_planner(10s);
    ASSERT_FALSE(send_report(report).is_fenced);
  }
  EXPECT_EQ(run_planner(policy.holder_timeout).size(), 1);
  EXPECT_TRUE(send_report(report).is_fenced);
  // The volume has not moved, so its holder may have it back after a restart.
  EXPECT_GT(attach_volume({"a", "host", false, report.lease_epoch}).lease_epoch,
            report.lease_epoch);
}

TEST_F(RepairTest, ReportRequestsInEveryPlanDoNotPreventARebuild) {
  policy.holder_timeout = 0s;
  add_nodes(4);
  const wire::LeaseReport report = attach_degraded_volume();
  set_node_state(get_slot_node(0), NodeState::kDraining);
  for (int plan_count = 0; plan_count < 2; ++plan_count) {
    commit_transaction(planner.plan_repairs(get_context()).transaction);
    EXPECT_EQ(state.get_volume("a").lease.is_report_requested, plan_count == 0);
    ASSERT_FALSE(send_report(report).is_fenced);
  }
  EXPECT_TRUE(get_stripe().candidate.has_value());
}

TEST_F(RepairTest, SilentHolderOfACleanVolumeKeepsItsLease) {
  add_nodes(3);
  create_small_volume("a");
  attach_volume();
  run_planner(5min);
  EXPECT_EQ(get_holder_kind(), HolderKind::kClient);
  EXPECT_TRUE(get_status().is_healthy);
}

TEST_F(RepairTest, NewLeaderTakesANewEpoch) {
  add_nodes(3);
  detach_volume(attach_degraded_volume());
  const LeaseEpoch first_epoch = run_planner(1s).at(0).lease_epoch;
  planner = RepairPlanner("successor");
  EXPECT_TRUE(run_planner().empty());
  EXPECT_GT(run_planner(1s).at(0).lease_epoch, first_epoch);
}

}  // namespace
}  // namespace keel::controller
