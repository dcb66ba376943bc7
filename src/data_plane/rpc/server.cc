#include "data_plane/rpc/server.h"

#include <algorithm>
#include <bit>

namespace keel::rpc {
namespace {

// This many handshakes may run in a row, which delays requests by their time.
constexpr int kHandshakeBurstCount = 8;
// Over a longer time, the drift between the clocks would distort the round trip.
constexpr Duration kTimestampHoldTimeMax = kSweepInterval / 10;
// A smaller batch shows that a queue is in the network, and that the core has time for answers.
constexpr std::size_t kBusyBatchPacketCount = io::PacketPort::kBatchPacketCount / 2;
// Fewer active connections than this have the minimum timeout.
constexpr std::uint32_t kActiveConnectionCountStep = 64;
// A standing queue quadruples their longer timeout, but not beyond 8 ms.
constexpr int kSaturatedTimeoutExponentMax = 5;
// The windows keep the queue of fewer clients short, and their packets are full.
constexpr int kBusyBatchClientCount = 6;
// Half of the tightest p99 budget.
constexpr Duration kStandingQueueTime = 500us;
// Covers the intervals between the queues of a saturated core that empties its port each time.
constexpr Duration kSaturationTimeout = kSweepInterval / 16;

}  // namespace

ServerConnection::ServerConnection(Server& server, const Greeting& hello)
    : Connection(server, Role::kServer),
      server_(server),
      receive_time_(get_time()),
      start_time_(get_time()),
      hello_(hello),
      welcome_(server.key_exchange_.make_greeting(get_id())) {}

ServerConnection::~ServerConnection() {
  is_closed_ = true;
  handler_.reset();
  server_.held_bytes_ -= counted_bytes_;
}

MessageId ServerConnection::send_reply(HeadParts head, const Buffer& data,
                                       const SendOptions& options) {
  if (is_closed_) return {};
  Duration slack = options.slack;
  if (options.urgency == Urgency::kPrompt && --unanswered_prompt_count_ == 0) {
    slack = {};
  } else if (options.urgency == Urgency::kPrompt && path_flags_ != 0) {
    // The replies to requests that shared a packet mostly follow each other closely.
    slack = std::max(
        slack, kLongRoundTrip / ((path_flags_ & kFlagLongQueue) != 0 ? 1 : kSharingDelayDivisor));
  }
  const MessageId id = send_message(head, data, options, slack);
  update_held_bytes();
  return id;
}

bool ServerConnection::is_server_saturated() const { return get_time() < server_.saturation_end_; }

bool ServerConnection::has_server_many_clients() const {
  return server_.active_connection_count_ >= kActiveConnectionCountStep;
}

void ServerConnection::close() {
  if (std::exchange(is_closed_, true)) return;
  send_control_packet(PacketType::kClose, path_);
  sender_.clear();
  server_.held_bytes_ -= std::exchange(counted_bytes_, 0);
  server_.closed_connections_.push_back(this);
  server_.get_timers().schedule(server_.close_timer_, get_time());
}

void ServerConnection::report_violation() {
  ++server_.statistics_.protocol_violation_count;
  close();
}

void ServerConnection::on_message(const Message& message) {
  if (is_closed_) return;
  if (!handler_) handler_ = server_.create_handler_(*this);
  if (message.urgency == Urgency::kPrompt) ++unanswered_prompt_count_;
  server_.record_activity(*this);
  handler_->on_request(message);
}

void ServerConnection::on_arrival(const Arrival& arrival) {
  const PacketHeader& header = arrival.header;
  if (arrival.ack.largest_packet_bytes > kSmallPacketBytesMax) has_large_loss_ = false;
  if (arrival.ack.largest_lost_bytes > kSmallPacketBytesMax) has_large_loss_ = true;
  if (arrival.is_newest) {
    receive_time_ = get_time();
    client_timestamp_us_ = header.timestamp_us;
    path_flags_ = header.flags & (kFlagLongPath | kFlagLongQueue);
    sender_.set_window_bytes(header.window_kib * 1024U);
    packet_bytes_ = std::clamp<std::size_t>(header.path_packet_bytes, kBasePacketBytes,
                                            io::PacketPort::kPacketBytesMax);
    // A probe may test a path that the client does not use yet.
    if (header.type != PacketType::kProbe) path_ = arrival.source;
  }
  const Duration queue_delay = measure_queue_delay(header);
  if (header.type == PacketType::kProbe) {
    ++server_.statistics_.probe_count;
    if (must_answer_probe(queue_delay))
      send_control_packet(PacketType::kProbeAnswer, arrival.source, header.packet_bytes);
  }
  if (header.type == PacketType::kClose) close();
}

Duration ServerConnection::measure_queue_delay(const PacketHeader& header) {
  const std::uint32_t transit_time_us = get_time().time_since_epoch() / 1us - header.timestamp_us;
  const auto delay_us =
      static_cast<std::int32_t>(transit_time_us - transit_time_min_us_.value_or(transit_time_us));
  if (delay_us <= 0) transit_time_min_us_ = transit_time_us;
  return std::max(delay_us, 0) * 1us;
}

// Behind a queue, every request times out, and the answers to those probes would lengthen that
// queue. A reply that left while the probe waited has told the client as much, unless the probe has
// revealed a loss. See journal/saturated-shards.md.
bool ServerConnection::must_answer_probe(Duration queue_delay) const {
  return server_.batch_packet_count_ < kBusyBatchPacketCount || is_ack_due() ||
         has_missing_packets() || reply_time_ + queue_delay <= get_time();
}

// The credit is a dynamic threshold, as in a switch's shared buffer: a connection may use a part of
// the free memory, so that any number of busy connections together leave some.
void ServerConnection::complete_header(PacketHeader& header) {
  const std::uint64_t bytes_max = server_.options_.held_bytes_max;
  const std::uint64_t free_bytes = bytes_max - std::min(2 * server_.held_bytes_, bytes_max);
  header.window_kib = std::min<std::uint64_t>(free_bytes / 8 / 1024, UINT16_MAX);
  header.server_status = server_.status_;
  header.flags |= server_.get_timeout_exponent() << kTimeoutExponentShift;
  if (header.type == PacketType::kData) reply_time_ = get_time();
  if (has_large_loss_) header.flags |= kFlagLargeLoss;
  if (const Duration hold_time = get_time() - receive_time_; hold_time < kTimestampHoldTimeMax) {
    header.flags |= kFlagTimestamp;
    header.timestamp_us = client_timestamp_us_ + hold_time / 1us;
  }
}

void ServerConnection::on_sweep() {
  transit_time_min_us_.reset();
  const bool is_expired =
      get_time() >= (is_authenticated_ ? receive_time_ + kIdleTimeout
                                       : start_time_ + server_.options_.authentication_timeout);
  if (!is_expired || is_closed_) return;
  ++server_.statistics_.expired_connection_count;
  close();
}

void ServerConnection::prefetch_request(const IncomingPacket& packet) const {
  if (!handler_ || packet.header.type != PacketType::kData ||
      (packet.header.flags & kFlagAckRanges) != 0) {
    return;
  }
  Bytes body = packet.bytes.subspan(sizeof(PacketHeader));
  if (FragmentHeader fragment; take_object(body, fragment) && fragment.offset_bytes == 0)
    handler_->prefetch_request(body);
}

void ServerConnection::send_welcome(const Path& path) {
  constexpr std::size_t kPacketBytes = sizeof(PacketHeader) + sizeof(Greeting) + sizeof(Tag);
  static_assert(kPacketBytes <= kHelloBytes);
  server_.send_handshake_packet(path, PacketType::kWelcome, hello_.connection_id,
                                get_object_bytes(welcome_), kPacketBytes, &get_key());
}

void ServerConnection::update_held_bytes() {
  if (is_closed_) return;
  const std::uint64_t held_bytes = get_held_bytes();
  server_.held_bytes_ += held_bytes - std::exchange(counted_bytes_, held_bytes);
  if (server_.held_bytes_ > server_.options_.held_bytes_max) server_.enforce_memory_limit();
}

Server::Server(qos::CoreScheduler& scheduler, BufferPool& buffers,
               std::unique_ptr<io::Listener> listener, const Options& options,
               HandlerFactory create_handler)
    : Server(scheduler, buffers, listener->open_packet_port(), listener, options,
             std::move(create_handler)) {}

Server::Server(qos::CoreScheduler& scheduler, BufferPool& buffers,
               std::unique_ptr<io::PacketPort> port, std::unique_ptr<io::Listener>& listener,
               const Options& options, HandlerFactory create_handler)
    : Multiplexer(scheduler, buffers,
                  std::make_unique<StreamPort>(scheduler.get_timers(), std::move(listener)),
                  options.offer),
      options_(options),
      create_handler_(std::move(create_handler)) {
  if (port) add_port(std::move(port));
}

Server::~Server() {
  close_connections();
  destroy_closed_connections();
}

void Server::close_connections() {
  for (Connection* const connection : get_connections()) {
    if (connection != nullptr) static_cast<ServerConnection*>(connection)->close();
  }
}

void Server::set_status(std::uint16_t status) {
  if ((status & ~std::exchange(status_, status)) == 0) return;
  for (Connection* const entry : get_connections()) {
    auto* const connection = static_cast<ServerConnection*>(entry);
    if (connection != nullptr && get_time() < connection->receive_time_ + kSweepInterval)
      connection->request_ack();
  }
}

// Only a request starts a period, so a stall of the server does not lower the count.
void Server::record_activity(ServerConnection& connection) {
  if (get_time() >= period_start_ + kSweepInterval / 16) {
    period_start_ = get_time();
    ++period_number_;
    period_connection_count_ = 0;
    active_connection_count_ -= active_connection_count_ / 8;
  }
  if (std::exchange(connection.period_number_, period_number_) != period_number_)
    active_connection_count_ = std::max(active_connection_count_, ++period_connection_count_);
}

// Behind a queue, every active connection probes once in its timeout, and also probes the other
// members of its groups. Their sum must not sustain that queue. See journal/bugs/probe-storm.md.
int Server::get_timeout_exponent() const {
  int exponent = std::bit_width(active_connection_count_ / kActiveConnectionCountStep);
  // The probes after another server's failure cause such a queue. If it made this server late too,
  // their number would triple. See journal/booked-through-a-kill.md.
  if (exponent > 0 && get_time() < saturation_end_)
    exponent = std::max(exponent, std::min(exponent + 2, kSaturatedTimeoutExponentMax));
  return std::min<int>(exponent, kTimeoutExponentMax);
}

// A port serves in FIFO order, and its queue looks like one in the network. So the server moves a
// standing one to the shard's scheduler, where reservations and tiers decide. See
// journal/backlogged-clients.md.
bool Server::detect_standing_queue(std::span<const IncomingPacket> batch) {
  int client_count = batch.empty() ? 0 : 1;
  for (std::size_t index = 1; index < batch.size(); ++index)
    client_count +=
        batch[index].header.connection_id != batch[index - 1].header.connection_id ? 1 : 0;
  queue_start_ = client_count < kBusyBatchClientCount ? kNever : std::min(queue_start_, get_time());
  if (queue_start_ > get_time() - kStandingQueueTime) return false;
  saturation_end_ = get_time() + kSaturationTimeout;
  return true;
}

// A request follows pointers from its connection to its handler and on to that one's state, and
// each is a cache miss. So every stage handles a group of packets before the next stage starts, and
// their misses overlap. Consecutive packets of one connection have no such misses, and are
// decrypted only just before their data is copied. See journal/staged-receive.md.
bool Server::on_packets(std::span<const IncomingPacket> packets) {
  const bool has_standing_queue = detect_standing_queue(packets);
  while (!packets.empty()) {
    // Only a timer destroys a connection, and its key never changes.
    boost::container::static_vector<OpenedPacket, io::PacketPort::kBatchPacketCount> group;
    for (; !packets.empty() && group.size() < group.capacity(); packets = packets.subspan(1)) {
      const PacketHeader& header = packets.front().header;
      if (!group.empty() && group.back().packet.header.connection_id == header.connection_id) break;
      auto* const connection = static_cast<ServerConnection*>(
          header.type == PacketType::kHello ? nullptr : find_connection(header.connection_id));
      group.push_back({packets.front(), connection});
      if (connection == nullptr) continue;
      connection->sender_.prefetch_sent_message();
      if (connection->handler_)
        prefetch_bytes(connection->handler_.get(), RequestHandler::kHotBytes);
    }
    for (auto& [packet, connection, number] : group) {
      if (connection == nullptr) continue;
      number = connection->open_packet(packet.header, packet.bytes);
      if (number && group.size() > 1) connection->prefetch_request(packet);
    }
    for (const OpenedPacket& opened : group) handle_packet(opened);
  }
  return has_standing_queue;
}

void Server::handle_packet(const OpenedPacket& opened) {
  const auto& [header, packet, source] = opened.packet;
  if (header.type == PacketType::kHello) return handle_hello(packet, source);
  ServerConnection* const connection = opened.connection;
  if (connection == nullptr || connection->is_closed_) {
    ++statistics_.unknown_connection_packet_count;
  } else {
    using enum ReceiveResult;
    const auto result = connection->receive_packet(header, packet, source, opened.number);
    if (result == kViolation) connection->close();
    connection->update_held_bytes();
    // After a restart, another connection may have the same id.
    if (result != kForged) return;
  }
  constexpr std::size_t kPacketBytes = sizeof(PacketHeader) + sizeof(Tag);
  std::uint32_t client_id = 0;
  if (header.type != PacketType::kProbe || packet.size() < kPacketBytes + sizeof(client_id)) return;
  if (Bytes tag = packet.last(sizeof(client_id) + sizeof(Tag)); take_object(tag, client_id))
    send_handshake_packet(source, PacketType::kUnknownConnection, client_id, tag, kPacketBytes);
}

void Server::handle_hello(Bytes packet, const Path& source) {
  Greeting hello;
  if (Bytes body = packet.subspan(sizeof(PacketHeader));
      packet.size() < kHelloBytes || !take_object(body, hello)) {
    ++statistics_.truncated_packet_count;
    return;
  }
  if (const auto entry = connections_.find(hello); entry != connections_.end()) {
    if (!entry->second->is_closed_) entry->second->send_welcome(source);
    return;
  }

  const bool is_compatible = negotiate_offers(hello.offer, options_.offer).has_value();
  if (const Duration delay = is_compatible ? admit_handshake() : kSweepInterval;
      delay > Duration{}) {
    ++(is_compatible ? statistics_.busy_handshake_count : statistics_.incompatible_handshake_count);
    const Refusal refusal{options_.offer, hello.nonce, static_cast<std::uint64_t>(delay / 1us)};
    return send_handshake_packet(source, PacketType::kRefusal, hello.connection_id,
                                 get_object_bytes(refusal), sizeof(PacketHeader) + sizeof(refusal));
  }

  auto connection = std::make_unique<ServerConnection>(*this, hello);
  const auto session = key_exchange_.derive_session(Role::kServer, hello, connection->welcome_);
  if (!session) {
    ++statistics_.forged_packet_count;
    return;
  }
  ++statistics_.handshake_count;
  connection->binding_ = session->binding;
  connection->agreement_ = session->agreement;
  connection->start_session(session->secret, hello.connection_id, source);
  connection->send_welcome(source);
  connections_.emplace(hello, std::move(connection));
}

// Refused clients are given retry times that are one interval apart, so that each returns once.
Duration Server::admit_handshake() {
  const TimePoint now = get_time();
  const Duration interval = Duration{1s} / options_.handshakes_per_second;
  if (handshake_budget_time_ >= now + kHandshakeBurstCount * interval) {
    last_retry_time_ = std::min(std::max(last_retry_time_, handshake_budget_time_) + interval,
                                now + kSweepInterval);
    return last_retry_time_ - now;
  }
  handshake_budget_time_ = std::max(handshake_budget_time_, now) + interval;
  if (connections_.size() - closed_connections_.size() < options_.connection_count_max) return {};
  ServerConnection* const oldest = find_victim([&](const ServerConnection& connection) {
    return connection.is_authenticated_ ? 0 : (now - connection.start_time_).count() + 1;
  });
  if (oldest == nullptr) return kSweepInterval;
  ++statistics_.evicted_connection_count;
  oldest->close();
  return {};
}

ServerConnection* Server::find_victim(
    const std::function<std::uint64_t(const ServerConnection&)>& get_rank) const {
  ServerConnection* victim = nullptr;
  std::uint64_t highest_rank = 0;
  for (Connection* const entry : get_connections()) {
    auto* const connection = static_cast<ServerConnection*>(entry);
    if (connection == nullptr || connection->is_closed_) continue;
    if (const std::uint64_t rank = get_rank(*connection); rank > highest_rank) {
      victim = connection;
      highest_rank = rank;
    }
  }
  return victim;
}

void Server::enforce_memory_limit() {
  while (held_bytes_ > options_.held_bytes_max) {
    ++statistics_.evicted_connection_count;
    find_victim([&](const ServerConnection& connection) {
      const bool is_preferred = !connection.is_authenticated_ && connection.counted_bytes_ > 0;
      return connection.counted_bytes_ + (is_preferred ? held_bytes_ : 0);
    })->close();
  }
}

void Server::destroy_closed_connections() {
  // A handler's destructor may close further connections.
  while (!closed_connections_.empty()) {
    const Greeting hello = closed_connections_.back()->hello_;
    closed_connections_.pop_back();
    connections_.extract(hello);
  }
}

}  // namespace keel::rpc
