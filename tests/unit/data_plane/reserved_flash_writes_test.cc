// Two premium volumes use all that admission sells of three flash shards that have learned nothing.

#include <gtest/gtest.h>

#include "control_plane/controller/logic/placement/booking.h"
#include "data_plane/media/calibration.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr Duration kBudget = 1ms;
constexpr std::uint64_t kReaderReservationIops = 8000;

// `writer_share` is the part of its reservation that the writer uses.
Duration measure_read_p99(const media::DeviceProfile& profile, std::uint64_t writer_iops,
                          double writer_share, std::uint64_t write_block_count,
                          bool has_failed_node) {
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20, profile);
  cluster.network.set_options({.latency = {15us, 35us, 0}});
  LoadedVolume reader(cluster, VolumeId{1}, {.reservation_iops = kReaderReservationIops}, kBudget);
  LoadedVolume writer(cluster, VolumeId{2}, {.reservation_iops = writer_iops}, kBudget);
  if (has_failed_node) cluster.kill_node(2);
  cluster.loop.run_for(2s);
  reader.set_load({.rate_iops = 0.8 * kReaderReservationIops, .read_share = 0.7});
  writer.set_load({.rate_iops = writer_share * writer_iops / write_block_count,
                   .request_bytes = write_block_count * kBlockBytes});
  cluster.loop.run_for(1s);
  return get_quantile(reader.take_result().read_latencies, 0.99);
}

Duration measure_flash_read_p99(std::uint64_t write_block_count, bool has_failed_node) {
  media::DeviceProfile profile = media::kNvmeProfile;
  profile.flash.emplace();
  // Recovery reserves 5% of each shard.
  const double bookable_iops =
      3 * 0.95 * media::get_bookable_write_iops(media::measure_profile(profile));
  controller::Booking booking;
  booking.set_replica_cost_percent(100);
  const std::uint64_t writer_iops =
      bookable_iops / booking.get_cost_per_reserved_iops(kTwoCopies, 3) - kReaderReservationIops;
  // Otherwise a lower admission would lower the load of the test unnoticed.
  EXPECT_GE(writer_iops, 14'000);
  return measure_read_p99(profile, writer_iops, 1, write_block_count, has_failed_node);
}

// A configured capacity_iops admits this much.
TEST(ReservedFlashWritesTest, ReadsKeepTheirBudgetWithoutGarbageCollection) {
  EXPECT_LE(measure_read_p99(media::kNvmeProfile, 78'000, 0.8, 4, /*has_failed_node=*/false) / 1us,
            kBudget / 1us);
}

TEST(ReservedFlashWritesTest, ReadsKeepTheirBudgetBeforeAShardHasLearnedTheCost) {
  EXPECT_LE(measure_flash_read_p99(4, /*has_failed_node=*/false) / 1us, kBudget / 1us);
}

TEST(ReservedFlashWritesTest, ReadsKeepTheirBudgetBesideLoneWritesWithANodeDown) {
  EXPECT_LE(measure_flash_read_p99(1, /*has_failed_node=*/true) / 1us, kBudget / 1us);
}

}  // namespace
}  // namespace keel::data_plane_test
