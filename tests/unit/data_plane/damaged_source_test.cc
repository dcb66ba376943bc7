// Requests and syncs whose only source has corrupt blocks, or a device that hangs.

#include <gtest/gtest.h>

#include "support/witness_slot.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

// Node 1 has missed all writes, which the witness has lost too.
class ManyCorruptBlocksTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kCorruptBytes = std::uint64_t{4500} * kBlockBytes;

  ManyCorruptBlocksTest() {
    cluster_.kill_node(1);
    client_.run(Operation::kWrite, 0, kCorruptBytes, 1);
    for (const std::uint32_t index : {0, 2}) {
      simulation::DiskImage& image = cluster_.images[index];
      for (const std::uint64_t block : image.list_written_blocks())
        if (image.has_dense_data(block)) image.flip_bit(block, 0);
    }
    client_.run(Operation::kWrite, kCorruptBytes, kChunkBytes, 2);
    cluster_.loop.run_for(100s);  // The scrubbers find the damage.
    cluster_.start_node(1);
  }

  TestCluster cluster_;
  TestClient client_{cluster_, TestCluster::make_lease(1)};
};

TEST_F(ManyCorruptBlocksTest, ReadFailsAndTheIntactBlocksRegainTheirRedundancy) {
  ASSERT_TRUE(client_.submit(Operation::kRead, 0, kChunkBytes).is_ok());
  const auto has_rejoined = [&] {
    const wire::StripeReport report = client_.get_volume().get_report().stripes.front();
    return report.is_available && report.excluded_slots == SlotSet{kWitnessSlot};
  };
  ASSERT_TRUE(cluster_.loop.run_until(has_rejoined, 120s));
  client_.wait_for_requests();
  EXPECT_EQ(client_.requests.back().code, StatusCode::kCorrupt);
  cluster_.kill_node(0);
  EXPECT_TRUE(is_filled(client_.run(Operation::kRead, kCorruptBytes, kChunkBytes).bytes, 2));
}

TEST(RefusedMemberTest, IsAwaitedUntilTheControllerGivesItUp) {
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  client.run(Operation::kWrite, 0, kBlockBytes, 1);
  cluster.loop.run_for(40s);  // An idle holder has its members settle everything.
  for (const std::uint64_t block : cluster.images[0].list_written_blocks())
    if (cluster.images[0].has_dense_data(block)) cluster.images[0].flip_bit(block, 0);
  // Another store answers at the second replica's endpoint.
  wire::StripeGrant& grant = lease.stripes.front();
  grant.endpoints[1] = TestCluster::get_endpoint(2);
  client.get_volume().update_grants(lease.stripes);
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  cluster.loop.run_for(60s);
  EXPECT_FALSE(client.requests.back().code);

  grant.given_up_slots = {1};
  client.get_volume().update_grants(lease.stripes);
  client.wait_for_requests();
  EXPECT_EQ(client.requests.back().code, StatusCode::kCorrupt);
}

TEST(CorruptLastBlockTest, WriteOrTrimOfAllItsSectorsClearsTheError) {
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  const std::uint64_t offset = lease.size_bytes - kBlockBytes;
  lease.size_bytes = offset + 1024;
  TestClient client{cluster, lease};
  for (const Operation operation : {Operation::kWrite, Operation::kTrim}) {
    client.run(Operation::kWrite, offset, 1024, 1);
    for (simulation::DiskImage& image : cluster.images) {
      for (const std::uint64_t block : image.list_written_blocks())
        if (image.has_dense_data(block)) image.flip_bit(block, to_integer(operation));
    }
    EXPECT_EQ(client.run(operation, offset, 512, 2).code, StatusCode::kCorrupt);
    EXPECT_EQ(client.run(operation, offset, 1024, 2).code, StatusCode::kOk);
    EXPECT_TRUE(is_filled(client.run(Operation::kRead, offset, 1024, 9).bytes,
                          operation == Operation::kWrite ? 2 : 0));
  }
}

// Node 1 has the second replica of each stripe, and `node_index` the other two members.
wire::Lease make_lease_with_source(std::uint32_t node_index, std::uint32_t stripe_count) {
  wire::Lease lease =
      TestCluster::make_lease(stripe_count, {}, LeaseEpoch{1}, VolumeId{node_index + 1});
  for (wire::StripeGrant& grant : lease.stripes) {
    for (const std::uint32_t slot : kTwoCopies.get_members()) {
      const std::uint32_t index = slot == 1 ? 1 : node_index;
      grant.capability.members[slot].store_id = StoreId{index + 1};
      grant.endpoints[slot] = TestCluster::get_endpoint(index);
    }
    grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  }
  return lease;
}

TEST(HungSourceTest, DoesNotBlockSyncsFromOtherSources) {
  TestCluster cluster;
  TestClient hung_client{cluster, make_lease_with_source(0, 32)};
  TestClient client{cluster, make_lease_with_source(2, 1)};
  cluster.kill_node(1);
  for (const int offset : {0, 32 << 20}) hung_client.run(Operation::kWrite, offset, 32 << 20, 1);
  client.run(Operation::kWrite, 0, 1 << 20, 1);
  cluster.loop.run_for(5s);
  cluster.network.block_link(simulation::HostId{1}, simulation::HostId{2});
  cluster.start_node(1);
  // All syncs are in progress at this rate.
  cluster.get_node(1).shard->set_recovery_budget({1000, 4000});
  cluster.loop.run_for(2500ms);
  cluster.get_node(0).device.set_hung(true);
  cluster.loop.run_for(2s);
  cluster.network.unblock_link(simulation::HostId{1}, simulation::HostId{2});
  client.wait_until_clean();
}

}  // namespace
}  // namespace keel::data_plane_test
