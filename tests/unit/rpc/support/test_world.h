#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "data_plane/rpc/client_connection.h"
#include "data_plane/rpc/server.h"
#include "simulation/world/simulated_network.h"

// An echo service over the rpc module on simulated time. Both of its ends check every promise of
// the module, and append what they find to TestWorld::violations.

namespace keel::rpc {

using simulation::HostId;

// What a test asks of one request.
struct Call {
  Urgency urgency = Urgency::kPrompt;
  std::uint32_t request_block_count = 0;
  std::uint32_t reply_block_count = 0;
  std::uint32_t extra_head_bytes = 0;  // Of the request and of the reply.
  Duration service_time{};
  Duration slack{};
  // The requests of one stream other than zero must reach the handler in order.
  std::uint32_t stream = 0;
};

// The start of the head of each request and reply.
struct CallHeader {
  std::uint64_t id = 0;
  std::uint64_t previous_id = 0;  // In its stream.
  std::uint64_t service_time_ns = 0;
  std::uint32_t reply_block_count = 0;
  std::uint32_t extra_head_bytes = 0;
};

struct TestWorld {
  // A path of 25 microseconds each way that keeps the order of its packets.
  static simulation::NetworkOptions get_default_options();

  explicit TestWorld(std::uint64_t seed = 1,
                     const simulation::NetworkOptions& options = get_default_options())
      : loop(seed), network(loop, seed, options), random(seed) {}

  void check_condition(bool holds, std::string_view promise, std::uint64_t call_id);

  simulation::EventLoop loop;
  simulation::SimulatedNetwork network;
  simulation::Random random;
  std::vector<std::string> violations;
  std::vector<std::uint8_t> execution_counts{0};  // By CallHeader::id, which starts at 1.
};

struct TestCore {
  TestCore(TestWorld& test_world, HostId host, const simulation::ProcessClock& clock = {});

  TestWorld& world;
  simulation::NetworkInterface interface;
  BufferPool buffers;
  qos::CoreScheduler scheduler;
  simulation::Process process;
};

class EchoServer : public TestCore {
 public:
  static constexpr std::uint16_t kPort = 7000;

  EchoServer(TestWorld& test_world, HostId host, const Server::Options& options = {});

  // Ends the server without a word to its clients, as a crash does.
  void crash();
  void start();

  const Endpoint endpoint;
  bool authenticates_clients = true;
  // The connections that have sent a request.
  std::vector<ServerConnection*> connections;
  std::optional<Server> server;

 private:
  class Handler;

  const Server::Options options_;
};

struct ClientCore : TestCore, private io::Network {
  ClientCore(TestWorld& test_world, HostId host, const Offer& offer = {},
             const simulation::ProcessClock& clock = {});

  bool is_tcp_refused = false;
  Client client;

 private:
  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override {
    return interface.connect({endpoint.address, is_tcp_refused ? std::uint16_t{1} : endpoint.port});
  }
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& endpoint) override {
    return interface.open_packet_port(endpoint);
  }
};

class Caller final : private ConnectionObserver {
 public:
  Caller(ClientCore& client_core, const Endpoint& server);

  // The following two functions run the world. Each returns false after a timeout.
  [[nodiscard]] bool wait_until_established(Duration timeout = 5s);
  [[nodiscard]] bool wait_until_answered(Duration timeout = 5s);

  // Requires an established connection, and must run in an iteration of the core.
  void send_call(const Call& call);
  // Sends `count` requests in the core's next iteration, if the connection is established then.
  void post_calls(const Call& call, std::size_t count = 1);
  // Keeps `depth` requests unanswered from now on, or stops doing so if it is zero.
  void set_closed_loop(const Call& call, std::size_t depth);
  // Sends `count` requests at exponentially distributed intervals.
  void start_open_loop(const Call& call, Duration mean_interval, std::size_t count);

  std::size_t get_unanswered_count() const { return pending_calls_.size() + scheduled_count_; }
  // `fraction` 1 is the maximum.
  Duration get_latency(double fraction) const;

  ClientCore& core;
  ClientConnection connection;
  std::vector<Duration> latencies;
  std::uint64_t transferred_bytes = 0;  // The data of the answered requests and of their replies.
  std::uint64_t disconnect_count = 0;
  std::uint64_t late_count = 0;
  std::optional<Offer> incompatible_offer;
  std::function<void()> on_event = [] {};  // Follows every callback but on_reply.

 private:
  struct PendingCall {
    Call call;
    TimePoint send_time;
  };

  void on_established() override;
  void on_reply(const Message& reply) override;
  void on_disconnect() override;
  void on_health_change() override;
  void on_incompatible_server(const Offer& offer) override { incompatible_offer = offer; }
  void fill_closed_loop();

  std::map<std::uint64_t, PendingCall> pending_calls_;
  std::map<std::uint32_t, std::pair<std::uint64_t, MessageId>> last_calls_;  // By stream.
  std::size_t scheduled_count_ = 0;
  Call loop_call_;
  std::size_t loop_depth_ = 0;
};

// Holds all UDP packets of a client's `host` while it is stalled, and then releases them in order.
// It replaces the network's packet filter, and refuses TCP, which would bypass the stalls.
class StallingLink {
 public:
  StallingLink(ClientCore& core, HostId host);

  void set_stalled(bool is_stalled);
  // From now on, stalls and runs alternate, each for up to `duration_max`.
  void stall_at_random(Duration duration_max);

 private:
  TestWorld& world_;
  bool is_stalled_ = false;
  std::vector<simulation::Packet> held_packets_;
};

}  // namespace keel::rpc
