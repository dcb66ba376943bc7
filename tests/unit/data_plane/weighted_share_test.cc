// How volumes of different weights divide saturated shards, with real engines on simulated time.

#include <gtest/gtest.h>

#include <numeric>

#include "support/known_issue.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr double kShareErrorMax = 0.1;

// Returns the largest relative error of a share. With `bounds_latency`, each volume offers more
// than the largest share, and kBusy refuses the excess. Otherwise it has 512 requests outstanding.
double measure_share_error(bool bounds_latency, Duration duration = 1s) {
  constexpr std::array<std::uint64_t, 4> kWeights{1, 2, 4, 16};
  TestCluster cluster(std::uint64_t{256} << 20, 16 << 20, make_slow_profile(80));
  std::deque<LoadedVolume> volumes;
  for (const std::uint64_t weight : kWeights) {
    volumes.emplace_back(cluster, VolumeId{1 + volumes.size()},
                         qos::Settings{.reservation_iops = 25, .weight = weight}, 5ms,
                         LoadedVolumeOptions{.volume = {.bounds_latency = bounds_latency}});
  }
  for (LoadedVolume& volume : volumes) {
    volume.set_load(bounds_latency ? Load{.rate_iops = 10'000, .read_share = 0.7}
                                   : Load{.depth = 512, .read_share = 0.7});
  }
  cluster.loop.run_for(500ms);
  for (LoadedVolume& volume : volumes) volume.take_result();
  cluster.loop.run_for(duration);

  std::vector<double> counts;
  for (LoadedVolume& volume : volumes) {
    const LoadedVolume::Result result = volume.take_result();
    counts.push_back(result.read_latencies.size() + result.write_latencies.size());
  }
  const double count_per_weight =
      std::reduce(counts.begin(), counts.end()) / std::reduce(kWeights.begin(), kWeights.end());
  double error = 0;
  for (std::size_t index = 0; index < counts.size(); ++index)
    error = std::max(error, std::abs(counts[index] / kWeights[index] / count_per_weight - 1));
  return error;
}

// The lightest volume completes 400 requests a second, so the measurement must last several times
// as long as its queue.
TEST(WeightedShareTest, VolumesWithDeepQueuesShareByWeight) {
  EXPECT_LE(measure_share_error(/*bounds_latency=*/false, 5s), kShareErrorMax);
}

// At the start, reads overtake writes and cost less. The error is 1 to 10%, depending on the seed.
TEST(WeightedShareTest, VolumesWithDeepQueuesShareByWeightSoonAfterTheirStart) {
  const double error = measure_share_error(/*bounds_latency=*/false);
  EXPECT_LE(error, 2 * kShareErrorMax);
  test::allow_known_issue([&] { EXPECT_LE(error, kShareErrorMax); });
}

// A read takes 6.4 ms in the media. If that counts as queueing, no volume waits at the shards.
TEST(WeightedShareTest, TimeInTheMediaDoesNotShortenTheBacklogs) {
  EXPECT_LE(measure_share_error(/*bounds_latency=*/true), 0.6);
}

TEST(WeightedShareTest, VolumesThatGetBusyShareByWeight) {
  const double error = measure_share_error(/*bounds_latency=*/true);
  test::allow_known_issue([&] { EXPECT_LE(error, kShareErrorMax); });
}

}  // namespace
}  // namespace keel::data_plane_test
