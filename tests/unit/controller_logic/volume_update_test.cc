#include "control_plane/controller/logic/volumes/volume_update.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/snapshots.h"

#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using api::Allocation;
using api::Rate;

class VolumeUpdateTest : public PlannerTest {
 protected:
  void SetUp() override { add_nodes(3); }

  api::VolumeInfo update_volume(api::UpdateVolumeRequest request) {
    request.name = get_info().name;
    if (!request.request_id) request.request_id = std::to_string(random());
    execute_plan([&](const Context& context) { return plan_update(context, request); });
    return get_info();
  }
  api::VolumeInfo get_info() { return describe_volume(get_context(), state.get_volume("a")); }

  void create_reserved_volume(const std::string& name, std::uint64_t reservation_iops) {
    create_volume({name, kGiB, "standard", reservation_iops, 1'000'000, 8 * kGiB, 1, 1});
  }
  // Afterwards "a" can have 100,000 IOPS only on the three nodes that are added last.
  void create_crowded_volume() {
    create_reserved_volume("a", 1000);
    create_reserved_volume("neighbor", 120'000);
    add_nodes(3);
  }
};

TEST_F(VolumeUpdateTest, OverridesOutliveAChangeOfTierUntilTheyAreReset) {
  create_volume({.name = "a", .size_bytes = kGiB, .limit_iops = 100});
  EXPECT_EQ(update_volume({.tier = "premium"}).qos, (qos::Settings{100, 100, 1000 << 20, 16}));
  EXPECT_EQ(get_info().p99_budget_us, 1000);
  EXPECT_EQ(update_volume({.weight = 3, .reset_rates = {Rate::kLimitIops}}).qos,
            (qos::Settings{8000, 64'000, 1000 << 20, 3}));
  EXPECT_EQ(get_info().overrides, api::RateOverrides{.weight = 3});
  EXPECT_EQ(get_status().reserved_iops, 8000);
}

TEST_F(VolumeUpdateTest, InvalidUpdatesChangeNothing) {
  create_small_volume("a");
  const Revision revision = state.get_revision();
  EXPECT_ERROR(update_volume({.size_bytes = kGiB - 512}), kInvalidArgument, "cannot shrink");
  EXPECT_ERROR(update_volume({.size_bytes = kGiB + 1}), kInvalidArgument, "multiple of 512");
  EXPECT_ERROR(update_volume({.tier = "gold"}), kInvalidArgument, "does not exist");
  EXPECT_ERROR(update_volume({.reservation_iops = 3001}), kInvalidArgument, "limit_iops=3000");
  EXPECT_ERROR(update_volume({.weight = 2, .reset_rates = {Rate::kWeight}}), kInvalidArgument,
               "weight has a value");
  EXPECT_EQ(state.get_revision(), revision);
}

TEST_F(VolumeUpdateTest, CreationIsRepeatableAfterRenamesAndRenamesEvictNoDeletion) {
  const api::CreateVolumeRequest deleted{.name = "deleted", .size_bytes = kGiB, .request_id = "1"};
  execute_plan([id = create_volume(deleted).volume_id](const Context& context) {
    return plan_delete(context, id);
  });
  // The request_id of about 8 of these volumes shares its list with the deleted one's.
  for (int index = 0; index < 4000; ++index) {
    const std::string name = std::to_string(index);
    Creation creation{{.name = name,
                       .size_bytes = 1 << 20,
                       .reservation_iops = 0,
                       .request_id = "create " + name}};
    create_volume(creation.request);
    for (const char* suffix : {"a", "b"}) {
      const api::UpdateVolumeRequest rename{.name = name + (*suffix == 'b' ? "a" : ""),
                                            .request_id = suffix,
                                            .new_name = name + suffix};
      ASSERT_TRUE(commit_transaction(plan_update(get_context(), rename)));
    }
    if (index > 0) continue;
    EXPECT_TRUE(plan_creations(get_context(), std::array{&creation}).empty());
    EXPECT_EQ(creation.volume.name, "0b");
  }
  EXPECT_ERROR(create_volume(deleted), kConflict, "has since been deleted");
}

TEST_F(VolumeUpdateTest, RenameByNameIsRepeatable) {
  create_small_volume("a");
  const api::UpdateVolumeRequest rename{.name = "a", .request_id = "rename", .new_name = "b"};
  ASSERT_TRUE(commit_transaction(plan_update(get_context(), rename)));
  EXPECT_TRUE(plan_update(get_context(), rename).empty());
  create_small_volume("a");
  EXPECT_TRUE(plan_update(get_context(), rename).empty());
}

TEST_F(VolumeUpdateTest, NewNamesExcludeC1Controls) {
  create_small_volume("a");
  EXPECT_ERROR(create_small_volume("b\u009b"), kInvalidArgument, "control characters");
  EXPECT_ERROR(update_volume({.new_name = "b\u0080"}), kInvalidArgument, "control characters");
  EXPECT_ERROR(attach_volume(api::AttachRequest{"a", "b\u009f"}), kInvalidArgument,
               "control characters");
  create_small_volume("b\u00a0\u0100");

  // Earlier releases accepted such a name.
  VolumeRecord volume = state.get_volume("a");
  volume.name = "b\u009b";
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  EXPECT_TRUE(commit_transaction(
      plan_update(get_context(), {.name = volume.name, .request_id = "rename", .new_name = "c"})));
}

TEST_F(VolumeUpdateTest, DelayedRetryDoesNotUndoALaterUpdate) {
  create_small_volume("a");
  update_volume({.weight = 2, .request_id = "first"});
  update_volume({.weight = 3});
  EXPECT_EQ(update_volume({.weight = 2, .request_id = "first"}).qos.weight, 3);
}

TEST_F(VolumeUpdateTest, UpdateIsPendingUntilTheHolderReportsItsGrants) {
  create_small_volume("a", 2);
  const wire::Lease lease = attach_volume();
  const wire::LeaseReport report = make_clean_report(lease, 1);
  update_volume({.size_bytes = 2 * kGiB + 512, .limit_iops = 500});

  const auto grants = send_report(report, api::get_grants_revision(lease.stripes)).grants;
  ASSERT_EQ(grants.size(), 2);
  EXPECT_EQ(grants[1].volume_size_bytes, 2 * kGiB + 512);
  EXPECT_EQ(grants[1].capability.volume_block_count, 2 * kGiB / 4096 + 1);
  EXPECT_EQ(grants[1].capability.qos.limit_iops, 500);
  EXPECT_TRUE(get_info().is_update_pending);
  EXPECT_THAT(send_report(report, api::get_grants_revision(grants)).grants, testing::IsEmpty());
  EXPECT_FALSE(get_info().is_update_pending);
}

// Each plan has checked the quota and the capacity without the other's increase.
TEST_F(VolumeUpdateTest, ConcurrentIncreasesOfTwoVolumesConflict) {
  const auto plan_growth = [&](const std::string& name) {
    api::UpdateVolumeRequest request{.size_bytes = 2 * kGiB};
    request.name = name;
    request.request_id = "growth";
    return plan_update(get_context(), request);
  };
  create_small_volume("a");
  create_small_volume("b");
  const Transaction outdated = plan_growth("b");
  ASSERT_TRUE(commit_transaction(plan_growth("a")));
  EXPECT_FALSE(commit_transaction(outdated));
  EXPECT_TRUE(commit_transaction(plan_growth("b")));
}

TEST_F(VolumeUpdateTest, RefusalGivesTheNumbers) {
  create_reserved_volume("a", 1000);
  create_reserved_volume("neighbor", 120'000);
  EXPECT_ERROR(update_volume({.reservation_iops = 100'000}), kInsufficientCapacity,
               "above its capacity of 200000");
  EXPECT_ERROR(update_volume({.size_bytes = 2048 * kGiB}), kInsufficientCapacity,
               "a size of 2 TiB");
  EXPECT_EQ(get_info().qos.reservation_iops, 1000);
}

TEST_F(VolumeUpdateTest, DecreaseIsAcceptedOnAnOverbookedStore) {
  create_reserved_volume("a", 100'000);
  for (api::Heartbeat& node : nodes) node.stores[0].capacity_iops = 10'000;
  advance_time(1s);
  EXPECT_EQ(
      update_volume({.size_bytes = 2 * kGiB, .reservation_iops = 50'000}).qos.reservation_iops,
      50'000);
}

TEST_F(VolumeUpdateTest, IncreaseThatNeedsOtherStoresIsGrantedAfterTheMoves) {
  create_crowded_volume();
  const wire::Lease lease = attach_volume();
  EXPECT_EQ(update_volume({.reservation_iops = 100'000}).pending_allocation,
            (Allocation{kGiB, 100'000}));
  EXPECT_ERROR(create_reserved_volume("late", 100'000), kInsufficientCapacity, "booked IOPS");
  EXPECT_ERROR(update_volume({.size_bytes = 2 * kGiB}), kConflict, "still moving");
  for (std::uint32_t move = 0; move < kTwoCopies.get_member_count(); ++move) {
    EXPECT_EQ(send_report(make_clean_report(lease, ++report_number))
                  .grants.at(0)
                  .capability.qos.reservation_iops,
              1000);
    run_planner();
    finish_repair(build_lease(get_context(), state.get_volume("a")));
    expect_distinct_domains(state.get_volume("a"));
  }
  EXPECT_EQ(get_info().qos.reservation_iops, 100'000);
  expect_bookings_within_capacity();
}

TEST_F(VolumeUpdateTest, PendingIncreaseSurvivesTheLossOfADestination) {
  create_crowded_volume();
  update_volume({.reservation_iops = 100'000});
  wipe_node(get_node_index(get_stripe().members[1].get_final_store_id()));
  repair_until([&] { return !get_info().is_update_pending; });
  expect_bookings_within_capacity();
}

TEST_F(VolumeUpdateTest, ReturnToTheOldValuesCancelsTheMoves) {
  create_crowded_volume();
  const std::uint64_t reservable_iops = get_status().reservable_iops;
  update_volume({.reservation_iops = 100'000});
  run_planner();
  EXPECT_FALSE(update_volume({.reservation_iops = 1000}).is_update_pending);
  EXPECT_THAT(state.get_unsettled_volume_ids(), testing::IsEmpty());
  EXPECT_EQ(get_status().reservable_iops, reservable_iops);
}

TEST_F(VolumeUpdateTest, RollbackKeepsAnIncreasePending) {
  create_crowded_volume();
  const wire::Lease lease = attach_volume();
  execute_plan([](const Context& context) {
    return plan_snapshot_creation(context, {"a", "first", "snapshot"}, 0);
  });
  const SnapshotId snapshot_id = state.get_volume("a").last_snapshot_id;
  wire::LeaseReport report = make_clean_report(lease, 1);
  report.stripes[0].snapshot = {snapshot_id, {}, Sequence{1}, 1, 1};
  send_report(report);
  report = make_clean_report(lease, 2);
  report.is_releasable = true;
  detach_volume(report);
  ASSERT_TRUE(update_volume({.reservation_iops = 100'000}).is_update_pending);

  execute_plan([&](const Context& context) {
    return plan_rollback(context, {lease.volume_id, lease.volume_id, snapshot_id, "rollback"});
  });
  EXPECT_TRUE(get_info().is_update_pending);
  EXPECT_EQ(get_info().qos.reservation_iops, 1000);

  // The snapshot now belongs to a predecessor, whose replicas are on the volume's stores.
  const VolumeId successor_id = state.get_volume("a").volume_id;
  execute_plan([&](const Context& context) {
    return plan_rollback(context, {successor_id, lease.volume_id, snapshot_id, "second"});
  });
  EXPECT_NE(state.get_volume("a").volume_id, successor_id);
  EXPECT_TRUE(get_info().is_update_pending);
  EXPECT_EQ(get_info().qos.reservation_iops, 1000);
  repair_until([&] { return get_info().qos.reservation_iops == 100'000; });
  expect_bookings_within_capacity();
}

// Each snapshot books a share of the pending size, so this rollback would lower the bookings.
TEST_F(VolumeUpdateTest, RollbackDoesNotGrantAPendingResize) {
  create_small_volume("a");
  const wire::Lease lease = attach_volume();
  for (std::uint64_t count = 1; count <= 20; ++count) {
    execute_plan([&](const Context& context) {
      const std::string name = fmt::format("day{}", count);
      return plan_snapshot_creation(context, {"a", name, name}, 0);
    });
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    report.stripes[0].snapshot = {
        state.get_volume("a").last_snapshot_id, {}, Sequence{count}, 1, 1};
    send_report(report);
  }
  wire::LeaseReport report = make_clean_report(lease, ++report_number);
  report.is_releasable = true;
  detach_volume(report);
  for (api::Heartbeat& node : nodes) node.stores[0].capacity_bytes = 100 * kGiB;
  add_nodes(3);
  advance_time(1s);
  ASSERT_EQ(update_volume({.size_bytes = 600 * kGiB}).size_bytes, kGiB);

  const auto roll_back = [&] {
    execute_plan([&](const Context& context) {
      return plan_rollback(context, {lease.volume_id, lease.volume_id,
                                     state.get_volume("a").last_snapshot_id, "rollback"});
    });
  };
  EXPECT_ERROR(roll_back(), kConflict, "cancel it by returning to size_bytes=1073741824");
  ASSERT_EQ(get_info().size_bytes, kGiB);
  update_volume({.size_bytes = kGiB});
  advance_time(1min);
  roll_back();
  EXPECT_NE(state.get_volume("a").volume_id, lease.volume_id);
  expect_bookings_within_capacity();
}

TEST_F(VolumeUpdateTest, PendingGrowthTakesNoSpaceFromOtherWitnesses) {
  create_volume({.name = "neighbor", .size_bytes = 700 * kGiB, .stripe_count = 3});
  create_small_volume("a");
  add_nodes(3);
  const auto get_witness_space_bytes = [&] {
    std::vector<std::uint64_t> bytes;
    for (const std::size_t index : {0, 1, 2})
      bytes.push_back(send_heartbeat(index).stores.at(0).witness_space_bytes);
    return bytes;
  };
  const std::vector<std::uint64_t> expected = get_witness_space_bytes();
  ASSERT_TRUE(update_volume({.size_bytes = 700 * kGiB}).is_update_pending);
  EXPECT_EQ(get_witness_space_bytes(), expected);
  repair_until([&] { return get_info().size_bytes == 700 * kGiB; });
  for (const StoreId store_id : state.get_store_ids())
    EXPECT_EQ(state.get_store(store_id).pending_bytes, 0);
}

TEST_F(VolumeUpdateTest, GrowthMovesReplicasOffFullStores) {
  create_volume({.name = "neighbor", .size_bytes = 700 * kGiB, .stripe_count = 3});
  create_small_volume("a");
  add_nodes(3);
  EXPECT_EQ(update_volume({.size_bytes = 700 * kGiB}).size_bytes, kGiB);
  repair_until([&] { return get_info().size_bytes == 700 * kGiB; });
  expect_bookings_within_capacity();
}

}  // namespace
}  // namespace keel::controller
