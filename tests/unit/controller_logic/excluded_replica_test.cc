#include "support/witness_slot.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

// The holder of the volume "a" excludes the replica in slot 1. The parameter is the drained slot.
class ExcludedReplicaTest : public PlannerTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  ExcludedReplicaTest() {
    add_nodes(6);
    create_small_volume("a");
    lease_ = attach_volume();
    for (const std::uint32_t slot : kTwoCopies.get_members())
      node_indexes_[slot] = get_node_index(get_stripe().members[slot].store_id);
    set_node_state(node_indexes_[GetParam()], api::NodeState::kDraining);
    run_planner();
    report_exclusion();
  }

  void report_exclusion() {
    wire::LeaseReport report = make_clean_report(lease_, ++report_number);
    report.stripes[0].is_clean = false;
    report.stripes[0].excluded_slots = {1};
    send_report(report, state.get_revision());
  }

  api::StoreHeartbeat& get_excluded_store() { return nodes[node_indexes_[1]].stores[0]; }

  // Checks that the candidate is for `slot`, and swaps it in.
  void replace_member(std::uint32_t slot) {
    run_planner(2s);
    ASSERT_EQ(get_stripe().candidate.value().replaced_slot, slot);
    wire::LeaseReport report = make_clean_report(lease_, ++report_number);
    report.stripes[0].swap_membership_version = get_stripe().membership_version;
    send_report(report, state.get_revision());
    send_report(make_clean_report(lease_, ++report_number), state.get_revision());
    EXPECT_NE(get_node_index(get_stripe().members[slot].store_id), node_indexes_[slot]);
    expect_distinct_domains(state.get_volume("a"));
  }

  wire::Lease lease_;
  std::array<std::size_t, kTwoCopies.get_member_count()> node_indexes_{};
};

TEST_P(ExcludedReplicaTest, SlowReplicaLeavesBeforeTheDrainedMember) {
  get_excluded_store().has_slow_device = true;
  run_planner(1s);
  get_excluded_store().has_slow_device = false;  // An excluded replica's device is idle.
  replace_member(1);
  replace_member(GetParam());
}

TEST_P(ExcludedReplicaTest, FullReplicaLeavesBeforeTheDrainedMember) {
  get_excluded_store().used_bytes = get_excluded_store().capacity_bytes;
  replace_member(1);
  replace_member(GetParam());
}

TEST_P(ExcludedReplicaTest, StalledMoveTriesEveryStoreAndThenContinues) {
  get_excluded_store().has_slow_device = true;
  std::set<StoreId> store_ids;
  for (int count = 0; count < 300; ++count) {
    report_exclusion();
    run_planner(1s);
    if (get_stripe().is_replacing(1)) store_ids.insert(get_stripe().candidate->member.store_id);
  }
  EXPECT_EQ(store_ids.size(), 3);
  replace_member(1);
}

TEST_P(ExcludedReplicaTest, ExcludedReplicaIsTheFirstOfTwoDrainedMembers) {
  set_node_state(node_indexes_[1], api::NodeState::kDraining);
  replace_member(1);
  replace_member(GetParam());
}

TEST_P(ExcludedReplicaTest, DrainKeepsItsCandidateIfTheExcludedReplicaCanRejoin) {
  const auto candidate = get_stripe().candidate;
  run_planner(5s);
  EXPECT_EQ(get_stripe().candidate, candidate);
  replace_member(GetParam());
}

INSTANTIATE_TEST_SUITE_P(DrainedSlots, ExcludedReplicaTest, testing::Values(0, kWitnessSlot));

}  // namespace
}  // namespace keel::controller
