// A repair that makes no progress must not keep others from starting.

#include "control_plane/controller/logic/volumes/volume_update.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

class StalledRepairsTest : public PlannerTest {
 protected:
  // Plans for `duration`, and releases each lease that the planner stops. No repair finishes.
  void run_engine(Duration duration, bool is_copying = false) {
    for (const TimePoint end = now + duration; now < end;) {
      for (api::Heartbeat& node : nodes) {
        node.stores[0].statistics.synced_bytes += is_copying;
        node.stores[0].statistics.sync_sent_bytes += is_copying;
      }
      const std::vector<wire::Lease> leases = run_planner(1s);
      for (const VolumeId volume_id : std::set{state.get_repair_volume_ids()}) {
        if (std::ranges::count(leases, volume_id, &wire::Lease::volume_id) > 0) continue;
        detach_volume({.volume_id = volume_id,
                       .lease_epoch = state.find_volume(volume_id)->lease.epoch,
                       .is_releasable = true});
      }
    }
  }

  void create_degraded_volume(const std::string& name) {
    create_small_volume(name);
    wire::LeaseReport report = make_clean_report(attach_volume(name), 1);
    report.stripes[0].is_clean = false;
    report.is_releasable = true;
    detach_volume(report);
  }
  void lose_replica(const std::string& name) {
    VolumeRecord volume = state.get_volume(name);
    volume.stripes[0].members[1].is_lost = true;
    volume.stripes[0].is_clean = false;
    ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  }
  bool is_held(const std::string& name) const {
    return state.get_volume(name).lease.holder_kind == HolderKind::kRepair;
  }
};

TEST_F(StalledRepairsTest, LeasePassesToAWaitingVolumeOnlyIfNothingIsCopied) {
  policy.repair_lease_count_max = 1;
  add_nodes(3);
  create_degraded_volume("first");
  run_engine(2s);
  create_degraded_volume("second");
  run_engine(2min, /*is_copying=*/true);
  EXPECT_TRUE(is_held("first"));
  run_engine(25s);
  EXPECT_TRUE(is_held("second"));
}

TEST_F(StalledRepairsTest, LossGetsALeaseBeforeAResync) {
  add_nodes(3);
  for (int index = 0; index < 20; ++index) create_degraded_volume(std::to_string(index));
  const std::string name = state.find_volume(*state.get_unsettled_volume_ids().rbegin())->name;
  lose_replica(name);
  policy.repair_lease_count_max = 0;
  run_planner(2s);
  policy.repair_lease_count_max = 1;
  run_planner();
  EXPECT_TRUE(is_held(name));
}

TEST_F(StalledRepairsTest, CopySlotPassesToAWaitingStripe) {
  policy.rebuilds_per_store = 1;
  add_nodes(3);
  for (int index = 0; index < 4; ++index) {
    create_small_volume(std::to_string(index));
    lose_replica(std::to_string(index));
  }
  run_engine(5s, /*is_copying=*/true);
  std::set<std::string> started_names;
  for (int count = 0; count < 80; ++count) {
    for (const auto& [key, volume] : state.get_volumes())
      if (volume->stripes[0].candidate) started_names.insert(volume->name);
    run_engine(1s);
  }
  EXPECT_EQ(started_names.size(), 4);
}

TEST_F(StalledRepairsTest, CandidateThatGetsNothingMovesToAnotherStore) {
  add_nodes(5);
  create_small_volume("a");
  set_node_state(get_node_index(get_stripe().members[0].store_id), api::NodeState::kDraining);
  run_planner();
  const StoreId first_id = get_stripe().candidate.value().member.store_id;
  run_engine(25s);
  EXPECT_NE(get_stripe().candidate.value().member.store_id, first_id);
}

TEST_F(StalledRepairsTest, PartialCopyThatBlocksNobodyWaitsForTheReplacementTimeout) {
  add_nodes(4);
  create_small_volume("a");
  lose_replica("a");
  run_engine(5s, /*is_copying=*/true);
  const Candidate candidate = get_stripe().candidate.value();
  run_engine(policy.replacement_timeout - 5s);
  EXPECT_EQ(get_stripe().candidate.value(), candidate);
  run_engine(10s);
  EXPECT_NE(get_stripe().candidate.value_or({}), candidate);
}

TEST_F(StalledRepairsTest, StatusDistinguishesAStalledRepairFromOneThatCopies) {
  add_nodes(3);
  create_degraded_volume("a");
  run_engine(1min, /*is_copying=*/true);
  ASSERT_TRUE(is_held("a"));
  const std::vector<std::string> copying_problems = get_status().problems;
  run_engine(3 * StallTracker::kStallTimeout);
  const std::vector<std::string> stalled_problems = get_status().problems;
  EXPECT_NE(stalled_problems, copying_problems);
  EXPECT_THAT(stalled_problems, testing::Contains(testing::HasSubstr("has copied nothing")));
  run_engine(2s, /*is_copying=*/true);
  EXPECT_EQ(get_status().problems, copying_problems);
}

TEST_F(StalledRepairsTest, RepairThatHasJustBecomePossibleIsNotStalled) {
  const auto expect_no_stall = [&] {
    EXPECT_THAT(get_status().problems, testing::ElementsAre(testing::EndsWith("is degraded")));
  };
  add_nodes(3);
  advance_time(1min);
  create_degraded_volume("a");
  expect_no_stall();
  silent_nodes = {0};
  run_engine(1min);
  silent_nodes.clear();
  run_engine(2s);
  expect_no_stall();
}

TEST_F(StalledRepairsTest, CandidateThatWaitsForAResyncIsKept) {
  add_nodes(5);
  create_small_volume("a");
  wire::LeaseReport report = make_clean_report(attach_volume(), 1);
  report.stripes[0].is_clean = false;
  report.stripes[0].excluded_slots = {1};
  report.is_releasable = true;
  detach_volume(report);
  set_node_state(get_node_index(get_stripe().members[0].store_id), api::NodeState::kDraining);
  run_planner();
  const Candidate candidate = get_stripe().candidate.value();
  for (int count = 0; count < 60; ++count) {
    ++nodes[get_node_index(get_stripe().members[0].store_id)].stores[0].statistics.sync_sent_bytes;
    ++nodes[get_node_index(get_stripe().members[1].store_id)].stores[0].statistics.synced_bytes;
    run_engine(1s);
  }
  EXPECT_EQ(get_stripe().candidate.value(), candidate);
}

TEST_F(StalledRepairsTest, DrainWithoutATargetLetsAPendingResizeFinish) {
  add_nodes(4);
  create_small_volume("a");
  const std::size_t small_index = get_node_index(get_stripe().members[0].store_id);
  const std::size_t drained_index = get_node_index(get_stripe().members[1].store_id);
  const std::uint64_t capacity_bytes =
      std::exchange(nodes[small_index].stores[0].capacity_bytes, 100 * kGiB);
  advance_time(1s);
  execute_plan([&](const Context& context) {
    return plan_update(context, {.name = "a", .size_bytes = 600 * kGiB, .request_id = "resize"});
  });
  run_planner();
  ASSERT_TRUE(get_stripe().candidate);
  set_node_state(drained_index, api::NodeState::kDraining);
  nodes[small_index].stores[0].capacity_bytes = capacity_bytes;
  run_planner();
  repair_until(
      [&] { return get_status().is_healthy && !state.get_volume("a").interim_allocation; });
}

// The first replica loses its destination, and only the second one's can take it.
TEST_F(StalledRepairsTest, PendingResizeGetsOtherMovesIfItsDestinationDrains) {
  add_nodes(5);
  create_small_volume("a");
  const auto get_capacity_bytes = [&](std::uint32_t slot) -> std::uint64_t& {
    return nodes[get_node_index(get_stripe().members[slot].store_id)].stores[0].capacity_bytes;
  };
  const std::uint64_t capacity_bytes = std::exchange(get_capacity_bytes(0), 100 * kGiB);
  get_capacity_bytes(1) = 100 * kGiB;
  advance_time(1s);
  execute_plan([&](const Context& context) {
    return plan_update(context, {.name = "a", .size_bytes = 600 * kGiB, .request_id = "resize"});
  });
  set_node_state(get_node_index(get_stripe().members[0].destination.value()),
                 api::NodeState::kDraining);
  run_planner(10s);
  EXPECT_TRUE(state.get_volume("a").interim_allocation);
  get_capacity_bytes(1) = capacity_bytes;
  repair_until([&] { return !state.get_volume("a").interim_allocation; });
  EXPECT_EQ(state.get_volume("a").get_granted_allocation().size_bytes, 600 * kGiB);
  expect_bookings_within_capacity();
}

TEST_F(StalledRepairsTest, VolumeThatChangesConstantlyDoesNotFailTheRepairsOfOthers) {
  add_nodes(3);
  create_small_volume("a");
  create_small_volume("busy");
  wipe_node(0);
  for (int count = 0; count < 2; ++count) {
    const Transaction transaction = planner.plan_repairs(get_context()).transaction;
    ASSERT_TRUE(commit_transaction({state.make_write(state.get_volume("busy"))}));
    if (!commit_transaction(transaction)) planner.record_conflict();
  }
  EXPECT_TRUE(get_stripe().candidate);
}

}  // namespace
}  // namespace keel::controller
