// A node fails under hundreds of clients, on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

// Makes each iteration of a process take as long as a step of a real core.
class IterationDelay final : public io::Poller {
 public:
  IterationDelay(simulation::EventLoop& loop, simulation::Process& process)
      : loop_(loop), process_(process) {
    process.add_poller(*this);
  }

 private:
  bool poll(TimePoint /*now*/) override {
    process_.set_paused(true);
    loop_.schedule(qos::CoreScheduler::kStepCost, [this] { process_.set_paused(false); });
    return false;
  }
  TimePoint get_next_deadline() const override { return kNever; }

  simulation::EventLoop& loop_;
  simulation::Process& process_;
};

TEST(RestartStormTest, ClientsKeepTheirBudgetWhileAllOfThemFailOver) {
  constexpr Duration kBudget = 5ms;
  constexpr std::size_t kClientCount = 200;
  TestCluster cluster{std::uint64_t{512} << 20, 16 << 20, media::kNvmeProfile};
  std::deque<LoadedVolume> clients;
  while (clients.size() < kClientCount) {
    clients.emplace_back(cluster, VolumeId{1 + clients.size()},
                         qos::Settings{.reservation_iops = 100}, kBudget,
                         LoadedVolumeOptions{.working_set_bytes = 3 * kChunkBytes});
  }
  const IterationDelay first_delay{cluster.loop, cluster.get_node(1).process};
  const IterationDelay second_delay{cluster.loop, cluster.get_node(2).process};
  const auto measure_write_p99_us = [&](Duration duration) {
    cluster.loop.run_for(duration);
    std::vector<Duration> latencies;
    for (LoadedVolume& client : clients)
      std::ranges::copy(client.take_result().write_latencies, std::back_inserter(latencies));
    return get_quantile(latencies, 0.99) / 1us;
  };
  for (LoadedVolume& client : clients) client.set_load({.rate_iops = 60, .read_share = 0.3});
  measure_write_p99_us(500ms);
  ASSERT_LE(measure_write_p99_us(200ms), kBudget / 1us);
  // A killed process is silent until the kernel has closed its sockets.
  cluster.get_node(0).process.set_paused(true);
  cluster.loop.run_for(30ms);
  cluster.kill_node(0);
  EXPECT_LE(measure_write_p99_us(1s), kBudget / 1us);
}

}  // namespace
}  // namespace keel::data_plane_test
