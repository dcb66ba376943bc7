// Reads that wait for their confirmation while the membership changes.

#include <gtest/gtest.h>

#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

// The candidate shares node 0 with the other replica, so it outlasts nodes 1 and 2.
TEST(SwapReadTest, AReadThatWasAnsweredDuringASwapCompletesAfterIt) {
  TestCluster cluster;
  wire::Lease lease = TestCluster::make_lease(1);
  TestClient client{cluster, lease};
  wire::StripeGrant& grant = lease.stripes.front();
  wire::Capability& capability = grant.capability;
  const auto publish_membership = [&] {
    capability.issued_revision = get_successor(capability.issued_revision);
    ++grant.membership_version;
    grant.member_signatures.fill(wire::sign_capability(kNodeKey, capability));
    client.get_volume().update_grants(lease.stripes);
  };
  cluster.kill_node(1);
  client.run(Operation::kWrite, 0, kBlockBytes, 1);
  capability.replaced_slot = 1;
  capability.members[kCandidateSlot] = {MemberId{9}, capability.members[0].store_id};
  grant.endpoints[kCandidateSlot] = grant.endpoints[0];
  publish_membership();
  ASSERT_TRUE(cluster.loop.run_until(
      [&] {
        return client.get_volume().get_report().stripes[0].swap_membership_version.has_value();
      },
      10s));

  cluster.get_node(2).process.set_paused(true);
  ASSERT_TRUE(client.submit(Operation::kRead, 0, kBlockBytes).is_ok());
  cluster.loop.run_for(1s);
  ASSERT_FALSE(client.requests.back().code);

  capability.members[1] = std::exchange(capability.members[kCandidateSlot], {});
  grant.endpoints[1] = grant.endpoints[0];
  publish_membership();
  cluster.loop.run_for(1s);
  EXPECT_EQ(client.requests.back().code, StatusCode::kOk);
  EXPECT_TRUE(is_filled(client.requests.back().bytes, 1));
}

}  // namespace
}  // namespace keel::data_plane_test
