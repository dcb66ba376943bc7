// One of ten clients, or one node, has a link or a CPU that stalls. All volumes stay within their
// reservations.

#include <gtest/gtest.h>

#include "unit/data_plane/loaded_volume.h"

namespace keel::data_plane_test {
namespace {

using simulation::HostId;

constexpr std::uint32_t kClientCount = 10;
constexpr HostId get_client_host(std::uint32_t index) { return HostId{101 + index}; }
constexpr HostId kSlowClientHost = get_client_host(0);
constexpr HostId kSlowNodeHost{0};
constexpr Duration kBudget = 5ms;
constexpr Load kBusyLoad{.rate_iops = 1600, .read_share = 0.7};
constexpr Load kLightLoad{.rate_iops = 100, .read_share = 0.7};

class SlowMachineTest : public testing::Test {
 protected:
  struct Outcome {
    std::size_t request_count = 0;
    Duration p99{};
    Duration longest_latency{};
    client::HolderStatistics statistics;
  };

  // The first volume is that of the slow client. The second is as busy.
  SlowMachineTest() {
    set_one_way_latency(30us);
    for (std::uint32_t index = 0; index < kClientCount; ++index) {
      volumes_.emplace_back(cluster_, VolumeId{1 + index},
                            qos::Settings{.reservation_iops = index < 2 ? 2000U : 250U}, kBudget,
                            LoadedVolumeOptions{.volume = {.bounds_latency = true},
                                                .working_set_bytes = 24 * kChunkBytes,
                                                .host = get_client_host(index)});
    }
    cluster_.loop.run_for(2s);
    cluster_.network.set_packet_filter([this](simulation::Packet& packet) {
      const bool is_held = cluster_.network.get_host(packet.source) == stalled_host_ ||
                           cluster_.network.get_host(packet.destination) == stalled_host_;
      if (is_held) held_packets_.push_back(packet);
      return !is_held;
    });
    for (std::uint32_t index = 0; index < kClientCount; ++index)
      volumes_[index].set_load(index < 2 ? kBusyLoad : kLightLoad);
    cluster_.loop.run_for(500ms);
    for (LoadedVolume& volume : volumes_) volume.take_result();
  }

  void set_one_way_latency(Duration latency) {
    cluster_.network.set_options(
        {.latency = {latency, latency + 20us, 0}, .buffer_bytes = 4 << 20});
  }

  // A stalled link keeps its packets, as a descheduled tunnel does.
  void set_link_stalled(HostId host, bool is_stalled) {
    const auto set_blocked = [&](HostId peer) {
      for (const auto& [source, destination] : {std::pair{host, peer}, std::pair{peer, host}}) {
        is_stalled ? cluster_.network.block_link(source, destination)
                   : cluster_.network.unblock_link(source, destination);
      }
    };
    for (std::uint32_t index = 0; index < 3; ++index) set_blocked(HostId{index});
    for (std::uint32_t index = 0; index < kClientCount; ++index)
      set_blocked(get_client_host(index));
    stalled_host_ = is_stalled ? std::optional{host} : std::nullopt;
    for (std::size_t index = 0; index < held_packets_.size(); ++index) {
      cluster_.loop.schedule(index * 5us, [this, packet = std::move(held_packets_[index])] {
        cluster_.network.send_packet(packet);
      });
    }
    held_packets_.clear();
  }

  // Stalls and runs alternate, and each lasts up to `stall_time_max`. Returns the total time.
  Duration run_stalls(Duration stall_time_max, const std::function<void(bool)>& set_stalled) {
    const TimePoint start_time = cluster_.loop.get_time();
    simulation::Random random{1};
    while (cluster_.loop.get_time() < start_time + 8s) {
      for (const bool is_stalled : {true, false}) {
        set_stalled(is_stalled);
        cluster_.loop.run_for(random.draw_duration({}, stall_time_max));
        for (const wire::StripeReport& stripe : volumes_.front().get_volume().get_report().stripes)
          EXPECT_FALSE(stripe.needs_witness);
      }
    }
    cluster_.loop.run_for(500ms);
    return cluster_.loop.get_time() - start_time;
  }

  Outcome take_outcome(std::size_t index) {
    auto [latencies, write_latencies] = volumes_[index].take_result();
    latencies.insert(latencies.end(), write_latencies.begin(), write_latencies.end());
    const auto statistics = volumes_[index].get_volume().get_statistics();
    return {latencies.size(), get_quantile(latencies, 0.99), get_quantile(latencies, 1),
            statistics};
  }

  // Expects that the slow client has got its load within `latency_max`, and has harmed no other.
  void expect_isolation(Duration duration, Duration latency_max) {
    for (std::size_t index = 0; index < kClientCount; ++index) {
      SCOPED_TRACE(testing::Message() << "volume " << index);
      const Outcome outcome = take_outcome(index);
      EXPECT_EQ(outcome.statistics.failover_count, 0);
      EXPECT_EQ(outcome.statistics.busy_count, 0);
      EXPECT_LE(outcome.p99 / 1us, (index == 0 ? latency_max : kBudget) / 1us);
      if (index == 0) {
        EXPECT_GE(outcome.request_count, 0.95 * kBusyLoad.rate_iops * (duration / 1.0s));
      }
    }
  }

  // Expects that no volume has waited for a node that stalls.
  void expect_short_waits() {
    for (std::size_t index = 0; index < kClientCount; ++index) {
      SCOPED_TRACE(testing::Message() << "volume " << index);
      const Outcome outcome = take_outcome(index);
      EXPECT_EQ(outcome.statistics.busy_count, 0);
      EXPECT_LE(outcome.p99 / 1us, kBudget / 1us);
      EXPECT_LE(outcome.longest_latency / 1us, 10'000);
    }
    // Only a replica that has been left receives a sync.
    for (const std::uint32_t index : {1, 2})
      EXPECT_EQ(cluster_.get_node(index).shard->get_statistics().synced_bytes, 0) << index;
  }

  bool wait_until_clean(Duration timeout) {
    const auto is_clean = [](LoadedVolume& volume) {
      return std::ranges::all_of(volume.get_volume().get_report().stripes,
                                 &wire::StripeReport::is_clean);
    };
    for (; timeout > Duration{}; timeout -= 100ms) {
      cluster_.loop.run_for(100ms);
      if (std::ranges::all_of(volumes_, is_clean)) return true;
    }
    return false;
  }

  TestCluster cluster_{std::uint64_t{256} << 20, 16 << 20, media::kNvmeProfile};
  std::optional<HostId> stalled_host_;
  std::vector<simulation::Packet> held_packets_;
  std::deque<LoadedVolume> volumes_;
};

TEST_F(SlowMachineTest, LongLinkCausesNoRefusal) {
  cluster_.network.set_host_link(kSlowClientHost, {.delay = 10ms});
  cluster_.loop.run_for(3s);
  expect_isolation(3s, /*latency_max=*/45ms);  // A request may wait for one that it overlaps.
}

TEST_F(SlowMachineTest, ClientWithAStallingLinkHarmsOnlyItsVolume) {
  cluster_.network.set_host_link(kSlowClientHost, {.delay = 1500us});
  for (const Duration stall_time_max : {200ms, 1000ms}) {
    const Duration duration = run_stalls(
        stall_time_max, [&](bool is_stalled) { set_link_stalled(kSlowClientHost, is_stalled); });
    expect_isolation(duration, 2 * stall_time_max);
  }
}

TEST_F(SlowMachineTest, ClientWithAStallingCpuHarmsOnlyItsVolume) {
  // Latencies count from the submission, which follows the stall.
  const Duration duration =
      run_stalls(1s, [&](bool is_stalled) { volumes_.front().set_paused(is_stalled); });
  expect_isolation(duration, /*latency_max=*/1s);
}

TEST_F(SlowMachineTest, NodeWithAStallingLinkDelaysNoVolume) {
  run_stalls(1s, [&](bool is_stalled) { set_link_stalled(kSlowNodeHost, is_stalled); });
  expect_short_waits();
}

TEST_F(SlowMachineTest, NodeWithAStallingCpuDelaysNoVolume) {
  run_stalls(1s, [&](bool is_stalled) { cluster_.get_node(0).process.set_paused(is_stalled); });
  expect_short_waits();
}

// The stalls use up the hedge budget, and leave idle connections only their own round trips.
TEST_F(SlowMachineTest, NodeThatStallsTenTimesASecondDelaysNoVolume) {
  run_stalls(100ms, [&](bool is_stalled) { cluster_.get_node(0).process.set_paused(is_stalled); });
  expect_short_waits();
}

TEST_F(SlowMachineTest, StripesAreCleanSoonAfterANodeHasPausedFor8Seconds) {
  cluster_.get_node(0).process.set_paused(true);
  cluster_.loop.run_for(8s);
  cluster_.get_node(0).process.set_paused(false);
  EXPECT_TRUE(wait_until_clean(3s));
  expect_short_waits();
}

// Its members answer one after the other, when all have been silent for longer than any timeout.
TEST_F(SlowMachineTest, ClientLeavesNoMemberAfterItsLinkHasStalledFor8Seconds) {
  volumes_.front().set_load(kLightLoad);
  set_link_stalled(kSlowClientHost, true);
  cluster_.loop.run_for(8s);
  cluster_.network.set_host_link(kSlowNodeHost, {.delay = 200us});
  set_link_stalled(kSlowClientHost, false);
  cluster_.loop.run_for(1s);
  const Outcome outcome = take_outcome(0);
  EXPECT_EQ(outcome.statistics.failover_count, 0);
  EXPECT_EQ(outcome.statistics.busy_count, 0);
  EXPECT_EQ(outcome.statistics.pending_request_count, 0);
}

// A replica that has been left stalls again during its return.
class StalledRejoinTest : public testing::Test {
 protected:
  StalledRejoinTest() {
    cluster_.loop.run_for(2s);
    volume_.set_load({.rate_iops = 8000, .stripe_index = 0});
    get_node().process.set_paused(true);
    cluster_.loop.run_for(200ms);
    get_node().process.set_paused(false);
  }

  TestNode& get_node() { return cluster_.get_node(0); }
  wire::StripeReport get_report() { return volume_.get_volume().get_report().stripes.front(); }

  void expect_short_wait_for_stall(const std::function<bool()>& is_stall_due) {
    ASSERT_TRUE(cluster_.loop.run_until(is_stall_due, 1s));
    get_node().process.set_paused(true);
    volume_.take_result();
    cluster_.loop.run_for(100ms);
    const std::vector<Duration> latencies = volume_.take_result().write_latencies;
    EXPECT_GT(latencies.size(), 700);
    EXPECT_LE(get_quantile(latencies, 1) / 1us, 10'000);
    get_node().process.set_paused(false);
    EXPECT_TRUE(cluster_.loop.run_until([&] { return get_report().is_clean; }, 5s));
  }

  TestCluster cluster_{std::uint64_t{256} << 20, 16 << 20, media::kNvmeProfile};
  LoadedVolume volume_{cluster_, VolumeId{1}, {.reservation_iops = 10'000}, kBudget};
};

TEST_F(StalledRejoinTest, WritesDoNotWaitForTheCreditOfTheirForwards) {
  expect_short_wait_for_stall(
      [&] { return get_node().shard->get_statistics().forwarded_bytes > 0; });
}

TEST_F(StalledRejoinTest, WritesDoNotWaitForTheViewChange) {
  expect_short_wait_for_stall([&] { return !get_report().is_available; });
}

// The traffic of other machines keeps a queue of 0 to 20 ms in each direction of each node's link.
// The parameter is the latency of one direction without that queue.
class CongestedNetworkTest : public testing::TestWithParam<Duration> {
 protected:
  static constexpr std::uint64_t kReservationIops = 8000;

  CongestedNetworkTest() {
    cluster_.network.set_options(
        {.latency = {GetParam(), GetParam() + 20us, 0}, .buffer_bytes = 4 << 20});
    volume_.emplace(cluster_, VolumeId{1}, qos::Settings{.reservation_iops = kReservationIops}, 1ms,
                    LoadedVolumeOptions{.volume = {.bounds_latency = true},
                                        .working_set_bytes = 24 * kChunkBytes,
                                        .host = kSlowClientHost});
    cluster_.loop.run_for(2s);
    cluster_.network.set_packet_filter([this](simulation::Packet& /*packet*/) {
      ++packet_count_;
      return true;
    });
  }

  // Returns the completed requests of the last two of three seconds.
  std::size_t run_load(double rate_iops) {
    volume_->set_load({.rate_iops = rate_iops, .read_share = 0.7});
    std::array<Duration, 3> delays{};
    for (int step = 0; step < 30'000; ++step) {
      if (step == 10'000) {
        volume_->take_result();
        packet_count_ = 0;
      }
      for (std::uint32_t index = 0; index < delays.size(); ++index) {
        const bool is_rising = step / (500 + 70 * index) % 2 == 0;
        delays[index] = std::clamp<Duration>(delays[index] + (is_rising ? 40us : -20us), {}, 20ms);
        cluster_.network.set_host_link(HostId{index}, {.delay = delays[index]});
      }
      cluster_.loop.run_for(100us);
    }
    const auto [read_latencies, write_latencies] = volume_->take_result();
    return read_latencies.size() + write_latencies.size();
  }

  TestCluster cluster_{std::uint64_t{256} << 20, 16 << 20, media::kNvmeProfile};
  std::optional<LoadedVolume> volume_;
  std::size_t packet_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(BaseLatencies, CongestedNetworkTest, testing::Values(30us, 350us, 1500us));

TEST_P(CongestedNetworkTest, VolumeGetsItsReservationWithoutRefusals) {
  constexpr double kRateIops = 0.8 * kReservationIops;
  EXPECT_GE(run_load(kRateIops), 0.97 * 2 * kRateIops);
  EXPECT_EQ(volume_->get_volume().get_statistics().busy_count, 0);
  EXPECT_EQ(volume_->get_volume().get_statistics().failover_count, 0);
}

// Each connection has 250 messages a second, as in a fleet at its peak.
TEST_P(CongestedNetworkTest, RequestsAndEpochChecksSharePackets) {
  const std::size_t request_count = run_load(375);
  EXPECT_GE(request_count, 700);
  EXPECT_LE(packet_count_, 1.15 * request_count);
}

}  // namespace
}  // namespace keel::data_plane_test
