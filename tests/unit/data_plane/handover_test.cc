// A holder whose standby has asked for the lease.

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

TEST(HandoverTest, RequestThatCannotCompleteDoesNotBlockOtherStripes) {
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(2);
  TestClient client(cluster, lease);
  wire::StripeGrant& grant = lease.stripes.front();
  const auto endpoints = grant.endpoints;
  grant.endpoints.fill(TestCluster::get_endpoint(3));  // No such node exists.
  client.get_volume().update_grants(lease.stripes);
  ASSERT_TRUE(client.submit(Operation::kWrite, 0, kBlockBytes).is_ok());

  grant.is_handover_requested = true;
  grant.capability.issued_revision = get_successor(grant.capability.issued_revision);
  grant.member_signatures.fill(wire::sign_capability(kNodeKey, grant.capability));
  client.get_volume().update_grants(lease.stripes);
  cluster.loop.run_for(1s);
  EXPECT_EQ(client.submit(Operation::kRead, kChunkBytes, kBlockBytes).code, StatusCode::kBusy);
  cluster.loop.run_for(3s);
  ASSERT_EQ(client.run(Operation::kRead, kChunkBytes, kBlockBytes).code, StatusCode::kOk);
  ASSERT_FALSE(client.requests.front().code.has_value());

  grant.endpoints = endpoints;
  client.get_volume().update_grants(lease.stripes);
  client.wait_for_requests();
  cluster.loop.run_for(1s);
  EXPECT_EQ(client.get_volume().get_state(), client::VolumeState::kStandby);
}

}  // namespace
}  // namespace keel::data_plane_test
