// Many clients probe the same servers, whose time for packets is limited.

#include <deque>
#include <map>

#include "data_plane/rpc/failure_detector.h"
#include "unit/rpc/rpc_fixture.h"

namespace keel::rpc {
namespace {

constexpr std::size_t kServerCount = 3;
constexpr std::size_t kClientCoreCount = 10;

Duration get_p99(const std::vector<Duration>& sorted) {
  return sorted.at(sorted.size() * 99 / 100);
}

// One client's connections to all servers, with their FailureDetector.
class Group {
 public:
  Group(ClientCore& core, const std::deque<EchoServer>& servers) : core_(core) {
    for (std::size_t index = 0; index < kServerCount; ++index) {
      Caller& caller = callers.emplace_back(core, servers[index].endpoint);
      caller.on_event = [this] { core_.scheduler.get_timers().schedule(timer_, kImmediately); };
      connections_[index] = &caller.connection;
    }
  }

  std::deque<Caller> callers;

 private:
  void update_detector() {
    core_.scheduler.get_timers().schedule(
        timer_, detector_.update(connections_, /*quorum_count=*/2, core_.scheduler.get_time()));
  }

  ClientCore& core_;
  FailureDetector detector_{/*failure_timeout=*/40ms};
  std::array<ClientConnection*, kServerCount> connections_{};
  Timer timer_{[this] { update_detector(); }};
};

class ProbeStormTest : public testing::Test {
 protected:
  ProbeStormTest() {
    for (std::size_t index = 0; index < kServerCount; ++index)
      servers.emplace_back(world, static_cast<HostId>(index));
    for (std::size_t index = 0; index < kClientCoreCount; ++index)
      cores.emplace_back(world, static_cast<HostId>(kServerCount + index));
  }
  ~ProbeStormTest() override {
    EXPECT_THAT(world.violations, testing::IsEmpty());
    world.network.set_packet_filter(nullptr);
  }

  void add_groups(std::size_t group_count) {
    while (groups.size() < group_count) {
      Group& group = groups.emplace_back(cores[groups.size() % kClientCoreCount], servers);
      for (Caller& caller : group.callers) ASSERT_TRUE(caller.wait_until_established());
    }
  }

  // The first `group_count` groups send requests to each server for about `duration`.
  void start_requests(std::size_t group_count, Duration mean_interval, Duration duration) {
    for (std::size_t index = 0; index < group_count; ++index) {
      for (Caller& caller : groups[index].callers)
        caller.start_open_loop({.service_time = 85us}, mean_interval, duration / mean_interval);
    }
  }

  // Each server takes `packet_time` for each packet, in the order of their arrival.
  void limit_packet_rate(Duration packet_time) {
    world.network.set_packet_filter([this, packet_time](const simulation::Packet& packet) {
      const auto index =
          static_cast<std::size_t>(simulation::SimulatedNetwork::get_host(packet.destination));
      if (index >= kServerCount) return true;
      const TimePoint now = world.loop.get_time();
      idle_times[index] = std::max(idle_times[index], now) + packet_time;
      world.loop.schedule(idle_times[index] - now,
                          [this, packet] { world.network.send_packet(packet); });
      return false;
    });
  }

  void set_one_way_latency(Duration minimum, Duration maximum) {
    simulation::NetworkOptions options = TestWorld::get_default_options();
    options.latency = {.minimum = minimum, .maximum = maximum, .outlier_probability = 0};
    world.network.set_options(options);
  }

  // Each connection has 30 requests a second, with a round trip of 3 to 20 ms.
  void start_slow_network(Duration duration) {
    set_one_way_latency(1500us, 10ms);
    limit_packet_rate(/*packet_time=*/50us);
    start_requests(groups.size(), /*mean_interval=*/33ms, duration);
  }

  // Each packet waits for up to `scale`, and a few for up to 16 times as long.
  void add_heavy_tailed_delays(Duration scale) {
    world.network.set_packet_filter([this, scale](const simulation::Packet& packet) {
      Duration delay = world.random.draw_duration({}, scale);
      for (int count = 0; count < 4 && world.random.draw_chance(0.3); ++count) delay *= 2;
      TimePoint& arrival_time =
          arrival_times[{simulation::SimulatedNetwork::get_host(packet.source),
                         simulation::SimulatedNetwork::get_host(packet.destination)}];
      arrival_time = std::max(arrival_time + 50us, world.loop.get_time() + delay);
      world.loop.schedule(arrival_time - world.loop.get_time(),
                          [this, packet] { world.network.send_packet(packet); });
      return false;
    });
  }

  // From now on, `process` stalls for 2 to 64 ms about six times a second.
  void stall_at_random(simulation::Process& process) {
    Duration delay = world.random.draw_duration({}, 300ms);
    if (process.is_paused()) {
      delay = world.random.draw_duration(2ms, 4ms);
      for (int count = 0; count < 2; ++count) delay *= 1 << world.random.draw_below(3);
    }
    world.loop.schedule(delay, [this, &process] {
      process.set_paused(!process.is_paused());
      stall_at_random(process);
    });
  }

  // Returns the sorted latencies of the requests that were answered since the last call.
  std::vector<Duration> take_latencies() {
    std::vector<Duration> latencies;
    for (Group& group : groups) {
      for (Caller& caller : group.callers)
        std::ranges::copy(std::exchange(caller.latencies, {}), std::back_inserter(latencies));
    }
    std::ranges::sort(latencies);
    return latencies;
  }

  std::uint64_t get_probe_count() const {
    std::uint64_t count = 0;
    for (const ClientCore& core : cores) count += core.client.get_statistics().probe_count;
    return count;
  }
  Duration get_timeout() const { return groups[0].callers[0].connection.get_timeout(); }

  TestWorld world;
  std::deque<EchoServer> servers;
  std::deque<ClientCore> cores;
  std::deque<Group> groups;
  std::array<TimePoint, kServerCount> idle_times{};
  std::map<std::pair<HostId, HostId>, TimePoint> arrival_times;  // They keep packets in order.
};

// The servers are half busy, so the queue of a stall ends after as long again.
TEST_F(ProbeStormTest, ShortStallOfAServerWith300ClientsLeavesNoLongerQueue) {
  add_groups(300);
  start_requests(300, /*mean_interval=*/8ms, /*duration=*/400ms);
  world.loop.run_for(50ms);
  limit_packet_rate(/*packet_time=*/14us);
  world.loop.run_for(50ms);
  idle_times[0] = world.loop.get_time() + 3ms;
  world.loop.run_for(200ms);
  const std::vector<Duration> latencies = take_latencies();
  ASSERT_GT(latencies.size(), 30'000);
  EXPECT_LE(to_microseconds(latencies.back()), 4000);
  EXPECT_LE(to_microseconds(get_p99(latencies)), 3000);
}

TEST_F(ProbeStormTest, PromptAndBulkRequestsThatWaitInAServerAddFewProbes) {
  add_groups(1);
  const std::uint64_t initial_probe_count = get_probe_count();
  Caller& caller = groups[0].callers[0];
  for (const Urgency urgency : {Urgency::kPrompt, Urgency::kBulk})
    caller.post_calls({.urgency = urgency, .service_time = 500ms});
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_LT(get_probe_count() - initial_probe_count, 40);
}

TEST_F(ProbeStormTest, OnlyActiveConnectionsLengthenTheTimeout) {
  add_groups(300);
  start_requests(30, /*mean_interval=*/8ms, /*duration=*/100ms);
  world.loop.run_for(100ms);
  EXPECT_LE(to_microseconds(get_timeout()), 400);

  start_requests(300, /*mean_interval=*/8ms, /*duration=*/200ms);
  start_requests(1, /*mean_interval=*/8ms, /*duration=*/2s);
  world.loop.run_for(200ms);
  EXPECT_GE(to_microseconds(get_timeout()), 2000);
  world.loop.run_for(1500ms);
  EXPECT_LE(to_microseconds(get_timeout()), 400);
}

// At this MTU, 1.2% of the reads lose a packet, and half of them one that nothing follows. A
// request has two exchanges, so each must keep the budget at its 99.5th percentile.
TEST_F(ProbeStormTest, LostPacketsOf300ClientsAreRepeatedBeforeTheLongerTimeout) {
  simulation::NetworkOptions options = TestWorld::get_default_options();
  options.mtu_bytes = 1500;
  options.datagram_loss_probability = 0.003;
  world.network.set_options(options);
  add_groups(300);
  for (Group& group : groups) group.callers[0].start_open_loop(kRead, 6ms, /*count=*/400);
  world.loop.run_for(1500ms);
  take_latencies();
  const std::uint64_t initial_probe_count = get_probe_count();
  world.loop.run_for(500ms);
  ASSERT_GE(to_microseconds(get_timeout()), 2000);
  const std::vector<Duration> latencies = take_latencies();
  EXPECT_LE(to_microseconds(latencies.at(latencies.size() * 998 / 1000)), 1400);
  EXPECT_LE(get_probe_count() - initial_probe_count, latencies.size() / 50);
}

// The queue makes every request exceed the delay of an early probe.
TEST_F(ProbeStormTest, EarlyProbesAfterLossesDoNotSustainAQueue) {
  add_groups(300);
  start_requests(300, /*mean_interval=*/8ms, /*duration=*/400ms);
  world.network.set_packet_filter(
      [this](const simulation::Packet&) { return world.random.draw_below(20) > 0; });
  world.loop.run_for(150ms);
  limit_packet_rate(/*packet_time=*/14us);
  world.loop.run_for(50ms);
  take_latencies();
  idle_times[0] = world.loop.get_time() + 3ms;
  world.loop.run_for(50ms);
  EXPECT_LE(to_microseconds(take_latencies().back()), 8000);
  world.loop.run_for(50ms);
  EXPECT_LE(to_microseconds(get_p99(take_latencies())), 600);
}

TEST_F(ProbeStormTest, OnsetOfJitterFarAboveTheTimeoutDelaysRequestsOnlyBriefly) {
  add_groups(150);
  start_slow_network(/*duration=*/2s);
  world.loop.run_for(1s);
  EXPECT_LE(get_probe_count(), 4 * take_latencies().size());
  world.loop.run_for(1s);
  EXPECT_LE(to_microseconds(get_p99(take_latencies())), 21'000);
}

TEST_F(ProbeStormTest, FrequentShortStallsOnALongPathAddFewProbes) {
  set_one_way_latency(1500us, 4ms);
  add_groups(40);
  for (EchoServer& server : servers) stall_at_random(server.process);
  start_requests(40, /*mean_interval=*/33ms, /*duration=*/15s);
  world.loop.run_for(2s);
  take_latencies();
  const std::uint64_t initial_probe_count = get_probe_count();
  world.loop.run_for(12s);
  EXPECT_LE((get_probe_count() - initial_probe_count) * 1000 / take_latencies().size(), 100);
}

// The base round trip is below 1 ms, and the typical one near 3 ms.
TEST_F(ProbeStormTest, HeavyTailOfDelaysAddsFewProbes) {
  set_one_way_latency(350us, 400us);
  add_groups(10);
  add_heavy_tailed_delays(1ms);
  start_requests(10, /*mean_interval=*/16ms, /*duration=*/7s);
  world.loop.run_for(2s);
  take_latencies();
  const std::uint64_t initial_probe_count = get_probe_count();
  world.loop.run_for(4s);
  EXPECT_LE((get_probe_count() - initial_probe_count) * 1000 / take_latencies().size(), 20);
}

TEST_F(ProbeStormTest, RequestsSharePacketsBehindAQueueThatIsOftenShort) {
  set_one_way_latency(350us, 400us);
  add_groups(1);
  add_heavy_tailed_delays(8ms);
  start_requests(1, /*mean_interval=*/4ms, /*duration=*/7s);
  world.loop.run_for(2s);
  take_latencies();
  const Statistics& statistics = cores[0].client.get_statistics();
  const std::uint64_t initial_packet_count = statistics.sent_packet_count;
  world.loop.run_for(4s);
  EXPECT_LE((statistics.sent_packet_count - initial_packet_count) * 100 / take_latencies().size(),
            60);
}

// The core runs for 1 ms in every 3, so it misses most of its deadlines.
TEST_F(ProbeStormTest, ClientThatLacksCpuTimeLearnsALongQueue) {
  add_groups(1);
  set_one_way_latency(200ms, 200ms);
  start_requests(1, /*mean_interval=*/20ms, /*duration=*/4s);
  for (int step = 0; step < 3000; ++step) {
    cores[0].process.set_paused(step % 3 != 0);
    world.loop.run_for(1ms);
  }
  cores[0].process.set_paused(false);
  for (const Caller& caller : groups[0].callers)
    EXPECT_GE(caller.connection.get_window().get_round_trip() / 1ms, 350);
}

TEST_F(ProbeStormTest, StallsOfASecondOnASlowNetworkAddFewProbes) {
  set_one_way_latency(1500us, 10ms);
  add_groups(150);
  start_slow_network(/*duration=*/3500ms);
  world.loop.run_for(1s);
  take_latencies();
  const std::uint64_t initial_probe_count = get_probe_count();
  for (simulation::Process* const process : {&servers[0].process, &cores[0].process}) {
    process->set_paused(true);
    world.loop.run_for(1s);
    process->set_paused(false);
  }
  EXPECT_LE(get_probe_count() - initial_probe_count, take_latencies().size() / 4);
  world.loop.run_for(200ms);
  take_latencies();
  world.loop.run_for(300ms);
  EXPECT_LE(to_microseconds(get_p99(take_latencies())), 21'000);
}

}  // namespace
}  // namespace keel::rpc
