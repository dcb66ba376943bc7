// Backlogged volumes with a client each saturate the shards' cores, on simulated time.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

// Real shards have six times the clients, and a sixth of their costs. Lone requests at 70% reads
// then saturate the three cores at about 21,000 IOPS, and the volumes reserve 27,000.
constexpr std::size_t kVolumeCount = 36;
constexpr int kCostFactor = 6;

std::uint64_t get_reservation_iops(std::size_t volume_index) {
  return volume_index % 2 == 0 ? 500 : 1000;
}

// Pauses a node after each iteration for the CPU time of that iteration's packets and requests.
class CpuModel final : public io::Poller {
 public:
  CpuModel(simulation::EventLoop& loop, TestNode& node, int cost_factor)
      : loop_(loop), node_(node), cost_factor_(cost_factor) {
    node_.process.add_poller(*this);
  }
  ~CpuModel() override { node_.process.remove_poller(*this); }

  bool poll(TimePoint) override {
    const Duration cost = get_total_cost() - charged_cost_;
    if (cost == Duration{}) return false;
    charged_cost_ += cost;
    node_.process.set_paused(true);
    loop_.schedule(cost, [&process = node_.process] { process.set_paused(false); });
    return false;
  }
  TimePoint get_next_deadline() const override { return kNever; }

 private:
  Duration get_total_cost() const {
    const rpc::Statistics network = node_.shard->get_network_statistics().server;
    const ShardStatistics shard = node_.shard->get_statistics();
    return cost_factor_ * (network.received_packet_count * 3us + network.sent_packet_count * 6us +
                           (shard.read_count + shard.write_count) * 4us);
  }

  simulation::EventLoop& loop_;
  TestNode& node_;
  const int cost_factor_;
  Duration charged_cost_ = get_total_cost();
};

class SaturatedShardTest : public testing::Test {
 protected:
  struct Summary {
    double lowest_reservation_ratio = HUGE_VAL;
    Duration longest_latency{};
    Duration premium_write_p99{};
    double probes_per_request = 0;
  };

  // Beside the backlogged volumes, a premium one uses half of its reservation.
  void add_volumes(const client::VolumeOptions& options) {
    cluster_.network.set_options({.latency = {.outlier_probability = 0}, .buffer_bytes = 1 << 20});
    while (volumes_.size() < kVolumeCount) {
      volumes_.emplace_back(
          cluster_, VolumeId{1 + volumes_.size()},
          qos::Settings{.reservation_iops = get_reservation_iops(volumes_.size())},
          /*p99_budget=*/2ms,
          LoadedVolumeOptions{.volume = options, .working_set_bytes = 36 * kChunkBytes});
    }
    premium_volume_.emplace(
        cluster_, VolumeId{1 + kVolumeCount}, qos::Settings{.reservation_iops = 1000},
        /*p99_budget=*/1ms, LoadedVolumeOptions{.working_set_bytes = 6 * kChunkBytes});
    cluster_.loop.run_for(2s);  // Afterwards, requests conform again.
    premium_volume_->set_load({.rate_iops = 500, .read_share = 0.7});
    for (const std::uint32_t node_index : {0, 1, 2})
      cpu_models_.emplace_back(cluster_.loop, cluster_.get_node(node_index), kCostFactor);
  }

  // Returns the second that follows `warm_up_time`.
  Summary run_load(const Load& load, Duration warm_up_time) {
    for (LoadedVolume& volume : volumes_) volume.set_load(load);
    cluster_.loop.run_for(warm_up_time);
    for (LoadedVolume& volume : volumes_) volume.take_result();
    premium_volume_->take_result();
    const std::uint64_t initial_probe_count = count_probes();
    cluster_.loop.run_for(1s);

    Summary summary{.premium_write_p99 =
                        get_quantile(premium_volume_->take_result().write_latencies, 0.99)};
    double request_count = 0;
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      const auto [reads, writes] = volumes_[index].take_result();
      const double iops = reads.size() + writes.size();
      request_count += iops;
      summary.lowest_reservation_ratio =
          std::min(summary.lowest_reservation_ratio, iops / get_reservation_iops(index));
      summary.longest_latency =
          std::max({summary.longest_latency, get_quantile(reads, 1), get_quantile(writes, 1)});
    }
    summary.probes_per_request = (count_probes() - initial_probe_count) / request_count;
    return summary;
  }

 private:
  std::uint64_t count_probes() {
    std::uint64_t count = 0;
    for (const std::uint32_t node_index : {0, 1, 2})
      count += cluster_.get_node(node_index).shard->get_network_statistics().server.probe_count;
    return count;
  }

  TestCluster cluster_{std::uint64_t{512} << 20, /*log_bytes=*/32 << 20, media::kNvmeProfile};
  std::deque<LoadedVolume> volumes_;
  std::optional<LoadedVolume> premium_volume_;
  std::deque<CpuModel> cpu_models_;
};

TEST_F(SaturatedShardTest, ShallowQueuesGetTheirReservations) {
  add_volumes({});
  const Summary summary = run_load({.depth = 8, .read_share = 0.7}, /*warm_up_time=*/300ms);
  EXPECT_GE(summary.lowest_reservation_ratio, 1);
  // An iteration of this core takes up to 2 ms.
  EXPECT_LE(summary.premium_write_p99 / 1us, 5000);
}

TEST_F(SaturatedShardTest, TwiceThePeakKeepsTheReservationsAndABoundedLatency) {
  add_volumes({.bounds_latency = true});
  const Summary summary = run_load({.rate_iops = 2000, .read_share = 0.7}, /*warm_up_time=*/1s);
  EXPECT_GE(summary.lowest_reservation_ratio, 1);
  EXPECT_LE(summary.longest_latency / 1ms, 50);
  EXPECT_LE(summary.probes_per_request, 0.1);
}

// The two other cores then have 3/4 of the lone requests that saturate them, as admission allows.
// A p99 of the three seconds around the kill tolerates 30 ms of late requests.
TEST(FullyBookedKillTest, RequestsOfAtMost30MsMissTheirBudget) {
  constexpr std::size_t kClientCount = 260;
  constexpr double kTotalIops = 60'000;
  TestCluster cluster{std::uint64_t{512} << 20, /*log_bytes=*/64 << 20, media::kNvmeProfile};
  cluster.network.set_options({.latency = {.outlier_probability = 0}, .buffer_bytes = 4 << 20});
  std::deque<LoadedVolume> volumes;
  while (volumes.size() < kClientCount) {
    volumes.emplace_back(cluster, VolumeId{1 + volumes.size()},
                         qos::Settings{.reservation_iops = 245}, /*p99_budget=*/2ms,
                         LoadedVolumeOptions{.working_set_bytes = 3 * kChunkBytes});
  }
  cluster.loop.run_for(2s);  // Afterwards, requests conform again.
  std::deque<CpuModel> cpu_models;
  for (const std::uint32_t node_index : {1, 2})
    cpu_models.emplace_back(cluster.loop, cluster.get_node(node_index), /*cost_factor=*/1);
  for (LoadedVolume& volume : volumes) {
    volume.set_load({.rate_iops = kTotalIops / kClientCount, .read_share = 0.3});
    cluster.loop.run_for(20us);
  }
  cluster.loop.run_for(100ms);

  // A killed process does not close its connections.
  cluster.network.set_packet_filter([](const simulation::Packet&) { return false; });
  cluster.kill_node(0);
  cluster.network.set_packet_filter(nullptr);
  for (LoadedVolume& volume : volumes) volume.take_result();
  cluster.loop.run_for(120ms);
  double late_count = 0;
  for (LoadedVolume& volume : volumes) {
    const auto [reads, writes] = volume.take_result();
    ASSERT_FALSE(writes.empty());
    for (const auto* const latencies : {&reads, &writes})
      late_count += std::ranges::count_if(*latencies, [](Duration time) { return time > 2ms; });
  }
  EXPECT_LE(1000 * late_count / kTotalIops, 30);
}

// The devices are the limit here, so the shards' ports have no queue.
TEST(LongQueueTest, RequestsSharePacketsOnlyOnAShardWithManyClients) {
  const auto count_packets_per_read = [](std::size_t volume_count) {
    TestCluster cluster{std::uint64_t{512} << 20, /*log_bytes=*/32 << 20, make_slow_profile(8)};
    std::deque<LoadedVolume> volumes;
    while (volumes.size() < volume_count) {
      volumes.emplace_back(
          cluster, VolumeId{1 + volumes.size()}, qos::Settings{.reservation_iops = 4000},
          /*p99_budget=*/5ms, LoadedVolumeOptions{.working_set_bytes = 3 * kChunkBytes});
    }
    cluster.loop.run_for(2s);  // Afterwards, requests conform again.
    for (LoadedVolume& volume : volumes) volume.set_load({.depth = 24, .read_share = 1});
    cluster.loop.run_for(100ms);
    const shard::Shard& shard = *cluster.get_node(0).shard;
    const double packet_count = shard.get_network_statistics().server.received_packet_count;
    const double read_count = shard.get_statistics().read_count;
    cluster.loop.run_for(200ms);
    return (shard.get_network_statistics().server.received_packet_count - packet_count) /
           (shard.get_statistics().read_count - read_count);
  };
  EXPECT_LE(count_packets_per_read(72), 0.6 * count_packets_per_read(60));
}

}  // namespace
}  // namespace keel::data_plane_test
