// Small writes within their volume's reservation, on shards that other volumes saturate.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"
#include "unit/data_plane/test_client.h"

namespace keel::data_plane_test {
namespace {

constexpr std::uint64_t kWriteCount = 900;
constexpr std::uint64_t kPendingCountMax = kWriteCount / 20;

// Offers writes of 1 KiB at `block_offset_bytes` of a block for 1 s, at 90% of the reservation.
// Returns the number of those that have neither completed nor got kBusy by then.
std::uint64_t count_pending_writes(std::uint64_t block_offset_bytes) {
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20, make_slow_profile(100));
  std::deque<LoadedVolume> neighbors;
  for (const VolumeId volume_id : {VolumeId{2}, VolumeId{3}, VolumeId{4}}) {
    neighbors.emplace_back(cluster, volume_id,
                           qos::Settings{.reservation_iops = 1500, .weight = 16}, 5ms);
  }
  TestClient client{cluster,
                    TestCluster::make_lease(1, {.reservation_iops = 1000, .weight = 1}),
                    {.bounds_latency = true}};
  for (LoadedVolume& neighbor : neighbors) neighbor.set_load({.depth = 256, .read_share = 0.3});
  cluster.loop.run_for(100ms);
  for (std::uint64_t index = 0; index < kWriteCount; ++index) {
    const std::uint64_t offset_bytes = index % 3 * kChunkBytes + index / 3 % 8 * 2 * kBlockBytes;
    std::ignore = client.submit(Operation::kWrite, offset_bytes + block_offset_bytes, 1024, 1);
    cluster.loop.run_for(Duration{1s} / kWriteCount);
  }
  return client.get_volume().get_statistics().pending_request_count;
}

TEST(StraddlingWriteTest, WritesWithinOneBlockCompleteOrGetBusy) {
  EXPECT_LE(count_pending_writes(0), kPendingCountMax);
}

TEST(StraddlingWriteTest, WritesAcrossTwoBlocksCompleteOrGetBusy) {
  EXPECT_LE(count_pending_writes(kBlockBytes - 512), kPendingCountMax);
}

}  // namespace
}  // namespace keel::data_plane_test
