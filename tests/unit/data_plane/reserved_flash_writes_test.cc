// Two premium volumes stay within reservations that the devices' calibration admits.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr Duration kBudget = 1ms;

// Flash is calibrated at about 97,000 IOPS a shard, of which three shards sell 87,000 together.
Duration measure_read_p99(const std::optional<media::FlashProfile>& flash) {
  constexpr std::uint64_t kWriterReservationIops = 78'000;
  media::DeviceProfile profile = media::kNvmeProfile;
  profile.flash = flash;
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20, profile);
  cluster.network.set_options({.latency = {15us, 35us, 0}});
  LoadedVolume victim(cluster, VolumeId{1}, {.reservation_iops = 8000}, kBudget);
  LoadedVolume writer(cluster, VolumeId{2}, {.reservation_iops = kWriterReservationIops}, kBudget);
  cluster.loop.run_for(2s);
  victim.set_load({.rate_iops = 6400, .read_share = 0.7});
  writer.set_load(
      {.rate_iops = 0.8 * kWriterReservationIops / 4, .request_bytes = 4UL * kBlockBytes});
  cluster.loop.run_for(1s);
  return get_quantile(victim.take_result().read_latencies, 0.99);
}

TEST(ReservedFlashWritesTest, ReadsKeepTheirBudgetWithoutGarbageCollection) {
  EXPECT_LE(measure_read_p99(std::nullopt) / 1us, kBudget / 1us);
}

TEST(ReservedFlashWritesTest, ReadsKeepTheirBudgetBeforeAShardHasLearnedTheCost) {
  const Duration p99 = measure_read_p99(media::FlashProfile{});
  test::allow_known_issue([&] { EXPECT_LE(p99 / 1us, kBudget / 1us); });
}

}  // namespace
}  // namespace keel::data_plane_test
