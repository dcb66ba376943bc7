#include "control_plane/controller/logic/metering/usage_report.h"
#include "control_plane/controller/logic/repair/absent_members.h"
#include "control_plane/controller/logic/volumes/volume_update.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using api::NodeState;

class ThreeCopiesTest : public PlannerTest {
 protected:
  ThreeCopiesTest() {
    api::Tier tier = policy.tiers.front();
    tier.name = "durable";
    tier.copy_count = 3;
    policy.tiers.push_back(tier);
  }

  const VolumeRecord& create_three_copies(std::uint32_t stripe_count = 1) {
    return create_volume(
        {.name = "a", .size_bytes = kGiB, .stripe_count = stripe_count, .copy_count = 3});
  }
  std::size_t get_slot_node(std::uint32_t slot) const {
    return get_node_index(get_stripe().members[slot].store_id);
  }
  void set_tier(const std::string& name, const std::string& tier) {
    execute_plan([&](const Context& context) {
      return plan_update(context, {.name = name, .tier = tier, .request_id = tier});
    });
  }
  // Returns the bytes that the store needs while the stores `first` and `second` are down.
  std::uint64_t sum_needed_bytes(StoreId store_id, StoreId first, StoreId second) const {
    std::uint64_t bytes = 0;
    for (const auto& [name, volume] : state.get_volumes()) {
      for (const StripeRecord& stripe : volume->stripes) {
        const SlotSet down_slots = stripe.filter_slots([&](const Member& member) {
          return member.store_id == first || member.store_id == second;
        });
        const bool is_degraded = !(down_slots & stripe.get_layout().get_replicas()).empty();
        for (const std::uint32_t slot : stripe.filter_slots(
                 [&](const Member& member) { return member.store_id == store_id; })) {
          const Demand demand = get_demand(*volume, stripe, slot);
          bytes += demand.bytes + (is_degraded ? demand.failover_bytes : 0);
        }
      }
    }
    return bytes;
  }
};

TEST_F(ThreeCopiesTest, NeedsFiveFailureDomains) {
  add_nodes(4);
  EXPECT_ERROR(create_three_copies(), kInsufficientCapacity, "needs 5 failure domains");
  add_nodes(1);
  const VolumeRecord& volume = create_three_copies(8);
  expect_distinct_domains(volume);
  const api::VolumeInfo info = describe_volume(get_context(), volume);
  EXPECT_EQ(info.copy_count, 3);
  EXPECT_EQ(info.health, api::Health::kClean);
  EXPECT_EQ(
      std::ranges::count(info.stripes[0].members, api::SlotRole::kReplica, &api::MemberInfo::role),
      3);
  EXPECT_EQ(
      std::ranges::count(info.stripes[0].members, api::SlotRole::kWitness, &api::MemberInfo::role),
      2);
  EXPECT_EQ(list_metered_volumes(get_context(), {}).volumes.at(0).copy_count, 3);
  EXPECT_ERROR(set_node_state(0, NodeState::kDraining), kConflict, "need 5 failure domains");
}

TEST_F(ThreeCopiesTest, OtherCopyCountsAreRefused) {
  add_nodes(7);
  for (const std::uint32_t copy_count : {0, 1, 4}) {
    EXPECT_ERROR(create_volume({.name = "a", .size_bytes = kGiB, .copy_count = copy_count}),
                 kInvalidArgument, "expected 2 to 3");
  }
}

TEST_F(ThreeCopiesTest, TierSetsTheCopies) {
  add_nodes(5);
  EXPECT_EQ(create_volume({.name = "a", .size_bytes = kGiB, .tier = "durable"}).get_copy_count(),
            3);
  set_tier("a", policy.default_tier);
  EXPECT_EQ(state.get_volume("a").pending_copy_count, 2);
  EXPECT_EQ(create_small_volume("b").get_copy_count(), 2);
  set_tier("b", "durable");
  EXPECT_EQ(state.get_volume("b").pending_copy_count, 3);
}

TEST_F(ThreeCopiesTest, OverriddenThirdCopyOutlivesAChangeOfTier) {
  add_nodes(5);
  create_three_copies();
  set_tier("a", "premium");
  EXPECT_EQ(state.get_volume("a").get_copy_count(), 3);
}

TEST_F(ThreeCopiesTest, TenantChoosesCopiesOnlyThroughATier) {
  add_nodes(5);
  Context context = get_context();
  context.may_override_rates = false;
  api::CreateVolumeRequest request{
      .name = "a", .size_bytes = kGiB, .request_id = "1", .copy_count = 3};
  EXPECT_ERROR(plan_create(context, request), kPermissionDenied, "choose another tier");
  request.tier = "durable";
  EXPECT_FALSE(plan_create(context, request).empty());
}

TEST_F(ThreeCopiesTest, FullClusterHasSpaceForTheLossOfAnyTwoDomains) {
  policy.space_overcommit = 1;
  add_nodes(12);
  fill_cluster({.name = "v",
                .size_bytes = 16 * kGiB,
                .reservation_iops = 0,
                .stripe_count = 1,
                .copy_count = 3});
  EXPECT_GT(state.get_volumes().size(), 130);
  for (const StoreId store_id : state.get_store_ids()) {
    for (const StoreId first : state.get_store_ids()) {
      for (const StoreId second : state.get_store_ids()) {
        ASSERT_LE(sum_needed_bytes(store_id, first, second),
                  state.get_store(store_id).booking.get_bytes());
      }
    }
  }
  expect_bookings_within_capacity();
}

TEST_F(ThreeCopiesTest, WitnessBooksItsStripeOnlyOnce) {
  add_nodes(5);
  const VolumeRecord& volume = create_three_copies();
  const Demand demand = get_demand(volume, get_stripe(), 3);
  EXPECT_EQ(state.get_store(get_stripe().members[3].store_id).booking.get_bytes(),
            demand.bytes + demand.failover_bytes);
}

TEST_F(ThreeCopiesTest, TwoLostMembersAreRebuiltAndAThirdMakesTheStripeUnavailable) {
  add_nodes(7);
  create_three_copies();
  silent_nodes = {get_slot_node(0), get_slot_node(1), get_slot_node(3)};
  advance_time(policy.node_timeout);
  EXPECT_EQ(get_status().unavailable_stripe_count, 1);
  silent_nodes.erase(get_slot_node(3));
  advance_time(policy.replacement_timeout);
  EXPECT_EQ(get_status().degraded_stripe_count, 1);
  repair_until(
      [&] { return get_context().list_live_slots(get_stripe()) == kThreeCopies.get_members(); });
}

TEST_F(ThreeCopiesTest, RecordKeepsBothAbandonedMembersOfTheFirstAndTheLatestTakeover) {
  StripeRecord stripe = make_stripe(kThreeCopies);
  const auto list_absences = [](std::uint32_t epoch) {
    return std::array<wire::AbsentMember, 2>{
        {{MemberId{1}, LeaseEpoch{epoch}}, {MemberId{2}, LeaseEpoch{epoch}}}};
  };
  for (std::uint32_t epoch = 1; epoch <= 20; ++epoch) {
    add_abandoned_members(list_absences(epoch), stripe);
    EXPECT_THAT(stripe.abandoned_members, testing::IsSupersetOf(list_absences(1)));
    EXPECT_THAT(stripe.abandoned_members, testing::IsSupersetOf(list_absences(epoch)));
  }
  EXPECT_EQ(stripe.abandoned_members.size(), 8);
}

TEST_F(ThreeCopiesTest, OneMemberAtATimeIsInMaintenance) {
  add_nodes(5);
  create_three_copies();
  const wire::Lease lease = attach_volume();
  set_node_state(get_slot_node(2), NodeState::kMaintenance);
  const auto count_dependent_stripes = [&](SlotSet excluded_slots) {
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    report.stripes[0].is_clean = false;
    report.stripes[0].excluded_slots = excluded_slots;
    send_report(report);
    return describe_node(get_context(), state.get_node(nodes[get_slot_node(2)].node_name))
        .dependent_stripe_count;
  };
  EXPECT_EQ(count_dependent_stripes({1, 2}), 1);
  EXPECT_EQ(count_dependent_stripes({2}), 0);
  EXPECT_ERROR(set_node_state(get_slot_node(4), NodeState::kMaintenance), kConflict,
               "is in maintenance");
}

}  // namespace
}  // namespace keel::controller
