#include "control_plane/controller/logic/volumes/snapshots.h"

#include "common/base/geometry.h"
#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/metering/usage_queue.h"
#include "control_plane/controller/logic/metering/usage_report.h"
#include "control_plane/controller/logic/monitoring/snapshot_page.h"
#include "control_plane/controller/logic/repair/salvage.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/volume_update.h"
#include "support/witness_slot.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Has the attached volume "a", with two stripes.
class SnapshotTest : public PlannerTest {
 protected:
  SnapshotTest() {
    add_nodes(5);
    create_small_volume("a", 2);
    lease = attach_volume();
  }

  void request_snapshot(const std::string& name, const std::string& volume_name = "a") {
    execute_plan([&](const Context& context) {
      return plan_snapshot_creation(context, {volume_name, name, "request " + name}, 0);
    });
  }

  // Returns the report of a holder that has taken the pending snapshot, with 100 blocks a stripe.
  wire::LeaseReport make_snapshot_report(std::uint64_t added_block_count = 100) {
    const SnapshotId id = state.find_volume(lease.volume_id)->last_snapshot_id;
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    for (wire::StripeReport& stripe : report.stripes) {
      stripe.snapshot = {id, static_cast<SnapshotId>(to_integer(id) - 1), Sequence{++sequence}, 100,
                         added_block_count};
    }
    return report;
  }

  void take_snapshot(const std::string& name, std::uint64_t added_block_count = 100) {
    request_snapshot(name);
    send_report(make_snapshot_report(added_block_count));
  }

  api::SnapshotInfo get_info(const std::string& name) {
    return describe_snapshot(state, get_snapshot(get_context(), {"a", name}));
  }

  Transaction plan_deletion(const std::string& name) {
    return plan_snapshot_deletion(get_context(), lease.volume_id, get_info(name).snapshot_id);
  }
  void delete_snapshot(const std::string& name) {
    ASSERT_TRUE(commit_transaction(plan_deletion(name)));
  }

  void rotate_snapshots(std::uint32_t count, const std::string& volume_name = "a") {
    for (; count > 0; --count) {
      const std::string name = std::to_string(report_number);
      request_snapshot(name, volume_name);
      send_report(make_snapshot_report());
      ASSERT_TRUE(commit_transaction(plan_snapshot_deletion(
          get_context(), lease.volume_id, state.get_volume(volume_name).last_snapshot_id)));
    }
  }

  const VolumeRecord& create_clone(api::CreateVolumeRequest request = {.name = "clone"}) {
    request.origin = "a@first";
    return create_volume(request);
  }

  std::vector<StoreId> list_store_ids(const std::string& name, std::uint32_t slot_count = 2) const {
    std::vector<StoreId> store_ids;
    for (const StripeRecord& stripe : state.get_volume(name).stripes)
      for (std::uint32_t slot = 0; slot < slot_count; ++slot)
        store_ids.push_back(stripe.members[slot].store_id);
    return store_ids;
  }

  void create_clones(unsigned clone_count) {
    policy.repair_lease_count_max = 1000;  // finish_repair releases no lease.
    take_snapshot("first");
    detach_volume(make_clean_report(lease, ++report_number));
    for (unsigned index = 0; index < clone_count; ++index)
      create_clone({.name = std::to_string(index), .reservation_iops = 0});
  }

  // Returns how many stores have a replica of the stripe, in any volume.
  std::size_t count_replica_stores(std::size_t stripe_index) const {
    std::set<StoreId> store_ids;
    for (const auto& [name, volume] : state.get_volumes())
      for (const std::uint32_t slot : {0, 1})
        store_ids.insert(volume->stripes[stripe_index].members[slot].store_id);
    return store_ids.size();
  }

  wire::Lease lease;
  std::uint64_t sequence = 0;
};

TEST_F(SnapshotTest, PagesHaveEachSnapshotOnceAndEndBetweenVolumes) {
  for (const char* volume_name : {"b", "c", "d", "e", "f"}) {
    create_small_volume(volume_name, 1);
    lease = attach_volume(volume_name);
    for (std::uint32_t index = 0; index < 250; ++index) {
      execute_plan([&](const Context& context) {
        const std::string name = std::to_string(index);
        return plan_snapshot_creation(context, {volume_name, name, volume_name + name}, 0);
      });
      send_report(make_snapshot_report());
    }
  }
  const api::SnapshotPage first = list_snapshot_page(get_context(), {});
  EXPECT_EQ(first.snapshots.size(), kPageSnapshotCount);
  ASSERT_EQ(first.next_start_after, "e");
  const api::SnapshotPage second = list_snapshot_page(get_context(), {{"e"}});
  EXPECT_EQ(second.snapshots.size(), 250);
  EXPECT_EQ(second.next_start_after, std::nullopt);
  EXPECT_EQ(list_snapshot_page(get_context(), {.name = "7"}).snapshots.size(), 5);
}

TEST_F(SnapshotTest, IsPendingUntilOneReportHasItOnEveryStripe) {
  const Revision revision = state.get_revision();
  request_snapshot("first");
  EXPECT_THAT(list_lease_events(get_context(), "host", revision).volume_ids,
              ElementsAre(lease.volume_id));
  EXPECT_THAT(list_lease_events(get_context(), "host", state.get_revision()).volume_ids, IsEmpty());
  EXPECT_ERROR(request_snapshot("second"), kBusy, "is pending");
  EXPECT_ERROR(create_clone(), kConflict, "is pending");
  EXPECT_ERROR(attach_volume("a@first"), kConflict, "is pending");

  for (const std::size_t missing_index : {0, 1}) {
    wire::LeaseReport report = make_snapshot_report();
    report.stripes[missing_index].snapshot = {};
    EXPECT_TRUE(send_report(report, revision).grants.at(1).is_snapshot_pending);
  }
  lease = attach_volume({.volume_name = "a", .holder = "other", .is_forced = true});
  EXPECT_TRUE(lease.stripes[0].is_snapshot_pending);
  detach_volume(make_snapshot_report());
  EXPECT_FALSE(get_info("first").is_pending);
}

TEST_F(SnapshotTest, LeaderHoldsADetachedVolumeOnlyUntilTheSnapshotIsTaken) {
  wire::LeaseReport release = make_clean_report(lease, ++report_number);
  release.is_releasable = true;
  detach_volume(release);
  request_snapshot("first");
  lease = run_planner().at(0);
  send_report(make_snapshot_report());
  EXPECT_FALSE(get_info("first").is_pending);
  EXPECT_THAT(run_planner(), IsEmpty());
}

TEST_F(SnapshotTest, SilentHolderKeepsItsLeaseAndLosesTheSnapshot) {
  const std::uint64_t booked_bytes = get_status().booked_bytes;
  policy.is_rebalancing = false;
  request_snapshot("first");
  run_planner(api::kSnapshotTimeout - 1s);
  EXPECT_TRUE(get_info("first").is_pending);
  run_planner(1s);
  EXPECT_ERROR(request_snapshot("first"), kConflict, "within 30 s");
  EXPECT_THAT(list_snapshots(state, state.get_volume("a")), IsEmpty());
  EXPECT_EQ(get_status().booked_bytes, booked_bytes);
  EXPECT_FALSE(send_report(make_snapshot_report()).is_fenced);
  EXPECT_THAT(state.get_volume("a").snapshot_ids, IsEmpty());
}

TEST_F(SnapshotTest, BooksAWholeMapEvenWithoutAddedBlocks) {
  take_snapshot("first");
  const std::uint64_t booked_bytes = get_status().booked_bytes;
  take_snapshot("second", 0);
  // Two replicas have a leaf for each MiB, and their stores withhold as much again.
  const std::uint64_t leaf_count = state.get_volume("a").size_bytes >> 20;
  EXPECT_GT(get_status().booked_bytes, booked_bytes + 4 * leaf_count * kBlockBytes);
}

TEST_F(SnapshotTest, BooksTheBlocksThatNoOlderSnapshotBooks) {
  constexpr std::uint64_t kBytesPerBlock = 2 * kBlockBytes;  // Of both stripes.
  const std::uint64_t booked_bytes = get_status().booked_bytes;
  take_snapshot("first");
  take_snapshot("second", 10);
  take_snapshot("third", 20);
  EXPECT_EQ(get_info("third").booked_bytes, 20 * kBytesPerBlock);
  EXPECT_GT(get_status().booked_bytes, booked_bytes + 2 * 130 * kBytesPerBlock);
  delete_snapshot("second");
  EXPECT_EQ(get_info("third").booked_bytes, 30 * kBytesPerBlock);
  delete_snapshot("first");
  EXPECT_EQ(get_info("third").booked_bytes, 100 * kBytesPerBlock);

  request_snapshot("fourth");
  EXPECT_EQ(get_info("fourth").booked_bytes, kGiB);
  const wire::LeaseReport report = make_snapshot_report(1);
  delete_snapshot("third");
  send_report(report);
  EXPECT_EQ(get_info("fourth").booked_bytes, 100 * kBytesPerBlock);
  delete_snapshot("fourth");
  EXPECT_EQ(get_status().booked_bytes, booked_bytes);
}

TEST_F(SnapshotTest, NeitherSnapshotNorCloneTakesBookedSpace) {
  take_snapshot("first");
  for (std::uint64_t size_bytes = 64 * kGiB; size_bytes >= kGiB / 4; size_bytes /= 4)
    fill_cluster(
        {.name = std::to_string(size_bytes), .size_bytes = size_bytes, .reservation_iops = 0});
  EXPECT_ERROR(request_snapshot("second"), kInsufficientCapacity, "booked space");
  EXPECT_ERROR(create_clone(), kInsufficientCapacity, "booked space");
  expect_bookings_within_capacity();
}

TEST_F(SnapshotTest, AdmissionWaitsUntilNodesHaveFreedADeletion) {
  const VolumeId volume_id =
      create_volume({.name = "large", .size_bytes = 400 * kGiB, .stripe_count = 1}).volume_id;
  request_snapshot("first", "large");
  commit_transaction(plan_snapshot_deletion(get_context(), volume_id, SnapshotId{1}));
  EXPECT_ERROR(request_snapshot("second", "large"), kBusy, "still freeing");
  // The nodes have not learned of the deletion yet.
  advance_time(10s);
  EXPECT_ERROR(request_snapshot("second", "large"), kBusy, "still freeing");
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].stores[0].reconciled_revision =
        send_heartbeat(index).stores[0].members.value().revision;
    send_new_report(index);
  }
  EXPECT_ERROR(request_snapshot("second", "large"), kBusy, "still freeing");
  advance_time(ReleasedSpace::kReclaimTime);
  request_snapshot("second", "large");
}

TEST_F(SnapshotTest, HeartbeatsTellEachMemberWhichSnapshotsToKeep) {
  take_snapshot("first");
  take_snapshot("second");
  const Member witness = get_stripe().members[kWitnessSlot];
  const std::size_t node_index = get_node_index(witness.store_id);
  nodes[node_index].stores[0].reconciled_revision =
      send_heartbeat(node_index).stores[0].members.value().revision;
  delete_snapshot("first");
  const MemberList list = send_heartbeat(node_index).stores[0].members.value();
  EXPECT_TRUE(list.deleted_member_ids);
  EXPECT_THAT(list.retentions,
              testing::Contains(testing::FieldsAre(
                  witness.member_id, SnapshotRetention{SnapshotId{2}, {SnapshotId{2}}})));
}

TEST_F(SnapshotTest, NamesAreUnambiguousAndCountsAreLimited) {
  take_snapshot("first");
  create_small_volume("a@b");
  EXPECT_ERROR(request_snapshot("b"), kConflict, "volume \"a@b\" already");
  EXPECT_ERROR(request_snapshot("b@c"), kInvalidArgument, "must not contain");
  EXPECT_ERROR(create_small_volume("a@first"), kConflict, "name of a snapshot");
  request_snapshot("c", "a@b");

  for (std::uint32_t index = 1; index < kSnapshotCountMax; ++index)
    take_snapshot(std::to_string(index));
  EXPECT_ERROR(request_snapshot("last"), kInsufficientCapacity, "maximum of 256");
}

TEST_F(SnapshotTest, RotationStopsUntilTheMembersReceiveItsDeletions) {
  const auto members = state.find_volume(lease.volume_id)->stripes[1].members;
  silent_nodes = {get_node_index(members[0].store_id), get_node_index(members[1].store_id)};
  advance_time(60s);
  rotate_snapshots(kSnapshotCountMax);
  EXPECT_ERROR(rotate_snapshots(kSnapshotCountMax), kConflict, "2 members of stripe");

  silent_nodes.erase(silent_nodes.begin());
  advance_time(1s);
  rotate_snapshots(kSnapshotCountMax);
}

TEST_F(SnapshotTest, RotationWithThreeCopiesStopsOnlyWithoutAMajority) {
  const auto members =
      create_volume({.name = "b", .size_bytes = kGiB, .stripe_count = 1, .copy_count = 3})
          .stripes[0]
          .members;
  lease = attach_volume("b");
  silent_nodes = {get_node_index(members[0].store_id), get_node_index(members[1].store_id)};
  advance_time(60s);
  rotate_snapshots(2 * kSnapshotCountMax, "b");

  silent_nodes.insert(get_node_index(members[2].store_id));
  advance_time(60s);
  EXPECT_ERROR(rotate_snapshots(kSnapshotCountMax, "b"), kConflict, "3 members of stripe");
}

TEST_F(SnapshotTest, TenantHasAQuotaAndSeesOnlyItsOwnSnapshots) {
  take_snapshot("first");
  commit_transaction(
      plan_tenant_update(get_context(), {api::kDefaultTenant, {.snapshot_count = 1}, "id"}));
  EXPECT_ERROR(request_snapshot("second"), kInsufficientCapacity, "quota");

  commit_transaction(plan_tenant_creation(get_context(), {"other", {}, "id"}));
  const Context context = get_context().with_tenant("other");
  EXPECT_ERROR(plan_snapshot_creation(context, {"a", "second", "id"}, 0), kNotFound,
               "does not exist");
  EXPECT_ERROR(plan_create(context, {.name = "b", .request_id = "id", .origin = "a@first"}),
               kNotFound, "does not exist");
  EXPECT_ERROR(plan_attach(context, {.volume_name = "a@first", .holder = "h", .request_id = "id"}),
               kNotFound, "does not exist");
  EXPECT_THAT(plan_snapshot_deletion(context, lease.volume_id, SnapshotId{1}), IsEmpty());
}

TEST_F(SnapshotTest, CloneStartsBesideItsParentAndOutlivesIt) {
  take_snapshot("first");
  EXPECT_ERROR(create_clone({.name = "clone", .size_bytes = 512}), kInvalidArgument, "size_bytes");
  expect_distinct_domains(create_clone());
  EXPECT_EQ(list_store_ids("clone"), list_store_ids("a"));
  for (const wire::Lease& repair : run_planner(1min)) finish_repair(repair);
  EXPECT_EQ(list_store_ids("clone"), list_store_ids("a")) << "rebalancing duplicates blocks";

  detach_volume(make_clean_report(lease, ++report_number));
  EXPECT_ERROR(plan_delete(get_context(), lease.volume_id), kConflict, "snapshot_count=1");
  delete_snapshot("first");
  ASSERT_TRUE(commit_transaction(plan_delete(get_context(), lease.volume_id)));

  const wire::Lease clone = attach_volume("clone");
  EXPECT_EQ(clone.volume_key, lease.volume_key);
  EXPECT_GT(clone.lease_epoch, lease.lease_epoch);
  EXPECT_FALSE(clone.is_takeover || clone.is_read_only());
  EXPECT_EQ(clone.stripes.at(1).capability.origin, (Origin{lease.volume_id, Sequence{2}}));
}

TEST_F(SnapshotTest, CloneKeepsItsParentsWitnessUnlessThatIsDown) {
  take_snapshot("first");
  create_clone();
  EXPECT_EQ(list_store_ids("clone", 3), list_store_ids("a", 3));

  silent_nodes.insert(get_node_index(get_stripe().members[kWitnessSlot].store_id));
  advance_time(policy.node_timeout);
  expect_distinct_domains(create_clone({.name = "second"}));
  EXPECT_TRUE(get_context().is_live(get_stripe("second").members[kWitnessSlot]));
}

TEST_F(SnapshotTest, DeletionConflictsWithAConcurrentCloneOrAttach) {
  take_snapshot("first");
  const Transaction creation =
      plan_create(get_context(), {.name = "clone", .request_id = "id", .origin = "a@first"});
  const Transaction attach =
      plan_attach(get_context(), {.volume_name = "a@first", .holder = "h", .request_id = "id"});
  const Transaction deletion = plan_deletion("first");
  const ClusterState initial_state = state;
  for (const auto& [winner, loser] : {std::pair{creation, deletion},
                                      {attach, deletion},
                                      {deletion, creation},
                                      {deletion, attach}}) {
    state = initial_state;
    EXPECT_TRUE(commit_transaction(winner));
    EXPECT_FALSE(commit_transaction(loser));
  }
}

TEST_F(SnapshotTest, CloneIsRefusedUntilBothReplicasOfEveryStripeHaveTheSnapshot) {
  request_snapshot("first");
  send_report(make_clean_report(lease, ++report_number));
  wire::LeaseReport report = make_snapshot_report();
  report.stripes[1].is_clean = false;
  report.stripes[1].excluded_slots = {0};
  send_report(report);
  EXPECT_ERROR(create_clone(), kBusy, "all replicas");
  EXPECT_TRUE(attach_volume("a@first").is_read_only());

  report = make_clean_report(lease, ++report_number);
  report.stripes[0] = {.is_available = true, .excluded_slots = {0}};
  report.stripes[1].is_clean = false;  // Its witness is down.
  send_report(report);
  create_clone();
}

TEST_F(SnapshotTest, CloneIsRefusedUntilALostReplicaIsReplaced) {
  take_snapshot("first");
  wire::LeaseReport report = make_clean_report(lease, ++report_number);
  report.stripes[0].lost_member_ids = {get_stripe().members[1].member_id};
  detach_volume(report);
  EXPECT_ERROR(create_clone(), kBusy, "all replicas");
  repair_until([&] { return !get_stripe().members[1].is_lost; });
  create_clone();
}

TEST_F(SnapshotTest, CloneMovesIfItsParentsStoresLackTheIops) {
  take_snapshot("first");
  add_nodes(5);
  api::CreateVolumeRequest request{.name = "clone", .tier = "premium"};
  while (!create_clone(request).interim_allocation) request.name += "x";
  EXPECT_EQ(state.get_volume(request.name).get_granted_qos().reservation_iops, 0);
  repair_until([&] { return !state.get_volume(request.name).interim_allocation; });
  expect_bookings_within_capacity();
}

TEST_F(SnapshotTest, FamilyStaysTogetherThroughDrainsAndRebuilds) {
  create_clones(100);
  add_nodes(10);
  for (const std::uint32_t slot : {2, 0, 1}) {
    const StoreId store_id = get_stripe().members[slot].store_id;
    const std::size_t node_index = get_node_index(store_id);
    slot == 0 ? wipe_node(node_index) : set_node_state(node_index, api::NodeState::kDraining);
    repair_until([&] { return state.get_store(store_id).members.empty(); });
    for (const std::size_t stripe_index : {0, 1}) EXPECT_EQ(count_replica_stores(stripe_index), 2);
  }
}

TEST_F(SnapshotTest, RebalancerRelievesTheStoresOfAFamilyWithOneMoreCopy) {
  create_clones(30);
  fill_cluster({.name = "x", .size_bytes = 32 * kGiB, .origin = "a@first"});
  add_nodes(10);
  for (int round = 0; round < 200; ++round)
    for (const wire::Lease& repair : run_planner(1s)) finish_repair(repair);
  EXPECT_EQ(std::max(count_replica_stores(0), count_replica_stores(1)), 3);
  create_clone({.name = "last", .size_bytes = 32 * kGiB});
}

TEST_F(SnapshotTest, ReaderIsHiddenAndEndsWithItsLease) {
  for (const char* name : {"first", "second", "third"}) take_snapshot(name);
  const api::ClusterStatus status = get_status();
  const api::AttachRequest request{
      .volume_name = "a@second", .holder = "backup", .request_id = "id"};
  const wire::Lease reader = attach_volume(request);
  EXPECT_TRUE(reader.is_read_only());
  EXPECT_THAT(reader.base_snapshots,
              ElementsAre(testing::FieldsAre(SnapshotId{1}, ElementsAre(Sequence{1}, Sequence{2}),
                                             "first")));
  EXPECT_EQ(get_info("second").holder, "backup");
  EXPECT_EQ(list_volumes(get_context(), {"", 10}).volumes.size(), 1);
  EXPECT_EQ(get_status().volume_count, 1);
  EXPECT_EQ(get_status().booked_bytes, status.booked_bytes);
  EXPECT_ERROR(delete_snapshot("second"), kConflict, "attached to \"backup\"");
  EXPECT_ERROR(request_snapshot("x", "a@second"), kInvalidArgument, "is a snapshot");
  EXPECT_ERROR(plan_update(get_context(), {.name = "a@second", .request_id = "id"}),
               kInvalidArgument, "is a snapshot");

  detach_volume(make_clean_report(reader, 1));
  EXPECT_ERROR(attach_volume(request), kConflict, "has already ended");
  EXPECT_EQ(state.get_volumes().size(), 1);
  delete_snapshot("second");
}

TEST_F(SnapshotTest, ReaderFollowsItsParentThroughADrain) {
  take_snapshot("first");
  attach_volume("a@first");
  const StoreId store_id = get_stripe().members[0].store_id;
  set_node_state(get_node_index(store_id), api::NodeState::kDraining);
  for (int round = 0; round < 4; ++round) {
    run_planner(1s);
    for (const char* name : {"a@first", "a"})
      finish_repair(build_lease(get_context(), state.get_volume(name)));
  }
  EXPECT_THAT(state.get_store(store_id).members, IsEmpty());
  EXPECT_EQ(list_store_ids("a@first", 3), list_store_ids("a", 3));
}

TEST_F(SnapshotTest, ReaderOfASilentHolderDoesNotBlockADrain) {
  take_snapshot("first");
  attach_volume("a@first");
  const StoreId store_id = get_stripe().members[0].store_id;
  set_node_state(get_node_index(store_id), api::NodeState::kDraining);
  repair_until([&] { return state.get_store(store_id).members.empty(); });
  EXPECT_EQ(get_info("first").holder, "host");
}

// The volume is detached, and has the snapshots "first" and "second".
TEST_F(SnapshotTest, OnlyAnAssignedHostLearnsOfTheRequest) {
  request_snapshot("first");
  Context context = get_context();
  EXPECT_THAT(list_lease_events(context, "host", {}).volume_ids, ElementsAre(lease.volume_id));
  context.host_name = "other";
  EXPECT_THAT(list_lease_events(context, "host", {}).volume_ids, IsEmpty());
}

TEST_F(SnapshotTest, AttachedSnapshotFollowsTheCapsOfItsVolume) {
  take_snapshot("first");
  const wire::Lease reader = attach_volume("a@first");
  execute_plan([](const Context& context) {
    return plan_update(context, {.name = "a", .limit_iops = 200, .request_id = "update"});
  });
  const api::LeaseUpdate update =
      send_report(make_clean_report(reader, 1), api::get_grants_revision(reader.stripes));
  ASSERT_EQ(update.grants.size(), 2);
  EXPECT_EQ(update.grants[0].capability.qos.limit_iops, 200);
  EXPECT_EQ(update.grants[0].capability.qos.reservation_iops, 0);
}

// A clone's own writes would have lower sequences than such a snapshot.
TEST_F(SnapshotTest, SequenceOfALaterLeaseDoesNotCompleteIt) {
  request_snapshot("first");
  wire::LeaseReport report = make_snapshot_report();
  report.stripes[1].snapshot.sequence =
      get_first_of_epoch<Sequence>(get_successor(lease.lease_epoch));
  send_report(report);
  EXPECT_TRUE(get_info("first").is_pending);
}

class RollbackTest : public SnapshotTest {
 protected:
  RollbackTest() {
    take_snapshot("first");
    take_snapshot("second");
    release_lease();
  }

  void release_lease() {
    wire::LeaseReport report = make_clean_report(lease, ++report_number);
    report.is_releasable = true;
    detach_volume(report);
  }

  api::RollbackRequest make_request(const std::string& name) {
    const api::SnapshotInfo snapshot = get_info(name);
    return {state.get_volume("a").volume_id, snapshot.volume_id, snapshot.snapshot_id,
            std::to_string(random())};
  }
  void execute_rollback(const api::RollbackRequest& request) {
    execute_plan([&](const Context& context) { return plan_rollback(context, request); });
  }

  std::vector<std::string> list_base_names(const std::string& name) {
    std::vector<std::string> names;
    for (const wire::BaseSnapshot& base : attach_volume(name).base_snapshots)
      names.push_back(base.name);
    return names;
  }
};

TEST_F(RollbackTest, RetryChangesNothingAndDelayedRequestIsRefused) {
  const api::RollbackRequest request = make_request("first");
  execute_rollback(request);
  lease = attach_volume();
  EXPECT_THAT(plan_rollback(get_context(), request), IsEmpty());
  release_lease();
  execute_rollback(make_request("second"));
  EXPECT_ERROR(execute_rollback(request), kConflict, "another request has rolled it back");
}

TEST_F(RollbackTest, ConcurrentAttachOrSnapshotDeletionFailsTheTransaction) {
  execute_rollback(make_request("second"));
  Transaction transaction = plan_rollback(get_context(), make_request("second"));
  delete_snapshot("second");
  EXPECT_FALSE(commit_transaction(transaction));

  transaction = plan_rollback(get_context(), make_request("first"));
  lease = attach_volume();
  EXPECT_FALSE(commit_transaction(transaction));
  EXPECT_ERROR(execute_rollback(make_request("first")), kConflict, "is attached to \"host\"");
}

TEST_F(RollbackTest, AttachmentWhoseLeaseHasEndedStillPreventsIt) {
  attach_volume();
  VolumeRecord volume = state.get_volume("a");
  start_lease(volume, HolderKind::kRepair, "controller");
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  EXPECT_ERROR(execute_rollback(make_request("first")), kConflict, "is attached to \"host\"");
}

TEST_F(RollbackTest, WaitsUntilARepairLeaseHasFencedAReleasedHolder) {
  attach_volume();
  execute_plan([](const Context& context) { return plan_release(context.state, "host"); });
  silent_nodes.insert(get_node_index(get_stripe().members[kWitnessSlot].store_id));
  advance_time(policy.node_timeout);
  EXPECT_ERROR(execute_rollback(make_request("first")), kBusy, "previous holder");

  wire::LeaseReport report = make_clean_report(run_planner(1s).at(0), ++report_number);
  send_report(report);
  EXPECT_ERROR(execute_rollback(make_request("first")), kBusy, "previous holder");
  report.is_exclusive = true;
  report.report_number = ++report_number;
  send_report(report);
  execute_rollback(make_request("first"));
}

// A restore leaves such a volume if it replays a rollback whose members no node had created.
TEST_F(RollbackTest, VolumeWithoutMembersNeedsNoFencing) {
  execute_rollback(make_request("second"));
  VolumeRecord volume = state.get_volume("a");
  volume.lease.is_takeover = true;
  for (StripeRecord& stripe : volume.stripes)
    for (Member& member : stripe.members) member.is_lost = true;
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  execute_rollback(make_request("first"));
  EXPECT_NE(state.get_volume("a").volume_id, volume.volume_id);
}

// A restore leaves the attachment of an unclaimed volume without a holder's name.
TEST_F(RollbackTest, SuspendedAttachmentDoesNotResumeOnThePredecessor) {
  lease = attach_volume();
  VolumeRecord volume = state.get_volume("a");
  end_lease(volume, /*is_releasable=*/true);
  volume.lease.former_holder.clear();
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  execute_rollback(make_request("first"));
  wire::LeaseReport report = make_clean_report(lease, ++report_number);
  report.attach_epoch = lease.lease_epoch;
  report.suspension = {lease.holder};
  EXPECT_TRUE(send_report(report).is_fenced);
}

TEST_F(RollbackTest, SalvageCoversThePredecessors) {
  execute_rollback(make_request("first"));
  const std::size_t survivor_index = get_node_index(get_stripe().members[0].store_id);
  for (std::size_t index = 0; index < nodes.size(); ++index)
    if (index != survivor_index) wipe_node(index);
  execute_plan(
      [&](const Context& context) { return plan_salvage(context, state.get_volume("a")); });
  for (const VolumeRecord* record : state.list_lineage(state.get_volume("a")))
    EXPECT_EQ(describe_volume(get_context(), *record).stripes[0].health, api::Health::kDegraded);
}

TEST_F(RollbackTest, StartedDeletionRefusesWhatWouldInterruptIt) {
  execute_rollback(make_request("first"));
  const auto plan_volume_deletion = [id = state.get_volume("a").volume_id](const Context& context) {
    return plan_delete(context, id, /*deletes_snapshots=*/true);
  };
  ASSERT_TRUE(commit_transaction(plan_volume_deletion(get_context())));
  EXPECT_ERROR(attach_volume(), kConflict, "is being deleted");
  EXPECT_ERROR(attach_volume("a@first"), kConflict, "is being deleted");
  EXPECT_ERROR(request_snapshot("third"), kConflict, "is being deleted");
  EXPECT_ERROR(execute_rollback(make_request("first")), kConflict, "is being deleted");
  execute_plan(plan_volume_deletion);
  EXPECT_THAT(state.get_volumes(), IsEmpty());
}

TEST_F(RollbackTest, BitmapsOutliveTheDeletionOfAnIntermediatePredecessor) {
  execute_rollback(make_request("first"));
  for (const std::string name : {"temporary1", "temporary2"}) {
    lease = attach_volume();
    take_snapshot(name);
    release_lease();
    execute_rollback(make_request(name));
    delete_snapshot(name);
  }
  lease = attach_volume();
  take_snapshot("third");
  EXPECT_THAT(list_base_names("a@third"), ElementsAre("first"));
}

TEST_F(RollbackTest, PredecessorIsNeitherListedNorChangedAndTakesNoQuota) {
  const api::TenantUsage usage = state.get_tenant_usage(api::kDefaultTenant);
  execute_rollback(make_request("first"));
  const api::TenantUsage next_usage = state.get_tenant_usage(api::kDefaultTenant);
  EXPECT_EQ(next_usage.volume_count, 1);
  EXPECT_EQ(next_usage.size_bytes, usage.size_bytes);
  EXPECT_EQ(next_usage.reservation_iops, usage.reservation_iops);
  EXPECT_EQ(next_usage.snapshot_count, 2);

  const std::vector<api::VolumeInfo> volumes = list_volumes(get_context(), {}).volumes;
  ASSERT_EQ(volumes.size(), 1);
  const std::string name = volumes.front().predecessors.at(0);
  EXPECT_ERROR(attach_volume(name), kConflict, "a rollback has replaced it");
  EXPECT_ERROR(request_snapshot("third", name), kConflict, "a rollback has replaced");
  EXPECT_ERROR(plan_update(get_context(), {.name = name, .weight = 2, .request_id = "update"}),
               kConflict, "a rollback has replaced");
  EXPECT_ERROR(create_small_volume("a@second"), kConflict, "is the name of a snapshot");
}

TEST_F(RollbackTest, WaitsUntilBothReplicasHaveTheSnapshot) {
  lease = attach_volume();
  request_snapshot("third");
  wire::LeaseReport report = make_snapshot_report();
  report.stripes[1].is_clean = false;
  report.stripes[1].excluded_slots = {0};
  send_report(report);
  report.report_number = ++report_number;
  report.is_releasable = true;
  detach_volume(report);
  EXPECT_ERROR(execute_rollback(make_request("third")), kBusy, "all replicas");

  lease = attach_volume();
  release_lease();
  execute_rollback(make_request("third"));
}

TEST_F(RollbackTest, VolumeKeepsItsIoTotals) {
  VolumeRecord volume = state.get_volume("a");
  volume.io.totals.write_count = 7;
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  execute_rollback(make_request("first"));
  EXPECT_EQ(state.get_volume("a").io.totals.write_count, 7);
  EXPECT_EQ(state.find_volume(volume.volume_id)->io.totals, IoTotals{});
}

TEST_F(RollbackTest, QueuedReportOfAReplacedRecordWithoutSnapshotsCounts) {
  execute_rollback(make_request("first"));
  lease = attach_volume();
  wire::LeaseReport report = make_clean_report(lease, ++report_number);
  report.attach_epoch = lease.lease_epoch;
  report.io_totals = IoTotals{.write_count = 7};
  UsageQueue queue;
  queue.add_report(get_context(), report);
  release_lease();
  execute_rollback(make_request("first"));
  const std::vector<UsageChange> changes = queue.take_changes(now + UsageQueue::kDelayMin);
  execute_plan([&](const Context& context) { return plan_usage_changes(context, changes); });
  EXPECT_EQ(list_metered_tenants(get_context(), api::TenantScope::kOne).front().io.write_count, 7);
}

TEST_F(RollbackTest, PredecessorsLastOnlyAsLongAsTheirSnapshots) {
  for (int count = 0; count < 3; ++count) execute_rollback(make_request("first"));
  EXPECT_EQ(state.get_volumes().size(), 2);
  delete_snapshot("first");
  delete_snapshot("second");
  EXPECT_EQ(state.get_volumes().size(), 1);
  execute_plan([&, volume_id = state.get_volume("a").volume_id](const Context& context) {
    return plan_delete(context, volume_id);
  });
  EXPECT_EQ(get_status().booked_bytes, 0);
}

TEST_F(RollbackTest, SnapshotHasBitmapsOnlyForItsAncestors) {
  execute_rollback(make_request("first"));
  lease = attach_volume();
  take_snapshot("third");
  take_snapshot("fourth");
  release_lease();
  execute_rollback(make_request("third"));
  lease = attach_volume();
  take_snapshot("fifth");
  EXPECT_THAT(list_base_names("a@second"), ElementsAre("first"));
  EXPECT_THAT(list_base_names("a@fourth"), ElementsAre("first", "third"));
  EXPECT_THAT(list_base_names("a@fifth"), ElementsAre("first", "third"));
}

TEST_F(RollbackTest, RenameConflictsWithTheAttachOfAnEarlierSnapshot) {
  execute_rollback(make_request("first"));
  const api::UpdateVolumeRequest rename{.name = "a", .request_id = "rename", .new_name = "b"};
  const Transaction transaction = plan_update(get_context(), rename);
  attach_volume("a@second");
  EXPECT_FALSE(commit_transaction(transaction));
  EXPECT_ERROR(plan_update(get_context(), rename), kConflict, "\"a@second\" is attached");
}

TEST_F(RollbackTest, KeepsAReservationThatFillsItsShardsAndNeedsTheSpaceOfAClone) {
  for (const std::uint64_t iops : {10'000, 1'000, 50}) {
    fill_cluster({.name = std::to_string(iops),
                  .size_bytes = 1 << 20,
                  .tier = "premium",
                  .reservation_iops = iops});
  }
  const std::uint64_t reservation_iops = state.get_volume("a").qos.reservation_iops;
  execute_rollback(make_request("first"));
  EXPECT_EQ(state.get_volume("a").get_granted_qos().reservation_iops, reservation_iops);

  policy.space_overcommit = 1e-6;
  EXPECT_ERROR(execute_rollback(make_request("second")), kInsufficientCapacity, "booked space");
}

}  // namespace
}  // namespace keel::controller
