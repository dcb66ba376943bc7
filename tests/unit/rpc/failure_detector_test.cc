#include "data_plane/rpc/failure_detector.h"

#include <deque>

#include "unit/rpc/rpc_fixture.h"

namespace keel::rpc {
namespace {

constexpr Duration kFailureTimeout = 40ms;

// A group of three members, each of which gets a write every millisecond.
class FailureDetectorTest : public testing::Test {
 protected:
  static HostId get_host(std::size_t index) { return static_cast<HostId>(10 + index); }

  FailureDetectorTest() {
    for (std::size_t index = 0; index < connections_.size(); ++index) {
      Caller& caller =
          callers.emplace_back(core, servers.emplace_back(world, get_host(index)).endpoint);
      caller.on_event = [this] { core.scheduler.get_timers().schedule(timer_, kImmediately); };
      connections_[index] = &caller.connection;
    }
  }
  ~FailureDetectorTest() override {
    EXPECT_THAT(world.violations, testing::IsEmpty());
    world.network.set_packet_filter(nullptr);
  }

  void start_writes(std::size_t count) {
    for (Caller& caller : callers) ASSERT_TRUE(caller.wait_until_established());
    world.loop.run_for(50ms);
    worst_verdicts = {};
    for (Caller& caller : callers) caller.start_open_loop(kWrite, 1ms, count);
  }
  bool wait_for_verdict(std::size_t index, Verdict verdict, Duration timeout) {
    return world.loop.run_until([&] { return detector.get_verdict(index) == verdict; }, timeout);
  }
  void silence_member(std::size_t index) {
    servers[index].process.set_paused(true);
    callers[index].post_calls(kWrite);
  }
  Verdict get_worst_verdict() const { return std::ranges::max(worst_verdicts); }

  TestWorld world;
  ClientCore core{world, kClientHost};
  std::deque<EchoServer> servers;
  std::deque<Caller> callers;
  FailureDetector detector{kFailureTimeout};
  std::array<Verdict, 3> worst_verdicts{};

 private:
  void update_detector() {
    core.scheduler.get_timers().schedule(
        timer_, detector.update(connections_, /*quorum_count=*/2, core.scheduler.get_time()));
    for (std::size_t index = 0; index < connections_.size(); ++index)
      worst_verdicts[index] = std::max(worst_verdicts[index], detector.get_verdict(index));
  }

  std::array<ClientConnection*, 3> connections_{};
  Timer timer_{[this] { update_detector(); }};
};

TEST_F(FailureDetectorTest, SilentMemberIsHedgedBypassedLeftAndTakenBack) {
  start_writes(100);
  silence_member(1);
  ASSERT_TRUE(wait_for_verdict(1, Verdict::kLate, 500us));
  ASSERT_TRUE(wait_for_verdict(1, Verdict::kStalled, 3ms));
  ASSERT_FALSE(wait_for_verdict(1, Verdict::kFailed, kFailureTimeout - 5ms));
  ASSERT_TRUE(wait_for_verdict(1, Verdict::kFailed, 30ms));
  EXPECT_THAT(worst_verdicts,
              testing::ElementsAre(Verdict::kGood, Verdict::kFailed, Verdict::kGood));
  EXPECT_LE(servers[0].server->get_statistics().received_packet_count, 100);

  servers[1].process.set_paused(false);
  EXPECT_TRUE(wait_for_verdict(1, Verdict::kGood, 1ms));
}

TEST_F(FailureDetectorTest, ExitedMemberIsLeftOnceItHasStalled) {
  start_writes(100);
  servers[1].crash();
  callers[1].post_calls(kWrite);
  ASSERT_TRUE(wait_for_verdict(1, Verdict::kFailed, 3ms));
  EXPECT_THAT(worst_verdicts,
              testing::ElementsAre(Verdict::kGood, Verdict::kFailed, Verdict::kGood));

  servers[1].start();
  ASSERT_TRUE(wait_for_verdict(1, Verdict::kGood, 300ms));
  start_writes(100);
  silence_member(1);
  EXPECT_FALSE(wait_for_verdict(1, Verdict::kFailed, kFailureTimeout - 5ms));
}

// As on saturated cores, the other members are late every few milliseconds.
class BusyMembersTest : public FailureDetectorTest {
 protected:
  BusyMembersTest() {
    start_writes(0);
    for (Caller& caller : callers)
      caller.set_closed_loop({.urgency = Urgency::kBulk, .service_time = 85us}, 2);
    for (const std::size_t index : {0, 2}) pause_at_random(servers[index].process);
  }

  void pause_at_random(simulation::Process& process) {
    const Duration delay = world.random.draw_duration({}, process.is_paused() ? 1500us : 500us);
    world.loop.schedule(delay, [this, &process] {
      process.set_paused(!process.is_paused());
      pause_at_random(process);
    });
  }

  // Returns the longest of several times from `stop_member` until member 1 has failed.
  Duration measure_detection(const std::function<void()>& stop_member,
                             const std::function<void()>& start_member) {
    Duration time_max{};
    for (int count = 0; count < 10; ++count) {
      world.loop.run_for(20ms);
      const TimePoint start_time = world.loop.get_time();
      stop_member();
      EXPECT_TRUE(wait_for_verdict(1, Verdict::kFailed, 2s));
      time_max = std::max(time_max, world.loop.get_time() - start_time);
      start_member();
      EXPECT_TRUE(wait_for_verdict(1, Verdict::kGood, 2s));
    }
    return time_max;
  }
};

TEST_F(BusyMembersTest, SilentMemberFailsSoonAfterTheFailureTimeout) {
  simulation::Process& process = servers[1].process;
  const Duration time =
      measure_detection([&] { process.set_paused(true); }, [&] { process.set_paused(false); });
  EXPECT_LE(time / 1ms, 3 * kFailureTimeout / 2ms);
}

TEST_F(BusyMembersTest, ExitedMemberFailsWithin10Ms) {
  EXPECT_LT(measure_detection([&] { servers[1].crash(); }, [&] { servers[1].start(); }) / 1ms, 10);
}

// The detectors of a core's many stripes each request probes.
TEST_F(FailureDetectorTest, ProbesOfASilentMemberDoNotLengthenItsTimeout) {
  start_writes(0);
  silence_member(1);
  for (int count = 0; count < 300; ++count) {
    world.loop.run_for(100us);
    core.process.post([this] { callers[1].connection.request_probe(); });
  }
  EXPECT_LE(to_microseconds(callers[1].connection.get_timeout()), 500);
}

TEST_F(FailureDetectorTest, RequestsThatWaitInAMemberAreNoFailure) {
  start_writes(0);
  callers[0].post_calls({.service_time = 3s});
  ASSERT_TRUE(callers[0].wait_until_answered());
  EXPECT_LE(get_worst_verdict(), Verdict::kLate);
}

TEST_F(FailureDetectorTest, StallingLinkOfTheClientStallsNoMember) {
  world.network.set_host_link(kClientHost, {.delay = 1500us});
  // This member answers after the others whenever a stall ends.
  world.network.set_host_link(get_host(2), {.delay = 1ms});
  start_writes(10'000);
  StallingLink link{core, kClientHost};
  link.stall_at_random(1s);
  world.loop.run_for(10s);
  EXPECT_EQ(get_worst_verdict(), Verdict::kLate);
  world.network.set_packet_filter(nullptr);
}

TEST_F(FailureDetectorTest, OutagesOfTheClientStallNoMember) {
  start_writes(5000);
  for (int index = 0; index < 5; ++index) {
    world.network.power_off(kClientHost);
    world.loop.run_for(world.random.draw_duration(100ms, 900ms));
    world.network.power_on(kClientHost);
    world.loop.run_for(1s);
  }
  EXPECT_EQ(get_worst_verdict(), Verdict::kLate);
}

TEST_F(FailureDetectorTest, PausesOfTheClientMakeNoMemberLate) {
  start_writes(2000);
  for (int index = 0; index < 200; ++index) {
    world.loop.run_for(world.random.draw_duration(1ms, 5ms));
    core.process.set_paused(true);
    world.loop.run_for(world.random.draw_duration(1ms, 5ms));
    core.process.set_paused(false);
  }
  EXPECT_EQ(get_worst_verdict(), Verdict::kGood);
}

TEST_F(FailureDetectorTest, MemberBehindALongLinkIsNotLate) {
  world.network.set_host_link(get_host(0), {.delay = 10ms});
  start_writes(1000);
  world.loop.run_for(1s);
  EXPECT_EQ(get_worst_verdict(), Verdict::kGood);
}

TEST_F(FailureDetectorTest, DeadMemberIsLeftAlsoBehindAStallingLink) {
  world.network.set_host_link(kClientHost, {.delay = 1500us});
  start_writes(3000);
  StallingLink link{core, kClientHost};
  link.stall_at_random(200ms);
  world.loop.run_for(1s);
  silence_member(0);
  EXPECT_TRUE(wait_for_verdict(0, Verdict::kFailed, 2s));
  EXPECT_LE(std::max(worst_verdicts[1], worst_verdicts[2]), Verdict::kLate);
  world.network.set_packet_filter(nullptr);
}

TEST_F(FailureDetectorTest, LinkThatPassesOnlyTinyPacketsCountsOnlyAgainstItsOwnMember) {
  core.is_tcp_refused = true;
  start_writes(0);
  world.network.set_host_link(kClientHost, {.mtu_bytes = 576});
  callers[0].post_calls(kWrite);
  world.loop.run_for(300ms);
  EXPECT_EQ(get_worst_verdict(), Verdict::kLate);

  world.network.set_host_link(kClientHost, {});
  world.network.set_host_link(get_host(0), {.mtu_bytes = 576});
  EXPECT_TRUE(wait_for_verdict(0, Verdict::kFailed, 1s));
}

TEST_F(FailureDetectorTest, NoMemberIsLeftWithoutAQuorum) {
  start_writes(100);
  silence_member(0);
  silence_member(1);
  world.loop.run_for(5s);
  EXPECT_EQ(get_worst_verdict(), Verdict::kLate);
  servers[1].process.set_paused(false);
  EXPECT_TRUE(wait_for_verdict(0, Verdict::kFailed, 2 * kFailureTimeout));
  EXPECT_THAT(worst_verdicts[1], testing::AnyOf(Verdict::kUnknown, Verdict::kLate));
}

using LearnedTimeoutTest = RpcFixture;

TEST_F(LearnedTimeoutTest, QueueInTheServerDoesNotDelayTheDetectionOfItsFailure) {
  connect();
  for (int index = 0; index < 100; ++index) {
    caller.post_calls({.reply_block_count = 1, .service_time = 500ms});
    ASSERT_TRUE(caller.wait_until_answered(1s));
  }
  world.network.set_packet_filter([](simulation::Packet&) { return false; });
  caller.post_calls(kRead);
  world.loop.run_for(25ms);
  EXPECT_TRUE(caller.connection.is_late());
}

}  // namespace
}  // namespace keel::rpc
