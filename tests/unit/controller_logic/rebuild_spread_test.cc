#include "unit/controller_logic/planner_fixture.h"

namespace keel::controller {
namespace {

class RebuildSpreadTest : public PlannerTest {
 protected:
  // The cluster is large enough for a search to sample its stores.
  void create_hosts() {
    add_nodes(160);
    for (int index = 0; index < 120; ++index) {
      create_volume({.name = fmt::format("volume-{}", index),
                     .size_bytes = kGiB,
                     .stripe_count = 8,
                     .host_name = fmt::format("host-{}", index % 10)});
    }
  }
  const StoreEntry& get_first_replica_store() const {
    return state.get_store(get_stripe("volume-0").members[0].store_id);
  }
};

TEST_F(RebuildSpreadTest, FewStripesHaveTheSamePairOfStores) {
  create_hosts();
  std::map<std::pair<StoreId, StoreId>, int> stripe_counts;
  for (const auto& [name, volume] : state.get_volumes()) {
    for (const StripeRecord& stripe : volume->stripes)
      ++stripe_counts[std::minmax(stripe.members[0].store_id, stripe.members[1].store_id)];
  }
  EXPECT_GT(stripe_counts.size(), 0.92 * state.get_volume_totals().stripe_count);
}

// Calibrated capacities differ slightly, so no two stores are equally utilized.
TEST_F(RebuildSpreadTest, EveryNodeOfASmallClusterSharesStripesWithAllOthers) {
  constexpr int kNodeCount = 6;
  constexpr int kPairCount = kNodeCount * (kNodeCount - 1) / 2;
  constexpr int kMeanStripeCount = 7;
  add_nodes(kNodeCount);
  for (int index = 0; index < kNodeCount; ++index) {
    api::StoreHeartbeat& store = nodes[index].stores.front();
    store.capacity_iops += store.capacity_iops * index / 1000;
    store.capacity_bytes += store.capacity_bytes * index / 1000;
    restart_node(index);
  }
  std::map<std::pair<StoreId, StoreId>, int> stripe_counts;
  for (int index = 0; index < kPairCount * kMeanStripeCount; ++index) {
    const StripeRecord& stripe = create_small_volume(fmt::format("volume-{}", index)).stripes[0];
    ++stripe_counts[std::minmax(stripe.members[0].store_id, stripe.members[1].store_id)];
  }
  EXPECT_EQ(stripe_counts.size(), kPairCount);
  for (const auto& [store_ids, stripe_count] : stripe_counts)
    EXPECT_NEAR(stripe_count, kMeanStripeCount, 2);
  for (const StoreId store_id : state.get_store_ids()) {
    EXPECT_NEAR(state.get_store(store_id).booking.get_replica_count(),
                (kNodeCount - 1) * kMeanStripeCount, 1);
  }
}

TEST_F(RebuildSpreadTest, EachCopyOfALostDiskHasATargetOfItsOwn) {
  create_hosts();
  const std::uint64_t replica_count = get_first_replica_store().booking.get_replica_count();
  ASSERT_GT(replica_count, 5);
  wipe_node(get_node_index(get_first_replica_store().get_id()));
  run_planner();
  std::uint64_t target_count = 0;
  for (const StoreId store_id : state.get_store_ids()) {
    const StoreEntry& store = state.get_store(store_id);
    target_count += store.incoming_rebuild_count > 0 && store.outgoing_rebuild_count == 0;
  }
  EXPECT_EQ(target_count, replica_count);
}

TEST_F(RebuildSpreadTest, VolumeWithOneReplicaLeftGetsTheRepairLeaseFirst) {
  policy.repair_lease_count_max = 1;
  add_nodes(5);
  for (int index = 0; index < 10; ++index) {
    create_volume({.name = fmt::format("volume-{}", index),
                   .size_bytes = kGiB,
                   .stripe_count = 1,
                   .copy_count = 3});
  }
  const VolumeId volume_id = create_small_volume("a").volume_id;
  wipe_node(get_node_index(get_stripe().members[0].store_id));
  const std::vector<wire::Lease> leases = run_planner(3s);
  ASSERT_EQ(leases.size(), 1);
  EXPECT_EQ(leases.front().volume_id, volume_id);
}

}  // namespace
}  // namespace keel::controller
