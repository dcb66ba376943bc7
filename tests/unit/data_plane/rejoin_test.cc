// A replica returns while its volume is written faster than a sync can follow.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint32_t kTargetIndex = 1;

// Writes one random block in each `interval` for up to `duration`, and returns whether the stripe
// became clean.
bool write_until_clean(TestCluster& cluster, TestClient& client, Duration interval,
                       Duration duration) {
  simulation::Random random{cluster.loop.get_step_count()};
  const std::uint64_t block_count = client.get_volume().get_size_bytes() / kBlockBytes;
  for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
    while (!client.requests.empty() && client.requests.front().code) client.requests.pop_front();
    EXPECT_TRUE(
        client.submit(Operation::kWrite, random.draw_below(block_count) * kBlockBytes, kBlockBytes)
            .is_ok());
    cluster.loop.run_for(interval);
    if (client.get_volume().get_report().stripes.front().is_clean) return true;
  }
  return false;
}

TEST(RejoinTest, ReplicaRejoinsUnderPeriodicSnapshots) {
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  const auto write_until_next_snapshot = [&] {
    wire::StripeGrant& grant = lease.stripes.front();
    grant.last_snapshot_id = get_successor(grant.last_snapshot_id);
    grant.is_snapshot_pending = true;
    client.get_volume().update_grants(lease.stripes);
    return write_until_clean(cluster, client, 2ms, 1s);
  };
  cluster.kill_node(kTargetIndex);
  client.run(Operation::kWrite, 0, 2 << 20, 1);
  cluster.start_node(kTargetIndex);
  cluster.get_node(kTargetIndex).shard->set_recovery_budget({250, 250});

  int snapshot_count = 0;
  while (!write_until_next_snapshot()) ASSERT_LT(++snapshot_count, 15);
}

// Each listed write costs the source and the target a read of a map page.
TEST(RejoinTest, ReplicaRejoinsWhileListingsAreSlowerThanWrites) {
  constexpr media::DeviceProfile kProfile{.read_latency = 800us,
                                          .write_latency = 20us,
                                          .channel_count = 64,
                                          .bytes_per_second = 2'000'000'000};
  TestCluster cluster{std::uint64_t{1} << 30, 1 << 20, kProfile};
  wire::Lease lease = TestCluster::make_lease(1);
  lease.size_bytes = std::uint64_t{64} << 30;
  wire::StripeGrant& grant = lease.stripes.front();
  grant.capability.volume_block_count = lease.size_bytes / kBlockBytes;
  grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  TestClient client{cluster, lease};
  cluster.kill_node(kTargetIndex);
  client.run(Operation::kWrite, 0, kBlockBytes, 1);
  ASSERT_FALSE(write_until_clean(cluster, client, 1ms, 2s));
  cluster.start_node(kTargetIndex);
  EXPECT_TRUE(write_until_clean(cluster, client, 1ms, 30s));
}

}  // namespace
}  // namespace keel::data_plane_test
