#include "control_plane/controller/logic/placement/placement.h"
#include "support/witness_slot.h"
#include "unit/controller_logic/logic_fixture.h"

namespace keel::controller {
namespace {

class VolumesTest : public LogicTest {
 protected:
  void SetUp() override { add_nodes(4); }
};

TEST_F(VolumesTest, TierAndSizeDetermineTheDefaults) {
  policy.space_overcommit = 100;
  const VolumeRecord& standard = create_volume({.name = "a", .size_bytes = 48 * kGiB});
  EXPECT_EQ(standard.qos, (qos::Settings{250, 3000, 125 << 20, 1}));
  EXPECT_EQ(standard.stripes.size(), 1);
  EXPECT_EQ(create_volume({"b", 50 * kGiB, "premium"}).stripes.size(), 4);
  EXPECT_EQ(create_volume({"c", 49 * kGiB}).stripes.size(), 2);
  EXPECT_EQ(create_volume({"d", 16384 * kGiB}).stripes.size(), 32);
  EXPECT_EQ(create_volume({"e", 512, "premium"}).stripes.size(), 1);
  EXPECT_EQ(create_volume({.name = "f", .size_bytes = 256 * kGiB, .limit_iops = 1'000'000})
                .stripes.size(),
            32);
  EXPECT_NE(standard.volume_key, state.get_volume("b").volume_key);
}

TEST_F(VolumesTest, LowLimitLowersOnlyAnInheritedReservation) {
  EXPECT_EQ(
      create_volume({.name = "a", .size_bytes = kGiB, .limit_iops = 100}).qos.reservation_iops,
      100);
  EXPECT_EQ(create_volume({.name = "b", .size_bytes = kGiB, .limit_bytes_per_second = 40960})
                .qos.reservation_iops,
            10);
  EXPECT_ERROR(
      create_volume({.name = "c", .size_bytes = kGiB, .reservation_iops = 101, .limit_iops = 100}),
      kInvalidArgument, "reservation_iops=101 exceeds limit_iops=100");
}

TEST_F(VolumesTest, InvalidRequestsNameTheParameter) {
  const std::vector<std::pair<api::CreateVolumeRequest, std::string>> cases = {
      {{"", kGiB}, "volume name has 0 bytes"},
      {{std::string(256, 'a'), kGiB}, "volume name has 256 bytes"},
      {{"a\nb", kGiB}, "control characters"},
      {{"\xff", kGiB}, "UTF-8"},
      {{"a", 0}, "size_bytes=0"},
      {{"a", 1000}, "the next valid size is 1024"},
      {{"a", 65536 * kGiB + 512}, "size_bytes="},
      {{"a", kGiB, "gold"}, "standard, performance, premium"},
      {{.name = "a", .size_bytes = kGiB, .limit_iops = 0}, "limit_iops=0"},
      {{.name = "a", .size_bytes = kGiB, .limit_iops = 10'000'001}, "limit_iops=10000001"},
      {{.name = "a", .size_bytes = kGiB, .limit_bytes_per_second = 65 * kGiB}, "limit_bytes"},
      {{.name = "a", .size_bytes = kGiB, .weight = 1001}, "weight=1001"},
      {{.name = "a", .size_bytes = kGiB, .stripe_count = 0}, "stripe_count=0"},
      {{.name = "a", .size_bytes = kGiB, .stripe_count = 33}, "stripe_count=33"}};
  for (const auto& test_case : cases)
    EXPECT_ERROR(create_volume(test_case.first), kInvalidArgument, test_case.second);
}

TEST_F(VolumesTest, OnlyTheSameRequestMayRepeatACreation) {
  const api::CreateVolumeRequest request{.name = "a", .size_bytes = kGiB, .request_id = "1"};
  const VolumeId volume_id = create_volume(request).volume_id;
  EXPECT_EQ(create_volume(request).volume_id, volume_id);
  EXPECT_ERROR(create_small_volume("a"), kConflict, "already exists");
}

TEST_F(VolumesTest, DelayedCreationDoesNotBringADeletedVolumeBack) {
  const api::CreateVolumeRequest request{.name = "a", .size_bytes = kGiB, .request_id = "1"};
  ASSERT_TRUE(commit_transaction(plan_delete(get_context(), create_volume(request).volume_id)));
  EXPECT_ERROR(create_volume(request), kConflict, "has since been deleted");
  EXPECT_EQ(create_small_volume("a").name, "a");
}

TEST_F(VolumesTest, EachCreationOfABatchHasItsOwnAnswer) {
  std::vector<Creation> creations{
      {{"a", 600 * kGiB}}, {{"a", kGiB}}, {{"b", 1000 * kGiB}}, {{"c", 0}}, {{"d", 300 * kGiB}}};
  std::vector<Creation*> batch;
  for (Creation& creation : creations)
    batch.emplace_back(&creation)->request.request_id = std::to_string(random());
  execute_plan([&](const Context& context) { return plan_creations(context, batch); });

  std::vector<StatusCode> codes(creations.size());
  std::ranges::transform(creations, codes.begin(), [](const Creation& creation) {
    return creation.refusal ? creation.refusal->get_code() : StatusCode::kOk;
  });
  using enum StatusCode;
  EXPECT_THAT(codes,
              testing::ElementsAre(kOk, kConflict, kInsufficientCapacity, kInvalidArgument, kOk));
  EXPECT_EQ(creations.back().volume.volume_id, state.get_volume("d").volume_id);
}

TEST_F(VolumesTest, RunningNodeReceivesOnlyTheChangesOfItsMembers) {
  const auto reconcile = [&] {
    MemberList list = send_heartbeat(0).stores[0].members.value();
    nodes[0].stores[0].reconciled_revision = list.revision;
    return list;
  };
  set_node_state(3, api::NodeState::kDraining);
  create_small_volume("a", 5);
  const VolumeId deleted_id = create_small_volume("b", 3).volume_id;
  EXPECT_FALSE(reconcile().deleted_member_ids);

  ASSERT_TRUE(commit_transaction(plan_delete(get_context(), deleted_id)));
  create_small_volume("c", 2);
  const MemberList changes = reconcile();
  EXPECT_EQ(changes.records.size(), 2);
  EXPECT_EQ(changes.deleted_member_ids.value().size(), 3);

  restart_node(0);
  create_small_volume("d");
  EXPECT_EQ(reconcile().records.size(), 8);
  for (int index = 0; index < 5; ++index) create_small_volume(std::to_string(index), 32);
  EXPECT_EQ(reconcile().records.size(), 168);
}

TEST_F(VolumesTest, MainJobFitsAndIsBalanced) {
  for (int index = 0; index < 300; ++index) {
    const char* tier = index < 255 ? "standard" : index < 294 ? "performance" : "premium";
    expect_distinct_domains(create_volume(
        {.name = std::to_string(index), .size_bytes = kGiB, .tier = tier, .stripe_count = 4}));
  }
  for (int index = 300; index < 308; ++index)
    create_volume({.name = std::to_string(index),
                   .size_bytes = kGiB,
                   .reservation_iops = 0,
                   .limit_iops = 10'000'000,
                   .stripe_count = 4});
  for (const StoreId store_id : state.get_store_ids()) {
    const StoreEntry& store = state.get_store(store_id);
    EXPECT_EQ(store.booking.get_replica_count(), 2 * 308);
    EXPECT_NEAR(store.booking.get_witness_count(), 308, 30);
    EXPECT_LT(get_booked_iops(get_context(), store), 1.05 * 150'000);
  }
}

// The rebalancer would otherwise move members to the slower stores.
TEST_F(LogicTest, StoresAreBookedInProportionToTheirCapacities) {
  policy.space_overcommit = std::numeric_limits<double>::infinity();
  add_nodes(8);
  for (const std::size_t index : {0, 1}) nodes[index].stores[0].capacity_iops /= 2;
  advance_time(1s);
  for (int index = 0; index < 280; ++index) create_small_volume(std::to_string(index));
  for (const StoreId store_id : state.get_store_ids()) {
    const StoreEntry& store = state.get_store(store_id);
    const double expected_count = store.record.heartbeat.capacity_iops * 80 / 200'000.0;
    EXPECT_NEAR(store.booking.get_replica_count(), expected_count, 2) << store.node_name;
  }
}

TEST_F(VolumesTest, AdmissionBooksBaseShiftedWitnessAndRecoveryIops) {
  set_node_state(3, api::NodeState::kDraining);
  create_volume({.name = "a", .size_bytes = kGiB, .tier = "premium", .stripe_count = 1});
  const auto get_member_iops = [&](std::uint32_t slot) {
    return get_booked_iops(get_context(), state.get_store(get_stripe().members[slot].store_id));
  };
  EXPECT_EQ(get_member_iops(0), 8400 * 145 / 100 + 10'000);  // With the least headroom.
  EXPECT_EQ(get_member_iops(kWitnessSlot), 8400 + 10'000);

  Booking booking;
  booking.add_demand({.base_iops = 100, .shifted_iops = 300});
  booking.add_demand({.base_iops = 50, .shifted_iops = 700});
  const Demand witness{
      .is_witness = true, .base_iops = 10, .replica_domains = {DomainId{1}, DomainId{2}}};
  booking.add_demand(witness);
  booking.add_demand(
      {.is_witness = true, .base_iops = 20, .replica_domains = {DomainId{2}, DomainId{3}}});
  EXPECT_EQ(booking.get_iops(), (150 + 700 + 30) * 105 / 100);
  booking.remove_demand(witness);
  booking.remove_demand({.base_iops = 50, .shifted_iops = 700});
  EXPECT_EQ(booking.get_iops(), (100 + 300 + 20) * 105 / 100);
}

TEST(BookingTest, AReplicaBooksAllItsReadsOnlyUnderItsPartnersDomain) {
  Booking booking;
  booking.add_demand({.base_iops = 2000, .shifted_iops = 2000, .replica_domains = {DomainId{1}}});
  booking.add_demand({.base_iops = 2000, .replica_domains = {DomainId{2}}});
  booking.set_replica_cost_percent(75);
  EXPECT_EQ(booking.get_iops(), (2 * 1500 + 2000 + 500) * 105 / 100);
  EXPECT_EQ(booking.get_iops({.base_iops = 2000, .replica_domains = {DomainId{2}}}),
            (3 * 1500 + 2000 + 2 * 500) * 105 / 100);
  EXPECT_EQ(
      booking.get_iops(
          {.is_witness = true, .base_iops = 2000, .replica_domains = {DomainId{2}, DomainId{3}}}),
      (2 * 1500 + 2000 + 500 + 1500) * 105 / 100);
}

TEST_F(VolumesTest, AdmissionAcceptsAboutTheReservableIops) {
  for (api::Heartbeat& node : nodes) node.stores[0].replica_cost_percent = 75;
  advance_time(1s);
  const std::uint64_t reservable_iops = get_status().reservable_iops;
  EXPECT_NEAR(reservable_iops, 4 * 190'000 / 1.05 / (1.5 * 1.45), 4);
  const std::string refusal = fill_cluster({"a", kGiB, "performance"});
  EXPECT_THAT(refusal,
              testing::ContainsRegex(
                  "reservation_iops=2000 .* from [0-9]+ to [0-9]+, above its capacity of 200000"));
  EXPECT_NEAR(get_status().reserved_iops, reservable_iops, 0.05 * reservable_iops);
  for (const StoreId store_id : state.get_store_ids())
    EXPECT_LE(get_booked_iops(get_context(), state.get_store(store_id)), 200'000);
  EXPECT_EQ(create_volume({.name = "b", .size_bytes = kGiB, .reservation_iops = 0}).name, "b");
}

TEST_F(VolumesTest, SpaceIsOvercommittedOnlyOnRequest) {
  // With 4 failure domains, a byte books 2 for its replicas and 2/3 for its witness.
  EXPECT_THAT(fill_cluster({"a", 32 * kGiB}), testing::HasSubstr("above its limit of 960 GiB"));
  EXPECT_NEAR(state.get_volumes().size(), 43, 1);
  policy.space_overcommit = 2;
  fill_cluster({"b", 32 * kGiB});
  EXPECT_NEAR(state.get_volumes().size(), 87, 2);
  policy.space_overcommit = std::numeric_limits<double>::infinity();
  expect_distinct_domains(create_volume({"c", 16384 * kGiB}));
}

TEST_F(VolumesTest, FullClusterHasRoomForEveryWriteWithAnyOneNodeDown) {
  fill_cluster({.name = "a", .size_bytes = 32 * kGiB, .stripe_count = 1});
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const StoreEntry& store = state.get_store(nodes[index].stores[0].store_id);
    const std::uint64_t witness_bytes = send_heartbeat(index).stores[0].witness_space_bytes;
    EXPECT_LT(store.booking.get_replica_count() * 32 * kGiB + witness_bytes, 960 * kGiB);

    std::map<StoreId, std::uint64_t> failover_bytes;
    for (const auto& [member_id, member] : store.members) {
      if (member.role != MemberRole::kWitness) continue;
      const StripeRecord& stripe = state.find_volume(member.volume_id)->stripes[0];
      for (const Member& replica : std::span{stripe.members}.first(2))
        EXPECT_LE(failover_bytes[replica.store_id] += 32 * kGiB * 63 / 64, witness_bytes);
    }
  }
}

TEST_F(VolumesTest, ConcurrentCreationsCannotBookTheSameCapacity) {
  const Transaction first =
      plan_create(get_context(), {.name = "a", .size_bytes = kGiB, .request_id = "1"});
  const Transaction second =
      plan_create(get_context(), {.name = "b", .size_bytes = kGiB, .request_id = "2"});
  EXPECT_TRUE(commit_transaction(first));
  EXPECT_FALSE(commit_transaction(second));
}

TEST_F(VolumesTest, CreationNeedsThreeLiveFailureDomains) {
  silent_nodes = {0};
  advance_time(policy.node_timeout);
  expect_distinct_domains(create_small_volume("a", 8));
  EXPECT_EQ(state.count_members(state.get_node("node-0").record), 0);

  silent_nodes = {0, 1};
  advance_time(policy.node_timeout);
  EXPECT_ERROR(create_small_volume("b"), kInsufficientCapacity, "the cluster has 2");
  EXPECT_EQ(attach_volume("a").stripes.size(), 8);
  state.restart_observation(now);
  EXPECT_ERROR(create_small_volume("b"), kUnavailable, "waiting for a heartbeat");
}

TEST_F(LogicTest, RacksAreFailureDomainsAndStripesAreSpread) {
  for (unsigned index = 0; index < 600; ++index) {
    nodes.push_back(test::make_heartbeat(index));
    nodes.back().failure_domain = fmt::format("rack-{}", index % 4);
    send_heartbeat(index);
  }
  expect_distinct_domains(create_small_volume("a", 32));
  for (const StoreId store_id : state.get_store_ids())
    EXPECT_LE(state.get_store(store_id).booking.get_replica_count(), 1);
}

TEST_F(VolumesTest, DeletionNeedsADetachedVolumeAndFreesItsBooking) {
  const std::uint64_t reservable_iops = get_status().reservable_iops;
  const VolumeId volume_id = create_small_volume("a", 4).volume_id;
  const auto plan = [&](const Context& context) { return plan_delete(context, volume_id); };
  const wire::Lease lease = attach_volume();
  EXPECT_ERROR(execute_plan(plan), kConflict, "attached to \"host\"");
  detach_volume(make_clean_report(lease, 1));
  execute_plan(plan);
  EXPECT_EQ(get_status().reservable_iops, reservable_iops);
  EXPECT_EQ(get_status().booked_bytes, 0);

  create_small_volume("a");
  EXPECT_TRUE(plan(get_context()).empty());
}

TEST_F(VolumesTest, PagesFollowTheOrderOfNames) {
  for (const char* name : {"c", "a", "b"}) create_small_volume(name);
  const api::VolumePage first = list_volumes(get_context(), {"", 2});
  ASSERT_EQ(first.next_start_after, "b");
  const api::VolumePage second = list_volumes(get_context(), {"b", 2});
  ASSERT_EQ(second.volumes.size(), 1);
  EXPECT_EQ(second.volumes[0].name, "c");
  EXPECT_FALSE(second.next_start_after);
}

}  // namespace
}  // namespace keel::controller
