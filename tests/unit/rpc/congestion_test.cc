// The window on slow, long and stalling links.

#include <deque>

#include "unit/rpc/rpc_fixture.h"

namespace keel::rpc {
namespace {

constexpr std::uint64_t kGigabitBytesPerSecond = 125'000'000;

class CongestionTest : public RpcFixture, public testing::WithParamInterface<Call> {
 protected:
  std::uint64_t count_lost_packets() const {
    return get_client_statistics().lost_packet_count + get_server_statistics().lost_packet_count;
  }

  static Call get_small_call() {
    return GetParam().request_block_count > 0 ? Call{.request_block_count = 1, .stream = 2}
                                              : Call{.reply_block_count = 1};
  }
};

TEST_P(CongestionTest, SaturatedLinkDelaysASmallNeighborByLittle) {
  world.network.set_host_link(kClientHost, {.bytes_per_second = kGigabitBytesPerSecond});
  Caller neighbor{core, echo.endpoint};
  connect();
  caller.set_closed_loop(GetParam(), 64);
  neighbor.start_open_loop(get_small_call(), 5ms, 600);
  // The queue must not creep into the base round trip.
  EXPECT_GE(measure_rate(4s), 0.95 * kGigabitBytesPerSecond);
  EXPECT_LE(to_microseconds(neighbor.get_latency(0.99)), 700);
  EXPECT_EQ(count_lost_packets(), 0);
}

TEST_P(CongestionTest, PromptRequestsPassTheBulkBacklogOfTheirConnection) {
  set_network(1500);
  world.network.set_host_link(kClientHost, {.bytes_per_second = kGigabitBytesPerSecond});
  connect();
  caller.post_calls(GetParam(), 200);
  world.loop.run_for(20ms);
  caller.latencies.clear();
  caller.post_calls(get_small_call());
  world.loop.run_for(2ms);
  EXPECT_LE(to_microseconds(caller.get_latency(0)), 700);
}

TEST_P(CongestionTest, EightConnectionsShareALink) {
  set_network(1500);
  world.network.set_host_link(kClientHost, {.bytes_per_second = kGigabitBytesPerSecond});
  connect();
  std::deque<Caller> others;
  for (int index = 0; index < 8; ++index) {
    others.emplace_back(core, echo.endpoint).set_closed_loop(GetParam(), 8);
    world.loop.run_for(20ms);
  }
  // Each has started behind the queue of the others.
  world.loop.run_for(500ms);
  for (Caller& other : others) other.transferred_bytes = 0;
  caller.start_open_loop(get_small_call(), 5ms, 100);
  world.loop.run_for(500ms);
  const double fair_bytes = kGigabitBytesPerSecond / 2.0 / 8;
  for (const Caller& other : others) EXPECT_GE(other.transferred_bytes, 0.4 * fair_bytes);
  EXPECT_LE(to_microseconds(caller.get_latency(0.99)), 1000);
}

TEST_P(CongestionTest, QueueOfNineStarvedConnectionsDoesNotGrow) {
  world.network.set_options({.latency = {15us, 35us, 0},
                             .buffer_bytes = 4 << 20,
                             .link_bytes_per_second = kGigabitBytesPerSecond});
  std::deque<Caller> others;
  for (int index = 0; index < 9; ++index) others.emplace_back(core, echo.endpoint);
  connect();
  for (Caller& other : others) ASSERT_TRUE(other.wait_until_established());
  for (Caller& other : others) other.set_closed_loop(GetParam(), 64);
  caller.start_open_loop(get_small_call(), 5ms, 400);
  world.loop.run_for(2s);
  EXPECT_LE(to_microseconds(caller.get_latency(0.9)), 1500);
}

TEST_P(CongestionTest, ConnectionsWhoseHandshakesMeetAQueueKeepItShort) {
  world.network.set_options({.latency = {15us, 35us, 0},
                             .buffer_bytes = 4 << 20,
                             .link_bytes_per_second = kGigabitBytesPerSecond});
  std::deque<Caller> others;
  for (int index = 0; index < 6; ++index) others.emplace_back(core, echo.endpoint);
  connect();
  for (Caller& other : others) other.set_closed_loop(GetParam(), 64);
  caller.start_open_loop(get_small_call(), 5ms, 400);
  world.loop.run_for(2s);
  EXPECT_LE(to_microseconds(caller.get_latency(0.9)), 3000);
}

TEST_P(CongestionTest, BulkFillsALinkWithARoundTripOf20Ms) {
  world.network.set_host_link(kClientHost,
                              {.delay = 10ms, .bytes_per_second = kGigabitBytesPerSecond});
  connect(20ms);
  caller.set_closed_loop(GetParam(), 200);
  world.loop.run_for(1s);
  EXPECT_GE(measure_rate(2s), 0.9 * kGigabitBytesPerSecond);
  EXPECT_LE(to_microseconds(caller.connection.get_window().get_round_trip()), 27'000);
}

TEST_P(CongestionTest, BulkRecoversWhenThePathBecomesLonger) {
  world.network.set_host_link(kClientHost, {.bytes_per_second = kGigabitBytesPerSecond / 5});
  connect();
  caller.set_closed_loop(GetParam(), 64);
  world.loop.run_for(100ms);
  world.network.set_host_link(kClientHost,
                              {.delay = 5ms, .bytes_per_second = kGigabitBytesPerSecond / 5});
  world.loop.run_for(3s);
  EXPECT_GE(measure_rate(1s), 0.9 * kGigabitBytesPerSecond / 5);
}

// A window that filled this link would also let connections raise each other's target. See
// journal/congestion-window.md.
TEST_P(CongestionTest, JitterFarAboveTheTargetLeavesTheMinimumWindow) {
  world.network.set_host_link(kClientHost, {.bytes_per_second = kGigabitBytesPerSecond / 5});
  connect();
  // The packets keep their order, and mostly wait for several milliseconds.
  TimePoint release_time;
  world.network.set_packet_filter([&](simulation::Packet& packet) {
    const TimePoint now = world.loop.get_time();
    if (now >= release_time) release_time = now + world.random.draw_duration({}, 4ms);
    world.loop.schedule(release_time - now, [this, packet] { world.network.send_packet(packet); });
    return false;
  });
  caller.set_closed_loop(GetParam(), 32);
  world.loop.run_for(2s);
  EXPECT_GE(measure_rate(5s), CongestionWindow::kBytesMin / 0.004);
  world.network.set_packet_filter(nullptr);
}

TEST_P(CongestionTest, ClientThatPollsRarelyDoesNotTakeThatForAQueue) {
  connect();
  caller.set_closed_loop(GetParam(), 4);
  for (int index = 0; index < 200; ++index) {
    core.process.set_paused(false);
    world.loop.run_for(20us);
    core.process.set_paused(true);
    world.loop.run_for(3ms);
  }
  EXPECT_GE(caller.latencies.size(), 200);
}

TEST_P(CongestionTest, ShallowBufferLosesFewPackets) {
  set_network(1500);
  world.network.set_host_link(
      kClientHost, {.bytes_per_second = 4 * kGigabitBytesPerSecond, .queue_delay_max = 100us});
  connect();
  caller.set_closed_loop(GetParam(), 32);
  EXPECT_GE(measure_rate(100ms), 0.8 * 4 * kGigabitBytesPerSecond);
  EXPECT_LE(count_lost_packets(), caller.transferred_bytes / 1400 / 20);
}

TEST_P(CongestionTest, RandomLossOf3PerMilleCostsLittleBandwidth) {
  set_network(1500, 0.003);
  world.network.set_host_link(kClientHost, {.bytes_per_second = 10 * kGigabitBytesPerSecond});
  connect();
  caller.set_closed_loop(GetParam(), 32);
  EXPECT_GE(measure_rate(50ms), 0.85 * 10 * kGigabitBytesPerSecond);
}

TEST_P(CongestionTest, ReservationPassesALongLinkWithoutWaiting) {
  world.network.set_host_link(kClientHost, {.delay = 10ms});
  connect(20ms);
  caller.start_open_loop(get_small_call(), 20us, 5000);
  ASSERT_TRUE(caller.wait_until_answered());
  // A request waits for at most kLongRoundTrip to share a packet, and never for the window.
  EXPECT_LE(to_microseconds(caller.get_latency(1) - kLongRoundTrip), 20'200);
  EXPECT_EQ(caller.late_count, 0);
}

TEST_P(CongestionTest, StallingLinkRepeatsNothingAndDelaysOnlyByItsStalls) {
  world.network.set_host_link(kClientHost, {.delay = 1500us});
  connect(3ms);
  StallingLink link{core, kClientHost};
  link.stall_at_random(200ms);
  caller.start_open_loop(get_small_call(), 1ms, 5000);
  ASSERT_TRUE(caller.wait_until_answered(10s));
  EXPECT_EQ(caller.latencies.size(), 5000);
  EXPECT_LE(to_microseconds(caller.get_latency(0.99)), 210'000);
  world.network.set_packet_filter(nullptr);
}

INSTANTIATE_TEST_SUITE_P(Directions, CongestionTest, testing::Values(kBulkRead, kBulkWrite),
                         [](const auto& info) { return info.index == 0 ? "Reads" : "Writes"; });

TEST(TypicalRoundTripTest, IgnoresADelayedHandshakeAndAStallButNotAnOutdatedMean) {
  CongestionWindow window;
  TimePoint now{10s};
  const auto record_sample = [&](Duration gap, Duration sample) {
    window.record_round_trip(sample, now += gap);
    return to_microseconds(window.get_typical_round_trip());
  };
  record_sample(0s, 1s);
  EXPECT_EQ(record_sample(10ms, 1ms), 1000);
  EXPECT_LT(record_sample(500ms, 500ms), 1100);
  for (int count = 0; count < 200; ++count) record_sample(10ms, 8ms);
  EXPECT_NEAR(record_sample(10ms, 8ms), 8000, 100);
  EXPECT_EQ(record_sample(10s, 2ms), 2000);
}

}  // namespace
}  // namespace keel::rpc
