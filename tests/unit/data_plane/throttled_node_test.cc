// One of three nodes has a link that passes small packets at once, and few large ones.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"
#include "unit/data_plane/test_client.h"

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
  EXPECT_LT(measure_latency_max_ms(/*drops_large_datagrams=*/false), 1000);
}

TEST(ThrottledNodeTest, PausedNodeIsNotLeftBeforeALongPingTimeout) {
  TestCluster cluster;
  cluster.engine_options.ping_timeout = 1500ms;
  TestClient client{cluster, TestCluster::make_lease(1)};
  client.run(Operation::kWrite, 0, kBlockBytes, 1);
  cluster.get_node(0).process.set_paused(true);
  const TimePoint pause_time = cluster.loop.get_time();
  client.run(Operation::kWrite, 0, kBlockBytes, 2);
  EXPECT_GE((cluster.loop.get_time() - pause_time) / 1ms, 1500);
}

TEST(ThrottledNodeTest, QueueThatDelaysAllMembersCausesNoFailover) {
  TestCluster cluster;
  LoadedVolume volume{cluster, VolumeId{1}, {}, /*p99_budget=*/{}};
  for (std::uint64_t rate = 20'000'000; rate >= 150'000; rate = rate * 3 / 4) {
    cluster.network.set_options({.link_bytes_per_second = rate});
    volume.set_load({.depth = 32});
    cluster.loop.run_for(1s);
  }
  volume.take_result();
  cluster.loop.run_for(20s);
  EXPECT_GT(get_quantile(volume.take_result().write_latencies, 0.5), 1s);
  EXPECT_EQ(volume.get_volume().get_statistics().failover_count, 0);
}

}  // namespace
}  // namespace keel::data_plane_test
