#include "support/witness_slot.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kMiB = 1 << 20;

TEST(WitnessSpaceTest, WitnessStopsAtItsQuotaPlusTheSharedSpace) {
  TestCluster cluster;
  TestClient client{cluster, TestCluster::make_lease(1)};
  shard::Shard& witness = *cluster.get_node(kWitnessSlot).shard;
  witness.set_witness_space(8 * kMiB);
  cluster.kill_node(0);

  // The quota of this volume of 1 GiB is 16 MiB.
  std::uint64_t written_bytes = 0;
  const auto is_complete = [&] { return client.requests.back().code.has_value(); };
  for (; written_bytes < 64 * kMiB; written_bytes += kMiB) {
    ASSERT_TRUE(client.submit(Operation::kWrite, written_bytes, kMiB, 1).is_ok());
    if (!cluster.loop.run_until(is_complete, 5s)) break;
  }
  EXPECT_NEAR(written_bytes, 24 * kMiB, kMiB);

  witness.set_witness_space(16 * kMiB);
  client.wait_for_requests();
  EXPECT_EQ(client.requests.back().code, StatusCode::kOk);
}

}  // namespace
}  // namespace keel::data_plane_test
