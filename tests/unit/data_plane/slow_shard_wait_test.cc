// How long accepted requests wait at shards that have become ten times slower than at calibration.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr Duration kWaitMax = 50ms;
constexpr Duration kThrottleDelay = 3s;

// The reservations fit the calibrated capacity of 20,000 reads a second on each shard. The neighbor
// has `neighbor_depth` reads outstanding. Returns the longest read of a volume that accepts kBusy.
Duration measure_longest_read(std::uint64_t reservation_iops, double rate_iops,
                              std::uint64_t neighbor_reservation_iops = 0, int neighbor_depth = 0) {
  media::DeviceProfile profile = make_slow_profile(10);
  profile.throttle_delay = kThrottleDelay;
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20, profile);
  LoadedVolume volume(cluster, VolumeId{1}, {.reservation_iops = reservation_iops}, 5ms,
                      {.volume = {.bounds_latency = true}, .working_set_bytes = 24 * kChunkBytes});
  LoadedVolume neighbor(cluster, VolumeId{2}, {.reservation_iops = neighbor_reservation_iops}, 5ms);
  cluster.loop.run_for(kThrottleDelay);
  neighbor.set_load({.depth = neighbor_depth, .read_share = 1});
  volume.set_load({.rate_iops = rate_iops, .read_share = 1});
  cluster.loop.run_for(2s);
  neighbor.set_load({});
  volume.set_load({});
  cluster.loop.run_for(10s);
  const std::vector<Duration> latencies = volume.take_result().read_latencies;
  EXPECT_FALSE(latencies.empty());
  return get_quantile(latencies, 1);
}

TEST(SlowShardWaitTest, VolumeWithoutReservationWaitsBrieflyBesideAnotherWithoutOne) {
  EXPECT_LE(measure_longest_read(0, 200, 0, 512) / 1ms, kWaitMax / 1ms);
}

TEST(SlowShardWaitTest, VolumeWithoutReservationWaitsBrieflyWhileReservationsUseAllCapacity) {
  EXPECT_LE(measure_longest_read(0, 200, 8000, 512) / 1ms, kWaitMax / 1ms);
}

TEST(SlowShardWaitTest, VolumeAboveItsReservationWaitsBriefly) {
  EXPECT_LE(measure_longest_read(250, 8000) / 1ms, kWaitMax / 1ms);
}

TEST(SlowShardWaitTest, VolumeWithinItsReservationWaitsBriefly) {
  Duration wait_max{};
  for (const double rate_iops : {7900, 7950, 8000, 8050, 8100})
    wait_max = std::max(wait_max, measure_longest_read(10'000, rate_iops));
  EXPECT_LE(wait_max / 1ms, kWaitMax / 1ms);
}

}  // namespace
}  // namespace keel::data_plane_test
