// One of three nodes has a link that passes small packets at once, and few large ones.

#include <gtest/gtest.h>

#include "support/known_issue.h"
#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

// Returns the longest latency of a volume without a reservation in 10 s of the fault.
std::int64_t measure_latency_max_ms(bool drops_large_datagrams) {
  TestCluster cluster;
  LoadedVolume volume{cluster, VolumeId{1}, {}, /*p99_budget=*/{}};
  const simulation::ThrottledLink link{
      .host = simulation::SimulatedNetwork::get_host(TestCluster::get_endpoint(0)),
      .drops_large_datagrams = drops_large_datagrams};
  cluster.network.set_options({.throttled_link = link});
  volume.set_load({.rate_iops = 50, .read_share = 0.5, .request_bytes = 4 * kBlockBytes});
  cluster.loop.run_for(10s);
  volume.set_load({});
  cluster.network.set_options({});
  cluster.loop.run_for(60s);  // The result includes only completed requests.
  const LoadedVolume::Result result = volume.take_result();
  EXPECT_GT(result.read_latencies.size() + result.write_latencies.size(), 400);
  return std::max(get_quantile(result.read_latencies, 1), get_quantile(result.write_latencies, 1)) /
         1ms;
}

TEST(ThrottledNodeTest, EchoesOfSmallProbesDoNotKeepTheNodeInItsPairs) {
  EXPECT_LT(measure_latency_max_ms(/*drops_large_datagrams=*/true), 200);
}

TEST(ThrottledNodeTest, NodeIsLeftOutIfOnlyItsStreamsAreThrottled) {
  const std::int64_t latency_max_ms = measure_latency_max_ms(/*drops_large_datagrams=*/false);
  test::expect_known_issue([&] { EXPECT_LT(latency_max_ms, 1000); });
}

}  // namespace
}  // namespace keel::data_plane_test
