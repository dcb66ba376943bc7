// Random workloads under random faults. tests/simulation/mutations/rpc.toml has the broken variants
// that this test detects. KEEL_RPC_SEED_COUNT runs more seeds.

#include <cstdlib>
#include <deque>

#include "unit/rpc/rpc_fixture.h"

namespace keel::rpc {
namespace {

using simulation::Packet;

class RandomSchedule {
 public:
  RandomSchedule(std::uint64_t seed, bool is_path_long) : world_(seed), random_(world_.random) {
    options_.mtu_bytes = random_.draw_from<std::size_t>({1280, 1500, 9000});
    world_.network.set_options(options_);
    // Messages wait to share packets on a long path.
    if (is_path_long) world_.network.set_host_link(kServerHost, {.delay = kLongRoundTrip});
    for (int index = 0; index < 2; ++index) callers_.emplace_back(core_, echo_.endpoint);
    world_.network.set_packet_filter([this](Packet& packet) { return filter_packet(packet); });
  }
  ~RandomSchedule() { world_.network.set_packet_filter(nullptr); }

  // Returns the violations.
  std::vector<std::string> run_steps() {
    for (int step = 0; step < 150; ++step) {
      if (random_.draw_chance(0.1)) inject_fault();
      post_random_calls();
      world_.loop.run_for(
          random_.draw_duration({}, random_.draw_from<Duration>({50us, 1ms, 50ms})));
    }
    end_faults();
    // This is less than kKeepaliveInterval, whose probe would hide a missing timeout.
    world_.loop.run_for(4s);
    for (Caller& caller : callers_) {
      world_.check_condition(caller.get_unanswered_count() == 0,
                             "a request is unanswered after the faults", 0);
      world_.check_condition(may_disconnect_ || caller.disconnect_count == 0,
                             "a connection ended without a restart or a reset", 0);
      caller.post_calls(kBulkWrite);
      const std::size_t previous_count = caller.latencies.size();
      world_.check_condition(caller.wait_until_answered(1s) &&
                                 caller.latencies.size() == previous_count + 1 &&
                                 !caller.connection.is_late(),
                             "the connection does not work after the faults", 0);
    }
    // Connections whose client has reset them unheard expire in this time.
    world_.loop.run_for(kIdleTimeout + 3s);
    const Server& server = *echo_.server;
    world_.check_condition(
        server.get_held_bytes() == 0 && server.get_connection_count() == callers_.size(),
        "the idle server holds messages or connections", 0);
    world_.check_condition(server.get_statistics().protocol_violation_count == 0 &&
                               core_.client.get_statistics().protocol_violation_count == 0,
                           "one side has found the other violating the protocol", 0);
    return world_.violations;
  }

 private:
  bool filter_packet(Packet& packet) {
    if (random_.draw_chance(corruption_probability_) &&
        read_header(packet).type != PacketType::kHello) {
      packet.bytes[random_.draw_below(packet.bytes.size())] ^= std::byte{1}
                                                               << random_.draw_below(8);
    }
    return packet.bytes.size() <= udp_bytes_max_[packet.destination == echo_.endpoint ? 0 : 1];
  }

  void post_random_calls() {
    const auto draw_block_count = [&] { return random_.draw_from({0U, 0U, 0U, 1U, 1U, 3U, 16U}); };
    for (auto count = random_.draw_below(5); count > 0; --count) {
      callers_[random_.draw_below(callers_.size())].post_calls(
          {.urgency = random_.draw_from({Urgency::kBulk, Urgency::kPrompt}),
           .request_block_count = draw_block_count(),
           .reply_block_count = draw_block_count(),
           .extra_head_bytes = static_cast<std::uint32_t>(
               random_.draw_below(random_.draw_from({1, 200, 200, 2000, 20'000}))),
           .service_time = random_.draw_from<Duration>({0us, 0us, 85us, 5ms, 300ms}),
           .slack = random_.draw_from<Duration>({0us, 0us, 1ms}),
           .stream = static_cast<std::uint32_t>(random_.draw_below(3))},
          random_.draw_from({1, 1, 1, 6}));
    }
  }

  void inject_fault() {
    switch (random_.draw_below(9)) {
      case 0:
        options_.datagram_loss_probability = random_.draw_from({0.003, 0.05, 0.4});
        break;
      case 1:
        options_.latency = {.outlier_probability = 0.1, .outlier_maximum = 10ms};
        break;
      case 2:
        options_.datagram_replay_probability = 0.1;
        corruption_probability_ = random_.draw_from({0.0, 0.05});
        break;
      case 3:
        udp_bytes_max_[random_.draw_below(2)] = random_.draw_from({0, 400, 1300, 1472});
        break;
      case 4:
        world_.network.set_host_link(kClientHost,
                                     {.delay = random_.draw_from<Duration>({0ms, 10ms}),
                                      .bytes_per_second = 20'000'000,
                                      .queue_delay_max = 2ms});
        break;
      case 5:
        random_.draw_from<TestCore*>({&core_, &echo_})->process.set_paused(true);
        break;
      case 6:
        world_.network.reset_connections(kServerHost, 0.5);
        if (!may_disconnect_) break;
        if (random_.draw_chance(0.5)) {
          callers_[0].connection.reset();
        } else {
          echo_.crash();
          echo_.start();
        }
        break;
      default:
        end_faults();
    }
    world_.network.set_options(options_);
  }

  void end_faults() {
    const std::size_t mtu_bytes = options_.mtu_bytes;
    options_ = TestWorld::get_default_options();
    options_.mtu_bytes = mtu_bytes;
    world_.network.set_options(options_);
    world_.network.set_host_link(kClientHost, {});
    corruption_probability_ = 0;
    udp_bytes_max_.fill(SIZE_MAX);
    core_.process.set_paused(false);
    echo_.process.set_paused(false);
  }

  TestWorld world_;
  simulation::Random& random_;
  simulation::NetworkOptions options_ = TestWorld::get_default_options();
  // A connection without a request would expire, so none needs a proof in time.
  EchoServer echo_{world_, kServerHost, {.authentication_timeout = kIdleTimeout}};
  ClientCore core_{
      world_, kClientHost, {}, {.offset = random_.draw_duration({}, 100h), .drift_ppm = 200}};
  std::deque<Caller> callers_;
  const bool may_disconnect_ = random_.draw_chance(0.3);
  double corruption_probability_ = 0;
  std::array<std::size_t, 2> udp_bytes_max_{SIZE_MAX, SIZE_MAX};  // To the server, and back.
};

TEST(RandomScheduleTest, RpcPromisesHoldUnderRandomFaults) {
  const char* const count_text = std::getenv("KEEL_RPC_SEED_COUNT");
  const std::uint64_t seed_count = count_text == nullptr ? 60 : std::stoull(count_text);
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    ASSERT_THAT(RandomSchedule(seed, false).run_steps(), testing::IsEmpty()) << "seed=" << seed;
    if (seed % 3 != 0) continue;
    ASSERT_THAT(RandomSchedule(seed, true).run_steps(), testing::IsEmpty())
        << "seed=" << seed << " on a long path";
  }
}

}  // namespace
}  // namespace keel::rpc
