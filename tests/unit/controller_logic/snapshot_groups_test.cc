#include "control_plane/controller/logic/volumes/snapshot_groups.h"

#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/leases/barrier_table.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using testing::IsEmpty;
using testing::SizeIs;
using wire::BarrierStage;
using Names = std::vector<std::string>;

// Has the attached volumes "a" and "b".
class SnapshotGroupTest : public PlannerTest {
 protected:
  SnapshotGroupTest() {
    add_nodes(5);
    for (const char* name : {"a", "b"}) add_volume(name);
  }

  void add_volume(const std::string& name) {
    create_volume({.name = name, .size_bytes = kGiB, .reservation_iops = 0, .stripe_count = 2});
    attach_volume(name);
    volume_names.push_back(name);
  }

  SnapshotGroupId request_group(const std::string& name, const Names& names) {
    const api::CreateSnapshotGroupRequest request{name, names, {}, "request " + name};
    execute_plan([&](const Context& context) { return plan_group_creation(context, request, 0); });
    return describe_group(state, get_created_group(get_context(), request)).group_id;
  }
  SnapshotGroupId request_group(const std::string& name = "first") {
    return request_group(name, volume_names);
  }

  // The report has the pending snapshot on every stripe.
  wire::LeaseReport make_report(const std::string& volume_name, BarrierStage stage) {
    const wire::Lease lease = get_lease(volume_name);
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    const wire::StripeGrant& grant = lease.stripes.front();
    for (wire::StripeReport& stripe : report.stripes)
      stripe.snapshot = {.snapshot_id = grant.last_snapshot_id,
                         .sequence = Sequence{report_number}};
    report.barrier_progress = {grant.snapshot_barrier.value(), stage, 100 * report_number};
    return report;
  }

  SnapshotGroupId take_group(const std::string& name = "first") {
    const SnapshotGroupId group_id = request_group(name);
    for (const std::string& volume_name : volume_names)
      send_report(make_report(volume_name, BarrierStage::kReleased));
    return group_id;
  }

  void detach(const std::string& volume_name) {
    wire::LeaseReport report = make_clean_report(get_lease(volume_name), ++report_number);
    report.is_releasable = true;
    detach_volume(report);
  }

  api::SnapshotGroupInfo get_info(SnapshotGroupId group_id) {
    return describe_group(state, get_group(get_context(), group_id));
  }
  std::vector<api::SnapshotGroupInfo> list_groups(const api::SnapshotGroupFilter& filter = {}) {
    return list_group_page(get_context(), filter, "").groups;
  }
  std::uint64_t count_all_snapshots() const { return state.get_volume_totals().snapshot_count; }

  Transaction plan_clones(SnapshotGroupId group_id, const Names& names) {
    return plan_joint_creation(
        get_context(),
        list_group_clones(get_context(),
                          {.group_id = group_id, .names = names, .request_id = "clone"}));
  }
  Transaction plan_group_rollback(const api::SnapshotGroupInfo& group,
                                  const std::string& request_id = "rollback") {
    return plan_joint_rollback(
        get_context(),
        list_group_rollbacks(get_context(), {group.group_id, group.volume_ids, request_id}));
  }
  Transaction plan_deletion(SnapshotGroupId group_id) {
    return plan_joint_deletion(state, list_visible_members(get_context(), group_id));
  }
  void delete_member(SnapshotGroupId group_id, std::size_t index) {
    const api::SnapshotInfo member = get_info(group_id).snapshots.at(index);
    ASSERT_TRUE(commit_transaction(
        plan_snapshot_deletion(get_context(), member.volume_id, member.snapshot_id)));
  }

  // etcd refuses a transaction with over 128 operations, or with two writes of one key.
  void commit_within_limits(const Transaction& transaction) {
    std::set<std::string> keys;
    for (const Write& write : transaction) EXPECT_TRUE(keys.insert(write.key).second) << write.key;
    EXPECT_LE(keys.size(), 126);
    ASSERT_TRUE(commit_transaction(transaction));
  }

  Names volume_names;
};

TEST_F(SnapshotGroupTest, AllSnapshotsArePendingUntilEveryHolderHasReleasedAndTakenItsOwn) {
  const SnapshotGroupId group_id = request_group();
  send_report(make_report("a", BarrierStage::kReleased));
  send_report(make_report("b", BarrierStage::kMarked));
  for (const api::SnapshotInfo& snapshot : get_info(group_id).snapshots)
    EXPECT_TRUE(snapshot.is_pending);
  EXPECT_ERROR(attach_volume("a@first"), kConflict, "is pending");
  EXPECT_ERROR(plan_clones(group_id, {"x", "y"}), kConflict, "is pending");

  send_report(make_report("b", BarrierStage::kReleased));
  EXPECT_FALSE(get_info(group_id).is_pending);
  EXPECT_EQ(get_info(group_id).pause_us, 300);
  EXPECT_EQ(request_group(), group_id);
}

TEST_F(SnapshotGroupTest, AbortOfOneHolderDeletesAllSnapshotsAndRefusesTheRepetition) {
  request_group();
  send_report(make_report("a", BarrierStage::kReleased));
  const Revision revision = state.get_revision();
  EXPECT_FALSE(send_report(make_report("b", BarrierStage::kAborted), revision)
                   .grants.at(0)
                   .is_snapshot_pending);
  EXPECT_EQ(count_all_snapshots(), 0);
  EXPECT_ERROR(request_group(), kConflict, "has failed");
}

TEST_F(SnapshotGroupTest, LeaderCompletesAGroupWhoseControllerDiedAfterTheLastReport) {
  const SnapshotGroupId group_id = request_group();
  for (const std::string& name : volume_names) {
    const api::HolderReport report{make_report(name, BarrierStage::kReleased)};
    ASSERT_TRUE(commit_transaction(plan_reports(get_context(), {&report, 1})));
  }
  EXPECT_TRUE(get_info(group_id).is_pending);
  run_planner();
  EXPECT_FALSE(get_info(group_id).is_pending);
}

TEST_F(SnapshotGroupTest, SilentHolderFailsTheWholeGroupAfterTheTimeout) {
  request_group();
  send_report(make_report("a", BarrierStage::kReleased));
  run_planner(api::kSnapshotTimeout - 1s);
  EXPECT_EQ(count_all_snapshots(), 2);
  run_planner(1s);
  EXPECT_EQ(count_all_snapshots(), 0);
}

TEST_F(SnapshotGroupTest, OnlyADetachThatShowsNoMarkerPassesTheBarrierOn) {
  request_group();
  detach("a");
  EXPECT_TRUE(run_planner().at(0).stripes.front().snapshot_barrier);

  wire::LeaseReport report = make_report("b", BarrierStage::kDrained);
  report.stripes.clear();
  detach_volume(report);
  EXPECT_FALSE(attach_volume("b").stripes.front().snapshot_barrier);
  run_planner();
  EXPECT_EQ(count_all_snapshots(), 0);
}

TEST_F(SnapshotGroupTest, RefusedRequestCreatesNoSnapshot) {
  EXPECT_ERROR(request_group("x", {}), kInvalidArgument, "either volume_names or volume_ids");
  EXPECT_ERROR(request_group("x", Names(33, "a")), kInvalidArgument, "at most 32");
  EXPECT_ERROR(request_group("x", {"a", "b", "a"}), kInvalidArgument, "listed twice");
  EXPECT_ERROR(request_group("x@y"), kInvalidArgument, "must not contain");
  EXPECT_ERROR(request_group("x", {"a", "absent"}), kNotFound, "absent");
  execute_plan([](const Context& context) {
    return plan_snapshot_creation(context, {"b", "first", "single"}, 0);
  });
  EXPECT_ERROR(request_group("first"), kConflict, "already exists");
  EXPECT_ERROR(request_group("second"), kBusy, "is pending");
  EXPECT_EQ(count_all_snapshots(), 1);
}

TEST_F(SnapshotGroupTest, RequestIdOfAnotherGroupIsRefused) {
  take_group();
  add_volume("c");
  EXPECT_ERROR(request_group(), kConflict, "has created other snapshots");
  EXPECT_ERROR(request_group("first", {"a"}), kConflict, "has created other snapshots");
  EXPECT_EQ(count_all_snapshots(), 2);
}

TEST_F(SnapshotGroupTest, QuotasCountAllMembersTogether) {
  const api::Quota quota{.volume_count = 3, .snapshot_count = 3};
  ASSERT_TRUE(commit_transaction({state.make_write(
      std::string{kTenantKeyPrefix} + api::kDefaultTenant, TenantRecord{quota})}));
  const SnapshotGroupId group_id = take_group();
  EXPECT_ERROR(request_group("second"), kInsufficientCapacity, "snapshot_count");
  EXPECT_ERROR(plan_clones(group_id, {"x", "y"}), kInsufficientCapacity, "volume_count");
}

TEST_F(SnapshotGroupTest, DeletionOfAPendingMemberDeletesTheGroup) {
  delete_member(request_group(), 1);
  EXPECT_EQ(count_all_snapshots(), 0);
}

TEST_F(SnapshotGroupTest, DeletionOfACompleteMemberLeavesOrdinarySnapshots) {
  const SnapshotGroupId group_id = take_group();
  EXPECT_EQ(list_snapshots(state, state.get_volume("a")).at(0).group_id, group_id);
  delete_member(group_id, 1);
  EXPECT_THAT(list_groups(), IsEmpty());
  EXPECT_ERROR(get_info(group_id), kNotFound, "one of its snapshots was deleted");
  EXPECT_EQ(list_snapshots(state, state.get_volume("a")).at(0).group_id, std::nullopt);
  ASSERT_TRUE(commit_transaction(plan_deletion(group_id)));
  EXPECT_EQ(count_all_snapshots(), 0);
  EXPECT_THAT(plan_deletion(group_id), IsEmpty());
}

TEST_F(SnapshotGroupTest, OneMemberRefusesTheDeletionCloneOrRollbackOfAll) {
  const SnapshotGroupId group_id = take_group();
  attach_volume("b@first");
  EXPECT_ERROR(plan_deletion(group_id), kConflict, "is attached");
  EXPECT_ERROR(plan_clones(group_id, {"x", "a"}), kConflict, "already exists");
  EXPECT_ERROR(plan_clones(group_id, {"x", "x"}), kInvalidArgument, "listed twice");
  EXPECT_ERROR(plan_clones(group_id, {"x"}), kInvalidArgument, "expected 2");
  detach("a");
  EXPECT_ERROR(plan_group_rollback(get_info(group_id)), kConflict, "is attached");
}

TEST_F(SnapshotGroupTest, GroupOfTheMaximumSizeChangesInOneTransaction) {
  while (volume_names.size() < api::kGroupMemberCountMax)
    add_volume(std::to_string(volume_names.size()));
  const SnapshotGroupId first_id = take_group("first");
  const SnapshotGroupId second_id = take_group("second");
  Names clone_names;
  for (const std::string& name : volume_names) {
    clone_names.push_back(name + "-clone");
    detach(name);
  }
  commit_within_limits(plan_clones(first_id, clone_names));
  EXPECT_EQ(state.get_volume("b-clone").origin->name, "b@first");
  EXPECT_THAT(plan_clones(first_id, clone_names), IsEmpty());

  // The second rollback deletes the records of the first, and uses snapshots of predecessors.
  const api::SnapshotGroupInfo first = get_info(first_id);
  commit_within_limits(plan_group_rollback(first));
  EXPECT_THAT(plan_group_rollback(first), IsEmpty());
  EXPECT_ERROR(plan_group_rollback(first, "delayed"), kConflict,
               "another request has rolled it back");
  for (const std::string& name : volume_names) {
    attach_volume(name);
    detach(name);
  }
  commit_within_limits(plan_group_rollback(get_info(second_id), "again"));
  EXPECT_EQ(state.get_volume("b").origin->name, "b@second");
  EXPECT_THAT(list_groups(), SizeIs(2));

  commit_within_limits(plan_deletion(first_id));
  commit_within_limits(plan_deletion(second_id));
  EXPECT_EQ(count_all_snapshots(), 0);
  EXPECT_THAT(state.get_volumes(), SizeIs(2 * api::kGroupMemberCountMax));
}

TEST_F(SnapshotGroupTest, PagesHaveEachGroupOnce) {
  while (volume_names.size() < 8) add_volume(std::to_string(volume_names.size()));
  for (int index = 0; index < 200; ++index) {
    take_group(std::to_string(index));
    std::rotate(volume_names.begin(), volume_names.begin() + 1, volume_names.end());
  }
  const api::SnapshotGroupPage first = list_group_page(get_context(), {}, "");
  const api::SnapshotGroupPage second =
      list_group_page(get_context(), {}, first.next_start_after.value());
  EXPECT_EQ(first.groups.size() + second.groups.size(), 200);
  EXPECT_FALSE(second.next_start_after);
  EXPECT_THAT(list_groups({.name = "7"}), SizeIs(1));
  EXPECT_THAT(list_groups({.volume_name = "b"}), SizeIs(200));
}

TEST_F(SnapshotGroupTest, GroupIsAbsentForOtherTenantsAndForAHostWithoutAllVolumes) {
  const SnapshotGroupId group_id = take_group();
  EXPECT_THAT(list_visible_members(get_context().with_tenant("other"), group_id), IsEmpty());
  Context context = get_context();
  context.host_name = "host";
  for (const std::string& name : volume_names) {
    EXPECT_ERROR(get_group(context, group_id), kNotFound, "does not exist");
    EXPECT_THAT(list_group_page(context, {}, "").groups, IsEmpty());
    VolumeRecord volume = state.get_volume(name);
    volume.host_names = {"host"};
    ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  }
  EXPECT_THAT(get_group(context, group_id), SizeIs(2));
}

TEST_F(SnapshotGroupTest, BarrierCountsOnlyTheArrivalsOfTheGroupsOwnLeases) {
  add_volume("c");
  const SnapshotGroupId group_id = request_group("first", {"a", "b"});
  const auto make_arrival = [&](const std::string& name, BarrierStage stage) {
    return api::BarrierArrival{group_id, state.get_volume(name).volume_id,
                               state.get_volume(name).lease.epoch, stage};
  };
  BarrierTable table;
  const auto arrive = [&](const api::BarrierArrival& arrival, const Context& context) {
    table.record_arrivals(context, {&arrival, 1});
    const auto passages = table.list_passages({&arrival, 1});
    return passages.empty() ? BarrierStage::kDraining : passages.front().stage;
  };
  const Context context = get_context();
  EXPECT_EQ(arrive(make_arrival("a", BarrierStage::kDrained), context), BarrierStage::kDraining);
  EXPECT_EQ(arrive(make_arrival("c", BarrierStage::kDrained), context), BarrierStage::kDraining);
  api::BarrierArrival arrival = make_arrival("b", BarrierStage::kDrained);
  Context other_host = context;
  other_host.host_name = "other";
  EXPECT_EQ(arrive(arrival, other_host), BarrierStage::kDraining);
  arrival.lease_epoch = get_successor(arrival.lease_epoch);
  EXPECT_EQ(arrive(arrival, context), BarrierStage::kDraining);
  EXPECT_ERROR(arrive(make_arrival("b", BarrierStage::kReleased), context), kInvalidArgument,
               "drained or marked");

  EXPECT_EQ(arrive(make_arrival("b", BarrierStage::kDrained), context), BarrierStage::kDrained);
  EXPECT_EQ(arrive(make_arrival("b", BarrierStage::kMarked), context), BarrierStage::kDraining);
  EXPECT_EQ(arrive(make_arrival("b", BarrierStage::kDrained), context), BarrierStage::kDrained);
  EXPECT_EQ(arrive(make_arrival("a", BarrierStage::kMarked), context), BarrierStage::kMarked);
}

}  // namespace
}  // namespace keel::controller
