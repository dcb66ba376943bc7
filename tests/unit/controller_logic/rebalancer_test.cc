#include "control_plane/controller/logic/repair/replacement.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

constexpr std::uint64_t kCapacityIops = 200'000;

class RebalancerTest : public PlannerTest {
 protected:
  // Creates a volume that sends its whole reservation, as writes, to a stripe on node 0.
  void create_skewed_volume(const std::string& name, std::uint64_t reservation_iops) {
    const VolumeRecord& volume =
        create_volume({name, kGiB, "standard", reservation_iops, 1'000'000, 8 * kGiB, 1, 16});
    for (const auto& [member_id, member] : get_store(0).members)
      if (member.volume_id == volume.volume_id && member.role == MemberRole::kReplica)
        hot_stripe_indexes[name] = member.stripe_index;
  }

  void update_demands() {
    for (api::Heartbeat& node : nodes) node.stores[0].demand = {};
    for (const auto& [name, stripe_index] : hot_stripe_indexes) {
      const VolumeRecord& volume = state.get_volume(name);
      for (const Member& member : std::span{volume.stripes[stripe_index].members}.first(2)) {
        ReservedDemand& demand = nodes[get_node_index(member.store_id)].stores[0].demand;
        demand.demand_iops += volume.qos.reservation_iops;
        demand.served_iops = std::min(demand.demand_iops, kCapacityIops);
        demand.unmet_iops = demand.demand_iops - demand.served_iops;
        demand.busiest_members.push_back({member.member_id, volume.qos.reservation_iops});
      }
    }
  }

  // Returns the number of members that were replaced.
  std::size_t run_cluster(Duration duration) {
    std::size_t move_count = 0;
    for (const TimePoint end = now + duration; now < end;) {
      update_demands();
      for (const wire::Lease& lease : run_planner(1s)) {
        for (const wire::StripeGrant& grant : lease.stripes)
          move_count += grant.capability.has_candidate();
        if (has_repair_work(get_context(), *state.find_volume(lease.volume_id)))
          finish_repair(lease);
        expect_distinct_domains(*state.find_volume(lease.volume_id));
      }
    }
    return move_count;
  }

  const StoreEntry& get_store(std::size_t node_index) const {
    return state.get_store(nodes[node_index].stores[0].store_id);
  }

  std::map<std::string, std::uint32_t> hot_stripe_indexes;
};

TEST_F(RebalancerTest, OverloadEndsWithFewMovesAndDoesNotReturn) {
  add_nodes(8);
  for (int index = 0; index < 10; ++index) create_skewed_volume(std::to_string(index), 40'000);
  EXPECT_EQ(run_cluster(policy.rebalance_delay - 1s), 0);
  EXPECT_GE(get_status().overloaded_shard_count, 1);
  EXPECT_THAT(run_cluster(1min), testing::AllOf(testing::Ge(5), testing::Le(7)));
  EXPECT_EQ(get_status().overloaded_shard_count, 0);
  EXPECT_EQ(run_cluster(11min), 0);
  expect_bookings_within_capacity();
}

TEST_F(RebalancerTest, FullyBookedClusterExchangesBusyMembersForQuietOnes) {
  add_nodes(8);
  for (int index = 0; index < 10; ++index) create_skewed_volume(std::to_string(index), 40'000);
  fill_cluster({"quiet", kGiB, "performance"});
  run_cluster(3min);
  EXPECT_EQ(get_status().overloaded_shard_count, 0);
  EXPECT_EQ(run_cluster(11min), 0);
  // Members of unequal size cannot be exchanged exactly: a replica and a witness of 2,500 remain.
  for (const StoreId store_id : state.get_store_ids())
    EXPECT_LE(get_booked_iops(get_context(), state.get_store(store_id)), kCapacityIops + 2 * 2500);
}

TEST_F(RebalancerTest, NothingMovesWhenEveryStoreBecomesOverbooked) {
  add_nodes(8);
  fill_cluster({"quiet", kGiB, "performance"});
  for (api::Heartbeat& node : nodes) node.stores[0].capacity_iops = kCapacityIops * 45 / 100;
  EXPECT_EQ(run_cluster(15min), 0);
}

TEST_F(RebalancerTest, MovesOfALostTransactionArePlannedAgainWithinSeconds) {
  add_nodes(8);
  for (int index = 0; index < 6; ++index) create_skewed_volume(std::to_string(index), 40'000);
  update_demands();
  Rebalancer rebalancer;
  int plan_count = 0;
  for (Duration elapsed{}; elapsed < policy.rebalance_delay + 30s; elapsed += 1s) {
    advance_time(1s);
    plan_count += !rebalancer.plan_moves(get_context()).empty();
  }
  EXPECT_GE(plan_count, 9);
}

TEST_F(RebalancerTest, ShortOverloadsMoveNothing) {
  add_nodes(8);
  for (int index = 0; index < 10; ++index) create_skewed_volume(std::to_string(index), 40'000);
  decltype(hot_stripe_indexes) paused_indexes;
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(run_cluster(policy.rebalance_delay / 2), 0);
    std::swap(hot_stripe_indexes, paused_indexes);
  }
}

TEST_F(RebalancerTest, MemberThatWouldOverloadAnyDestinationStays) {
  add_nodes(4);
  create_skewed_volume("a", 90'000);
  update_demands();
  for (api::Heartbeat& node : nodes) node.stores[0].demand.demand_iops += 130'000;
  nodes[0].stores[0].demand.unmet_iops = 20'000;
  nodes[0].stores[0].demand.served_iops = kCapacityIops;
  run_planner(1min);
  EXPECT_EQ(get_status().overloaded_shard_count, 1);
  EXPECT_EQ(get_status().moving_member_count, 0);
}

TEST_F(RebalancerTest, NewNodeReceivesItsShareOnce) {
  add_nodes(4);
  for (int index = 0; index < 100; ++index)
    create_volume({std::to_string(index), (1 + index % 7) * kGiB,
                   index % 5 == 0 ? "performance" : "standard"});
  EXPECT_EQ(run_cluster(1min), 0);
  add_nodes(1);
  const std::size_t move_count = run_cluster(6min);
  EXPECT_EQ(move_count, get_store(4).members.size());
  const api::ClusterStatus status = get_status();
  EXPECT_NEAR(5.0 * get_store(4).booking.get_bytes() / status.booked_bytes, 1, 0.1);
  EXPECT_NEAR(2.5 * get_store(4).booking.get_base_iops() / status.reserved_iops, 1, 0.1);
  EXPECT_EQ(run_cluster(11min), 0);
}

TEST_F(RebalancerTest, SlowDeviceLosesItsMembersAndGetsNoneUntilItRecovers) {
  add_nodes(5);
  for (int index = 0; index < 10; ++index) create_small_volume(std::to_string(index), 4);
  const std::size_t member_count = get_store(0).members.size();
  nodes[0].stores[0].has_slow_device = true;
  EXPECT_EQ(run_cluster(policy.rebalance_delay - 1s), 0);
  EXPECT_EQ(run_cluster(3min), member_count);
  create_small_volume("new", 16);
  EXPECT_EQ(run_cluster(11min), 0);
  EXPECT_THAT(get_store(0).members, testing::IsEmpty());

  nodes[0].stores[0].has_slow_device = false;
  run_cluster(3min);
  EXPECT_GE(get_store(0).members.size(), member_count * 3 / 4);
}

TEST_F(RebalancerTest, ReplicaLeavesADeviceThatIsTooSlowToRejoin) {
  add_nodes(5);
  create_small_volume("a");
  const Member slow_member = get_stripe().members[0];
  nodes[get_node_index(slow_member.store_id)].stores[0].has_slow_device = true;
  wire::LeaseReport report = make_clean_report(attach_volume(), 1);
  report.stripes[0] = {.is_available = true};
  report.stripes[0].excluded_slots = {0};
  for (int count = 0; count < 30 && !get_stripe().candidate; ++count) {
    send_report(report);
    run_planner(1s);
  }
  EXPECT_TRUE(get_stripe().is_replacing(0));
}

TEST_F(RebalancerTest, NothingLeavesSlowDevicesIfManyAreSlow) {
  add_nodes(8);
  for (int index = 0; index < 10; ++index) create_small_volume(std::to_string(index), 8);
  for (int index = 0; index < 3; ++index) nodes[index].stores[0].has_slow_device = true;
  EXPECT_EQ(run_cluster(3min), 0);
}

TEST_F(RebalancerTest, NothingMovesIfItIsDisabledOrRedundancyIsReduced) {
  add_nodes(3);
  create_small_volume("a", 12);
  policy.is_rebalancing = false;
  add_nodes(1);
  EXPECT_EQ(run_cluster(1min), 0);
  policy.is_rebalancing = true;
  silent_nodes = {0};
  EXPECT_EQ(run_cluster(1min), 0);
  silent_nodes = {};
  EXPECT_GT(run_cluster(1min), 0);
}

TEST_F(RebalancerTest, SilentHolderIsNotFencedForAMove) {
  add_nodes(3);
  create_small_volume("a", 12);
  const wire::Lease lease = attach_volume();
  add_nodes(1);
  run_planner(policy.rebalance_delay + 1s);
  EXPECT_GT(get_status().moving_member_count, 0);
  EXPECT_TRUE(get_status().is_healthy);
  run_planner(30min);
  EXPECT_EQ(get_status().moving_member_count, 0);
  EXPECT_FALSE(send_report(make_clean_report(lease, 1)).is_fenced);
}

}  // namespace
}  // namespace keel::controller
