// The deletion of a volume beside a loaded one, on the nvme profile and on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kScatteredBlockCount = 9'000;
// With this distance on three stripes, each block has a map leaf of its own.
constexpr std::uint64_t kBlockDistanceBytes = (3 << 20) + kChunkBytes;

wire::Lease make_sparse_lease() {
  wire::Lease lease = TestCluster::make_lease(3, {}, LeaseEpoch{1}, VolumeId{2});
  lease.size_bytes = kScatteredBlockCount * kBlockDistanceBytes;
  for (wire::StripeGrant& grant : lease.stripes) {
    grant.capability.volume_block_count = lease.size_bytes / kBlockBytes;
    grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  }
  return lease;
}

// Restarts the nodes afterward, so that a deletion must read every map page from its device.
void write_scattered_blocks(TestCluster& cluster, const wire::Lease& lease) {
  TestClient client(cluster, lease);
  for (std::uint64_t index = 0; index < kScatteredBlockCount; ++index) {
    ASSERT_EQ(client.run(Operation::kWrite, index * kBlockDistanceBytes, kBlockBytes).code,
              StatusCode::kOk);
    client.requests.clear();
  }
  cluster.loop.run_for(10s);
  for (const std::uint32_t index : {0, 1, 2}) cluster.kill_node(index);
}

TEST(DeletionTest, FreeingAVolumeLeavesTheP99OfItsNeighborAlone) {
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20, media::kNvmeProfile);
  const wire::Lease lease = make_sparse_lease();
  write_scattered_blocks(cluster, lease);
  for (const std::uint32_t index : {0, 1, 2}) cluster.start_node(index);
  LoadedVolume neighbor(cluster, VolumeId{1}, {.reservation_iops = 32'000}, 1ms);
  cluster.network.set_options({.latency = {15us, 35us, 0}});
  cluster.loop.run_for(10s);
  const auto get_free_block_count = [&] {
    return cluster.get_node(0).store->get_usage().free_block_count;
  };
  // Each node has two of the three stripes, and each block has a leaf.
  const std::uint64_t expected_free_count = get_free_block_count() + kScatteredBlockCount;

  neighbor.set_load({.rate_iops = 24'000, .read_share = 0.7});
  cluster.loop.run_for(100ms);
  neighbor.take_result();
  cluster.loop.run_for(300ms);
  const LoadedVolume::Result idle = neighbor.take_result();

  MemberList list{.revision = Revision{11}, .deleted_member_ids = std::vector<MemberId>{}};
  for (const wire::StripeGrant& grant : lease.stripes)
    for (const std::uint32_t slot : kTwoCopies.get_members())
      list.deleted_member_ids->push_back(grant.capability.members[slot].member_id);
  for (const std::uint32_t index : {0, 1, 2})
    cluster.get_node(index).shard->reconcile_members(list);

  // The work is short, so the p99 of the whole time would hide it.
  const TimePoint deadline = cluster.loop.get_time() + 10s;
  while (get_free_block_count() < expected_free_count) {
    ASSERT_LT(cluster.loop.get_time(), deadline) << "the deleted volume's blocks are not freed";
    cluster.loop.run_for(100ms);
    const LoadedVolume::Result result = neighbor.take_result();
    for (const auto latencies :
         {&LoadedVolume::Result::read_latencies, &LoadedVolume::Result::write_latencies}) {
      EXPECT_LE(get_quantile(result.*latencies, 0.99) / 1us,
                1.2 * (get_quantile(idle.*latencies, 0.99) / 1us));
    }
  }
}

}  // namespace
}  // namespace keel::data_plane_test
