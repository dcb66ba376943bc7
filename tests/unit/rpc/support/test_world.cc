#include "unit/rpc/support/test_world.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <list>

namespace keel::rpc {
namespace {

// Returns bytes that depend on `id` and on their offset.
Bytes get_pattern(std::uint64_t id, std::size_t size_bytes) {
  constexpr std::size_t kOffsetCount = 4093;
  static const std::vector<std::byte> pattern = [] {
    std::vector<std::byte> bytes(kOffsetCount + kChunkBytes);
    simulation::Random{0}.fill_bytes(bytes);
    return bytes;
  }();
  return Bytes{pattern}.subspan(id % kOffsetCount, size_bytes);
}

bool has_pattern(Bytes bytes, std::uint64_t id) {
  return bytes.empty() ||
         std::memcmp(bytes.data(), get_pattern(id, bytes.size()).data(), bytes.size()) == 0;
}

// Returns nothing unless the head and the data have the content that belongs to the header.
std::optional<CallHeader> parse_call(const Message& message) {
  CallHeader header;
  Bytes head = message.head;
  if (!take_object(head, header) || head.size() != header.extra_head_bytes ||
      header.reply_block_count > kChunkBlockCount || !has_pattern(head, header.id) ||
      !has_pattern(message.data, header.id + 1)) {
    return std::nullopt;
  }
  return header;
}

Buffer make_data(BufferPool& buffers, std::uint64_t id, std::uint32_t block_count) {
  return buffers.copy(get_pattern(id + 1, block_count * kBlockBytes));
}

}  // namespace

simulation::NetworkOptions TestWorld::get_default_options() {
  return {.latency = {.minimum = 25us, .maximum = 25us, .outlier_probability = 0},
          .buffer_bytes = 4 << 20};
}

void TestWorld::check_condition(bool holds, std::string_view promise, std::uint64_t call_id) {
  if (holds) return;
  violations.push_back(
      fmt::format("at {} us, call_id={}: {}", loop.get_elapsed_time() / 1us, call_id, promise));
}

TestCore::TestCore(TestWorld& test_world, HostId host, const simulation::ProcessClock& clock)
    : world(test_world), interface(world.network, host), process(world.loop, clock) {
  scheduler.get_timers().set_time(process.get_local_time());
  process.add_poller(interface);
  process.add_poller(scheduler);
}

class EchoServer::Handler final : public RequestHandler {
 public:
  Handler(EchoServer& owner, ServerConnection& connection)
      : owner_(owner), connection_(connection) {
    owner.connections.push_back(&connection);
    if (owner.authenticates_clients) connection.mark_authenticated();
  }
  ~Handler() override { std::erase(owner_.connections, &connection_); }

  void on_request(const Message& request) override {
    TestWorld& world = owner_.world;
    const auto header = parse_call(request);
    const bool is_intact =
        header && std::max(header->id, header->previous_id) < world.execution_counts.size();
    world.check_condition(is_intact, "the request is damaged", 0);
    if (!is_intact) return;
    world.check_condition(++world.execution_counts[header->id] == 1,
                          "the request was executed twice", header->id);
    world.check_condition(
        header->previous_id == 0 || world.execution_counts[header->previous_id] > 0,
        "the request has overtaken its predecessor", header->id);
    if (header->service_time_ns == 0) return send_reply(*header, request.urgency);
    const auto timer = timers_.emplace(timers_.end());
    timer->emplace([this, header, urgency = request.urgency, timer] {
      send_reply(*header, urgency);
      // The running timer must not destroy itself.
      finished_timers_.clear();
      finished_timers_.splice(finished_timers_.end(), timers_, timer);
    });
    owner_.scheduler.get_timers().schedule(
        **timer, owner_.scheduler.get_time() + Duration{header->service_time_ns});
  }

 private:
  void send_reply(const CallHeader& header, Urgency urgency) {
    connection_.send_reply(
        {get_object_bytes(header), get_pattern(header.id, header.extra_head_bytes)},
        make_data(owner_.buffers, header.id, header.reply_block_count), {.urgency = urgency});
  }

  EchoServer& owner_;
  ServerConnection& connection_;
  std::list<std::optional<Timer>> timers_;
  std::list<std::optional<Timer>> finished_timers_;
};

EchoServer::EchoServer(TestWorld& test_world, HostId host, const Server::Options& options)
    : TestCore(test_world, host),
      endpoint(simulation::SimulatedNetwork::get_endpoint(host, kPort)),
      options_(options) {
  start();
}

void EchoServer::crash() {
  // The packets that the destructor sends are lost on the host's link.
  const HostId host = simulation::SimulatedNetwork::get_host(endpoint);
  world.network.power_off(host);
  server.reset();
  world.network.power_on(host);
}

void EchoServer::start() {
  server.emplace(scheduler, buffers, interface.listen(kPort), options_,
                 [this](ServerConnection& connection) {
                   return std::make_unique<Handler>(*this, connection);
                 });
}

ClientCore::ClientCore(TestWorld& test_world, HostId host, const Offer& offer,
                       const simulation::ProcessClock& clock)
    : TestCore(test_world, host, clock),
      client(scheduler, buffers, *this, {.random_seed = world.random.draw(), .offer = offer}) {}

Caller::Caller(ClientCore& client_core, const Endpoint& server)
    : core(client_core), connection(core.client, server, *this) {}

bool Caller::wait_until_established(Duration timeout) {
  return core.world.loop.run_until([this] { return connection.is_established(); }, timeout);
}

bool Caller::wait_until_answered(Duration timeout) {
  return core.world.loop.run_until([this] { return get_unanswered_count() == 0; }, timeout);
}

void Caller::send_call(const Call& call) {
  // A task runs before the core's pollers, which otherwise bring the time up to date.
  core.scheduler.get_timers().set_time(core.process.get_local_time());
  const std::uint64_t id = core.world.execution_counts.size();
  core.world.execution_counts.push_back(0);
  auto& [previous_id, predecessor] = last_calls_[call.stream];
  const CallHeader header{id, previous_id, static_cast<std::uint64_t>(call.service_time.count()),
                          call.reply_block_count, call.extra_head_bytes};
  const MessageId message_id =
      connection.send_request({get_object_bytes(header), get_pattern(id, call.extra_head_bytes)},
                              make_data(core.buffers, id, call.request_block_count),
                              {call.urgency, predecessor, call.slack});
  if (call.stream != 0) last_calls_[call.stream] = {id, message_id};
  pending_calls_[id] = {call, core.world.loop.get_time()};
}

void Caller::post_calls(const Call& call, std::size_t count) {
  scheduled_count_ += count;
  core.process.post([this, call, count] {
    scheduled_count_ -= count;
    for (std::size_t index = 0; index < count && connection.is_established(); ++index)
      send_call(call);
  });
}

void Caller::set_closed_loop(const Call& call, std::size_t depth) {
  loop_call_ = call;
  loop_depth_ = depth;
  core.process.post([this] { fill_closed_loop(); });
}

void Caller::fill_closed_loop() {
  while (connection.is_established() && pending_calls_.size() < loop_depth_) send_call(loop_call_);
}

void Caller::start_open_loop(const Call& call, Duration mean_interval, std::size_t count) {
  Duration delay{};
  for (std::size_t index = 0; index < count; ++index) {
    const double uniform = static_cast<double>(core.world.random.draw_between(1, 1 << 20)) / 0x1p20;
    delay += std::chrono::duration_cast<Duration>(mean_interval * -std::log(uniform));
    ++scheduled_count_;
    core.world.loop.schedule(delay, [this, call] {
      --scheduled_count_;
      post_calls(call);
    });
  }
}

Duration Caller::get_latency(double fraction) const {
  std::vector<Duration> sorted = latencies;
  std::ranges::sort(sorted);
  return sorted.at(static_cast<std::size_t>(fraction * static_cast<double>(sorted.size() - 1)));
}

void Caller::on_established() {
  fill_closed_loop();
  on_event();
}

void Caller::on_reply(const Message& reply) {
  TestWorld& world = core.world;
  const auto header = parse_call(reply);
  world.check_condition(header.has_value(), "the reply is damaged", 0);
  if (!header) return;
  const auto entry = pending_calls_.extract(header->id);
  world.check_condition(!entry.empty(), "the reply has no unanswered request", header->id);
  if (entry.empty()) return;
  const Call& call = entry.mapped().call;
  world.check_condition(
      reply.data.size() == call.reply_block_count * kBlockBytes && reply.urgency == call.urgency,
      "the reply has another size or urgency than requested", header->id);
  latencies.push_back(world.loop.get_time() - entry.mapped().send_time);
  transferred_bytes += (call.request_block_count + call.reply_block_count) * kBlockBytes;
  fill_closed_loop();
}

void Caller::on_disconnect() {
  ++disconnect_count;
  pending_calls_.clear();
  last_calls_.clear();
  on_event();
}

void Caller::on_health_change() {
  late_count += connection.is_late() ? 1 : 0;
  on_event();
}

StallingLink::StallingLink(ClientCore& core, HostId host) : world_(core.world) {
  core.is_tcp_refused = true;
  world_.network.set_packet_filter([this, host](simulation::Packet& packet) {
    using simulation::SimulatedNetwork;
    if (!is_stalled_ || (SimulatedNetwork::get_host(packet.source) != host &&
                         SimulatedNetwork::get_host(packet.destination) != host)) {
      return true;
    }
    held_packets_.push_back(packet);
    return false;
  });
}

void StallingLink::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  if (is_stalled) return;
  for (simulation::Packet& packet : std::exchange(held_packets_, {}))
    world_.network.send_packet(std::move(packet));
}

void StallingLink::stall_at_random(Duration duration_max) {
  world_.loop.schedule(world_.random.draw_duration({}, duration_max), [this, duration_max] {
    set_stalled(!is_stalled_);
    stall_at_random(duration_max);
  });
}

}  // namespace keel::rpc
