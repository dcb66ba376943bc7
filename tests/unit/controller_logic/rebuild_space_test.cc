// A node fails in a cluster whose space is fully booked.

#include "control_plane/controller/logic/restore/volume_verification.h"
#include "control_plane/controller/logic/volumes/rollback.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "support/known_issue.h"
#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

class RebuildSpaceTest : public PlannerTest {
 protected:
  void fill_nodes(unsigned node_count) {
    policy.is_rebalancing = false;
    add_nodes(node_count);
    fill_cluster({.name = "a", .size_bytes = 50 * kGiB, .stripe_count = 1});
  }
  void remove_first_node() {
    silent_nodes = {0};
    advance_time(policy.node_timeout + 1s);
    set_node_state(0, api::NodeState::kRemoved);
  }
  const StoreEntry& get_store(std::size_t node_index) const {
    return state.get_store(nodes[node_index].stores[0].store_id);
  }
  // Returns what the store's witnesses may need while the first node is down.
  std::uint64_t get_outage_bytes(std::size_t node_index) const {
    return get_store(node_index)
        .booking.get_witness_bytes({.replica_domains = {get_store(0).domain_id}});
  }
  void set_capacity(std::size_t node_index, std::uint64_t capacity_bytes) {
    nodes[node_index].stores[0].capacity_bytes = capacity_bytes;
    send_new_report(node_index);
  }
  void take_first_store_offline() {
    const Endpoint endpoint = std::exchange(nodes[0].stores, {}).at(0).endpoint;
    nodes[0].offline_shards = {{.cause = api::OfflineCause::kFailed, .endpoint = endpoint}};
    send_heartbeat(0);
  }
  // Creates a volume whose members are on the nodes with `node_indexes`, in the order of the slots.
  void create_placed_volume(const std::string& name, std::uint64_t size_bytes,
                            std::array<std::size_t, kTwoCopies.get_member_count()> node_indexes) {
    VolumeRecord volume =
        create_volume({.name = name, .size_bytes = size_bytes, .stripe_count = 1});
    for (const std::uint32_t slot : kTwoCopies.get_members())
      volume.stripes[0].members[slot].store_id = get_store(node_indexes[slot]).get_id();
    ASSERT_TRUE(commit_transaction({state.make_write(std::move(volume))}));
  }
  void expect_space_for_outage() {
    for (std::size_t index = 1; index < nodes.size(); ++index) {
      const StoreEntry& store = get_store(index);
      EXPECT_LE(store.booking.get_base_bytes() + get_outage_bytes(index),
                get_bookable_bytes(policy, store))
          << store.node_name;
    }
  }
  void finish_repairs(int round_count) {
    for (; round_count > 0; --round_count)
      for (const wire::Lease& lease : run_planner(1s)) finish_repair(lease);
  }
};

TEST_F(RebuildSpaceTest, OnlyOneCopyAtATimeTakesTheSpaceOfAStoresServingWitnesses) {
  fill_nodes(4);
  remove_first_node();
  run_planner(1s);
  std::uint32_t copy_count = 0;
  for (const std::size_t index : {1, 2, 3}) {
    const StoreEntry& store = get_store(index);
    copy_count += store.incoming_rebuild_count;
    // Witnesses move at once, and need about 1 GiB each.
    EXPECT_LE(store.booking.get_base_bytes() + get_outage_bytes(index),
              get_bookable_bytes(policy, store) + 60 * kGiB);
  }
  EXPECT_GE(copy_count, 3);
}

TEST_F(RebuildSpaceTest, ServingWitnessesKeepTheirBookedSpaceUntilTheRebuildEnds) {
  fill_nodes(4);
  remove_first_node();
  const std::uint64_t replica_count = get_store(0).booking.get_replica_count();
  for (int round = 0; round < 30; ++round) {
    finish_repairs(1);
    for (const std::size_t index : {1, 2, 3})
      ASSERT_GE(send_heartbeat(index).stores.at(0).witness_space_bytes, get_outage_bytes(index));
  }
  EXPECT_LE(get_store(0).booking.get_replica_count(), replica_count / 4);
  // A replica remains only if the one store outside its stripe has no space for it beside its
  // serving witnesses.
  for (const auto& [name, volume] : state.get_volumes()) {
    const StripeRecord& stripe = volume->stripes.front();
    const auto has_member = [&](std::size_t index) {
      return std::ranges::count(stripe.members, get_store(index).get_id(), &Member::store_id) > 0;
    };
    for (const std::size_t index : {1, 2, 3}) {
      if (!has_member(0) || has_member(index)) continue;
      EXPECT_GT(
          get_store(index).booking.get_base_bytes() + get_outage_bytes(index) + volume->size_bytes,
          get_bookable_bytes(policy, get_store(index)))
          << name;
    }
  }
}

TEST_F(RebuildSpaceTest, ConcurrentCopiesFitTheFreeSpaceTogether) {
  add_nodes(3);
  for (int index = 0; index < 12; ++index) {
    VolumeRecord volume = create_small_volume(std::to_string(index));
    volume.stripes[0].allocated_bytes = kGiB;
    ASSERT_TRUE(commit_transaction({state.make_write(std::move(volume))}));
  }
  add_nodes(1);
  api::StoreHeartbeat& target = nodes[3].stores[0];
  target.used_bytes = target.capacity_bytes - 5 * kGiB / 2;
  send_new_report(3);
  ASSERT_GT(get_store(0).booking.get_replica_count(), 2);
  remove_first_node();
  run_planner(1s);
  EXPECT_EQ(get_store(3).incoming_rebuild_count, 2);
}

// The volume's snapshots were deleted after the last heartbeat of its metered replica.
TEST_F(RebuildSpaceTest, CopyNeedsNoMoreSpaceThanTheReplicaHasBooked) {
  add_nodes(3);
  VolumeRecord volume = create_small_volume("a");
  volume.stripes[0].allocated_bytes = 6 * kGiB;
  ASSERT_TRUE(commit_transaction({state.make_write(std::move(volume))}));
  add_nodes(1);
  nodes[3].stores[0].used_bytes = nodes[3].stores[0].capacity_bytes - 5 * kGiB;
  send_new_report(3);
  set_node_state(get_node_index(get_stripe().members[0].store_id), api::NodeState::kDraining);
  run_planner(1s);
  EXPECT_TRUE(get_stripe().candidate);
}

TEST_F(RebuildSpaceTest, ResizeIgnoresAMissingMember) {
  add_nodes(3);
  VolumeRecord volume = create_small_volume("a");
  volume.stripes[0].members[0].store_id = kMissingStoreId;
  volume.stripes[0].members[0].is_lost = true;
  silent_nodes = {get_node_index(get_stripe().members[0].store_id)};
  ASSERT_TRUE(commit_transaction({state.make_write(volume)}));
  advance_time(policy.node_timeout + 1s);
  VolumeRecord resized = state.get_volume("a");
  resized.size_bytes *= 2;
  const Context context = get_context();
  EXPECT_NO_THROW(Placer{context}.refit_volume(state.get_volume("a"), resized));
}

TEST_F(RebuildSpaceTest, ResizeRespectsTheLimitOfAnOfflineStore) {
  add_nodes(3);
  create_small_volume("a");
  set_capacity(0, 2 * kGiB);
  take_first_store_offline();
  VolumeRecord resized = state.get_volume("a");
  resized.size_bytes *= 4;
  const Context context = get_context();
  EXPECT_ERROR(Placer{context}.refit_volume(state.get_volume("a"), resized), kInsufficientCapacity,
               "node-0");
}

TEST_F(RebuildSpaceTest, SnapshotAndCloneRespectTheLimitOfAnOfflineStore) {
  add_nodes(3);
  create_placed_volume("a", kGiB, {1, 2, 0});
  set_capacity(0, 2 * kGiB);
  take_first_store_offline();
  const Context context = get_context();
  VolumeRecord volume = state.get_volume("a");
  EXPECT_ERROR(Placer{context}.place_clone(volume), kInsufficientCapacity, "a clone starts on");
  volume.stripes[0].snapshot_block_count = kGiB / kBlockBytes;
  EXPECT_ERROR(Placer{context}.admit_snapshot(state.get_volume("a"), volume), kInsufficientCapacity,
               "node-0");
}

// An offline replica prevents any rollback, so the offline store is that of the witness.
TEST_F(RebuildSpaceTest, RollbackRespectsTheLimitOfAnOfflineStore) {
  add_nodes(3);
  create_placed_volume("a", kGiB, {1, 2, 0});
  const wire::Lease lease = attach_volume();
  execute_plan([](const Context& context) {
    return plan_snapshot_creation(context, {"a", "first", "snapshot"}, 0);
  });
  const SnapshotId snapshot_id = state.get_volume("a").last_snapshot_id;
  wire::LeaseReport report = make_clean_report(lease, ++report_number);
  constexpr std::uint64_t kBlockCount = kGiB / kBlockBytes;
  report.stripes[0].snapshot = {snapshot_id, {}, Sequence{1}, kBlockCount, kBlockCount};
  send_report(report);
  report = make_clean_report(lease, ++report_number);
  report.is_releasable = true;
  detach_volume(report);
  set_capacity(0, get_store(0).booking.get_bytes() * 5 / 4);
  expect_bookings_within_capacity();
  const api::RollbackRequest request{lease.volume_id, lease.volume_id, snapshot_id, "rollback"};
  take_first_store_offline();
  EXPECT_ERROR(plan_rollback(get_context(), request), kInsufficientCapacity,
               "booked space of shard 0 of node \"node-0\"");
}

TEST_F(RebuildSpaceTest, ResizeWaitsForTheSpaceThatAnOfflineStoreHasToFree) {
  add_nodes(3);
  create_placed_volume("a", kGiB, {0, 1, 2});
  create_placed_volume("large", 100 * kGiB, {0, 1, 2});
  set_capacity(0, 128 * kGiB);
  take_first_store_offline();
  const VolumeId volume_id = state.get_volume("large").volume_id;
  execute_plan([&](const Context& context) { return plan_delete(context, volume_id); });
  VolumeRecord resized = state.get_volume("a");
  resized.size_bytes = 100 * kGiB;
  const Context context = get_context();
  EXPECT_ERROR(Placer{context}.refit_volume(state.get_volume("a"), resized), kBusy, "node-0");
}

TEST_F(RebuildSpaceTest, RebuildSparesAWitnessWhoseReplicaFitsNoStore) {
  policy.is_rebalancing = false;
  add_nodes(4);
  create_placed_volume("large", 190 * kGiB, {0, 1, 2});
  create_placed_volume("small", 150 * kGiB, {0, 1, 3});
  set_capacity(2, 256 * kGiB);
  set_capacity(3, 180 * kGiB);
  expect_bookings_within_capacity();
  remove_first_node();
  finish_repairs(20);
  expect_space_for_outage();
  // Each copy now frees the witness whose space the other one takes.
  set_capacity(3, 256 * kGiB);
  repair_until([&] { return get_store(0).booking.get_replica_count() == 0; });
}

// Node 2 takes a copy because the replica of "a" fits another store, but later copies fill those.
TEST_F(RebuildSpaceTest, LaterCopiesLeaveRoomForTheReplicaOfAnOverbookedWitness) {
  policy.is_rebalancing = false;
  add_nodes(5);
  create_placed_volume("c", 100 * kGiB, {0, 1, 3});
  create_placed_volume("d", 100 * kGiB, {0, 1, 3});
  create_placed_volume("a", 190 * kGiB, {0, 1, 2});
  create_placed_volume("b", 190 * kGiB, {0, 1, 4});
  set_capacity(1, 640 * kGiB);
  for (const std::size_t index : {2, 3, 4}) set_capacity(index, 240 * kGiB);
  expect_bookings_within_capacity();
  remove_first_node();
  finish_repairs(20);
  test::expect_known_issue([&] { expect_space_for_outage(); });
}

// "orders" is on the nodes 0 to 2, and "growing" on the nodes 3, 1 and 2. Node 3 is the only one
// that can take the replica from node 0.
class PendingResizeSpaceTest : public RebuildSpaceTest {
 protected:
  void SetUp() override {
    policy.is_rebalancing = false;
    add_nodes(4);
    create_placed_volume("orders", 200 * kGiB, {0, 1, 2});
    create_placed_volume("growing", kGiB, {3, 1, 2});
  }
  // The resize books 600 GiB on node 3, and stays pending until `leaving_slot` is on node 0.
  void start_resize(std::uint32_t leaving_slot, std::uint64_t capacity_bytes) {
    VolumeRecord volume = state.get_volume("growing");
    volume.interim_allocation = volume.get_booked_allocation();
    volume.size_bytes = 600 * kGiB;
    volume.stripes[0].members[leaving_slot].destination = get_store(0).get_id();
    ASSERT_TRUE(commit_transaction({state.make_write(std::move(volume))}));
    set_capacity(3, capacity_bytes);
  }
  bool is_rebuilt() const {
    return get_stripe("orders").members[0].store_id == get_store(3).get_id();
  }
};

TEST_F(PendingResizeSpaceTest, RebuildTakesTheSpaceThatALeavingMemberNeverUses) {
  start_resize(0, 300 * kGiB);
  remove_first_node();
  finish_repairs(20);
  EXPECT_TRUE(is_rebuilt());
  EXPECT_EQ(state.get_volume("growing").get_granted_allocation().size_bytes, kGiB);
}

TEST_F(PendingResizeSpaceTest, RebuildLeavesTheSpaceOfAMemberThatGrowsOnItsStore) {
  start_resize(1, 700 * kGiB);
  remove_first_node();
  finish_repairs(20);
  EXPECT_FALSE(is_rebuilt());
}

TEST_F(PendingResizeSpaceTest, ResizeIsNotGrantedOnAStoreThatARebuildHasFilled) {
  start_resize(0, 700 * kGiB);
  remove_first_node();
  finish_repairs(20);
  EXPECT_TRUE(is_rebuilt());
  EXPECT_EQ(state.get_volume("growing").get_granted_allocation().size_bytes, kGiB);
}

TEST_F(PendingResizeSpaceTest, SnapshotOfAnotherVolumeIsAdmitted) {
  create_placed_volume("neighbor", kGiB, {3, 1, 2});
  start_resize(0, 300 * kGiB);
  const auto plan_snapshot = [&] {
    return plan_snapshot_creation(get_context(), {"neighbor", "daily", "snapshot"}, 0);
  };
  test::expect_known_issue([&] { EXPECT_NO_THROW(plan_snapshot()); });
}

TEST_F(RebuildSpaceTest, SilentDrainingNodeOverbooksOnlyAfterTheReplacementTimeout) {
  fill_nodes(5);
  set_node_state(0, api::NodeState::kDraining);
  silent_nodes = {0};
  finish_repairs(30);
  expect_bookings_within_capacity();
  ASSERT_GT(get_store(0).booking.get_replica_count(), 4);
  advance_time(policy.replacement_timeout);
  finish_repairs(60);
  EXPECT_LE(get_store(0).booking.get_replica_count(), 1);  // It may fit no eligible store.
}

}  // namespace
}  // namespace keel::controller
