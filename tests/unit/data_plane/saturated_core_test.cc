// Lone conforming requests saturate a shard's core, on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

constexpr std::size_t kClientCount = 200;
constexpr Duration kIterationTime = 100us;

// Makes each iteration of `process` take kIterationTime.
class IterationDelay final : public io::Poller {
 public:
  IterationDelay(simulation::EventLoop& loop, simulation::Process& process)
      : loop_(loop), process_(process) {
    process_.add_poller(*this);
  }
  ~IterationDelay() override { process_.remove_poller(*this); }

  bool poll(TimePoint) override {
    process_.set_paused(true);
    loop_.schedule(kIterationTime, [&process = process_] { process.set_paused(false); });
    return false;
  }
  TimePoint get_next_deadline() const override { return kNever; }

 private:
  simulation::EventLoop& loop_;
  simulation::Process& process_;
};

// The send jobs of all clients take about 3 ms. With a starved checkpoint, the p99 exceeds 300 ms.
TEST(SaturatedCoreTest, WritesDoNotWaitForAStarvedCheckpoint) {
  TestCluster cluster{std::uint64_t{256} << 20, /*log_bytes=*/4 << 20};
  cluster.network.set_options({.latency = {.outlier_probability = 0}});
  std::deque<LoadedVolume> volumes;
  while (volumes.size() < kClientCount) {
    volumes.emplace_back(cluster, VolumeId{1 + volumes.size()},
                         qos::Settings{.reservation_iops = 1000}, /*p99_budget=*/2ms,
                         LoadedVolumeOptions{.working_set_bytes = 3 * kChunkBytes});
  }
  // Afterwards, requests conform again and use datagrams.
  for (LoadedVolume& volume : volumes) volume.set_load({.rate_iops = 10, .read_share = 1});
  cluster.loop.run_for(2s);

  std::deque<IterationDelay> delays;
  for (const std::uint32_t node_index : {0, 1, 2})
    delays.emplace_back(cluster.loop, cluster.get_node(node_index).process);
  for (LoadedVolume& volume : volumes) volume.set_load({.rate_iops = 150, .read_share = 0.7});
  cluster.loop.run_for(200ms);
  for (LoadedVolume& volume : volumes) volume.take_result();
  cluster.loop.run_for(1s);

  std::vector<Duration> latencies;
  for (LoadedVolume& volume : volumes)
    std::ranges::copy(volume.take_result().write_latencies, std::back_inserter(latencies));
  EXPECT_GT(latencies.size(), 8700);  // Of about 9,000.
  EXPECT_LT(get_quantile(latencies, 0.99) / 1ms, 120);
}

}  // namespace
}  // namespace keel::data_plane_test
