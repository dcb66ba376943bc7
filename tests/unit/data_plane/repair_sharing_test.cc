// The space that repairs of data blocks take in a volume with snapshots.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

TEST(TemporaryDataErrorTest, SnapshotsStillShareTheirBlocksAfterTheError) {
  constexpr std::uint64_t kSizeBytes = 512 << 10;
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  client.run(Operation::kWrite, 0, kSizeBytes, 1);
  for (int count = 0; count < 8; ++count) {
    wire::StripeGrant& grant = lease.stripes.front();
    grant.last_snapshot_id = get_successor(grant.last_snapshot_id);
    grant.is_snapshot_pending = true;
    client.get_volume().update_grants(lease.stripes);
    cluster.loop.run_for(1s);
  }
  cluster.loop.run_for(40s);
  TestNode& node = cluster.get_node(0);
  const std::uint64_t initial_block_count = node.store->get_usage().free_block_count;

  // The map pages are cached, so only the reads of data blocks fail.
  node.device.set_options({.readable_bytes = 2 * kBlockBytes});
  for (int count = 0; count < 10; ++count) {
    ASSERT_TRUE(is_filled(client.run(Operation::kRead, 0, kSizeBytes).bytes, 1));
    cluster.loop.run_for(1s);
  }
  node.device.set_options({});
  cluster.loop.run_for(60s);
  const std::uint64_t added_block_count =
      initial_block_count - std::min(initial_block_count, node.store->get_usage().free_block_count);
  EXPECT_LE(added_block_count, kSizeBytes / kBlockBytes);
}

}  // namespace
}  // namespace keel::data_plane_test
