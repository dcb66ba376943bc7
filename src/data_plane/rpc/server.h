#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>

#include "data_plane/rpc/connection.h"

namespace keel::rpc {

class Server;

// Receives the requests of one connection. The Server destroys it when the connection ends, which
// never happens inside a call from the handler.
class RequestHandler {
 public:
  virtual ~RequestHandler() = default;

  // Called at most once for each request, however often it was transmitted. Each call must be
  // followed, at any later time, by exactly one send_reply with the request's urgency.
  virtual void on_request(const Message& request) = 0;
  // A hint: on_request may soon follow for a request whose head starts with `head`. The Server has
  // prefetched kHotBytes of the handler.
  virtual void prefetch_request(Bytes /*head*/) {}

  static constexpr std::size_t kHotBytes = 6 * kCacheLineBytes;
};

// The server's end of a connection. It has no retransmission timer: it repeats what the client
// reports missing, and keeps a reply until the client has acknowledged it.
class ServerConnection final : public Connection {
 public:
  ServerConnection(Server& server, const Greeting& hello);
  ~ServerConnection() override;

  const Binding& get_binding() const { return binding_; }
  const Agreement& get_agreement() const { return agreement_; }

  // `data` must not change afterwards.
  MessageId send_reply(HeadParts head, const Buffer& data, const SendOptions& options);
  // Whether the packets of many clients have recently arrived faster than the core has read them.
  bool is_server_saturated() const;
  // Whether at least 64 connections of the server have recently sent a request.
  bool has_server_many_clients() const;
  // The client has proved a credential for get_binding(). Until then, the connection expires early
  // and is the first to be evicted.
  void mark_authenticated() { is_authenticated_ = true; }
  // Ends the connection once the present job or timer has returned.
  void close();
  // Counts a malformed request, and closes the connection.
  void report_violation();

 private:
  friend class Server;

  void on_message(const Message& message) override;
  void on_arrival(const Arrival& arrival) override;
  void complete_header(PacketHeader& header) override;
  void on_sweep() override;
  // Returns how much longer than the quickest recent packet this one has taken.
  Duration measure_queue_delay(const PacketHeader& header);
  bool must_answer_probe(Duration queue_delay) const;
  // `packet` has been opened.
  void prefetch_request(const IncomingPacket& packet) const;
  void send_welcome(const Path& path);
  void update_held_bytes();

  Server& server_;
  std::unique_ptr<RequestHandler> handler_;  // Null until the first request.
  TimePoint receive_time_;                   // Of the newest packet.
  std::uint64_t counted_bytes_ = 0;          // This connection's part of Server::held_bytes_.
  TimePoint reply_time_;                     // When the last kData packet was sent.
  std::uint32_t client_timestamp_us_ = 0;
  // The lowest arrival time less timestamp_us since the last sweep, which bounds the clocks' drift.
  std::optional<std::uint32_t> transit_time_min_us_;
  bool is_authenticated_ = false;
  bool is_closed_ = false;
  bool has_large_loss_ = false;  // See kFlagLargeLoss.
  std::uint8_t path_flags_ = 0;  // kFlagLongPath and kFlagLongQueue.
  std::uint32_t unanswered_prompt_count_ = 0;
  std::uint32_t period_number_ = 0;  // Server::period_number_ at the last request.

  const TimePoint start_time_;
  const Greeting hello_;
  const Greeting welcome_;
  Binding binding_;
  Agreement agreement_;
};

// Accepts the connections of one shard, over UDP and TCP on one port number.
class Server final : public Multiplexer {
 public:
  struct Options {
    Offer offer;
    // The limit of partial requests, of those that wait for a predecessor, and of unacknowledged
    // replies. Credits shrink as it is approached, and above it the largest user is disconnected.
    std::uint64_t held_bytes_max = 256 << 20;
    std::size_t connection_count_max = 1 << 14;
    // A handshake takes about 50 microseconds. Clients above this rate are told when to return.
    std::uint32_t handshakes_per_second = 4000;
    Duration authentication_timeout = 10s;
  };
  using HandlerFactory = std::function<std::unique_ptr<RequestHandler>(ServerConnection&)>;

  // `scheduler` and `buffers` must outlive the server.
  Server(qos::CoreScheduler& scheduler, BufferPool& buffers, std::unique_ptr<io::Listener> listener,
         const Options& options, HandlerFactory create_handler);
  // Tells all clients that their connections have ended.
  ~Server() override;

  // Every packet carries `status`. A bit that becomes set is sent at once to all active clients,
  // because their requests may all be waiting.
  void set_status(std::uint16_t status);
  void close_connections();
  std::uint64_t get_held_bytes() const { return held_bytes_; }

 private:
  friend class ServerConnection;

  struct GreetingHash {
    std::size_t operator()(const Greeting& greeting) const {
      return absl::HashOf(greeting.nonce, greeting.public_key, greeting.connection_id);
    }
  };

  Server(qos::CoreScheduler& scheduler, BufferPool& buffers, std::unique_ptr<io::PacketPort> port,
         std::unique_ptr<io::Listener>& listener, const Options& options,
         HandlerFactory create_handler);

  struct OpenedPacket {
    const IncomingPacket& packet;
    ServerConnection* connection = nullptr;  // Null for a kHello or an unknown connection_id.
    std::optional<std::uint64_t> number;     // See Connection::open_packet.
  };

  bool on_packets(std::span<const IncomingPacket> packets) override;
  // Returns whether the port has a standing queue of packets from many clients.
  bool detect_standing_queue(std::span<const IncomingPacket> batch);
  void handle_packet(const OpenedPacket& opened);
  void record_activity(ServerConnection& connection);
  int get_timeout_exponent() const;
  void handle_hello(Bytes packet, const Path& source);
  // Returns zero if a handshake may start now, or else when its client should try again.
  Duration admit_handshake();
  // Returns null if there is no connection that `get_rank` gives a rank above zero.
  ServerConnection* find_victim(
      const std::function<std::uint64_t(const ServerConnection&)>& get_rank) const;
  void enforce_memory_limit();
  void destroy_closed_connections();

  const Options options_;
  const HandlerFactory create_handler_;
  std::uint16_t status_ = 0;
  std::uint64_t held_bytes_ = 0;
  TimePoint queue_start_ = kNever;  // Since then, each batch has had packets of many clients.
  TimePoint saturation_end_ = kImmediately;
  TimePoint period_start_ = kImmediately;
  std::uint32_t period_number_ = 0;
  std::uint32_t period_connection_count_ = 0;  // Those that have sent a request in this period.
  std::uint32_t active_connection_count_ = 0;  // The decaying maximum of that count.
  TimePoint handshake_budget_time_;  // The admitted handshakes have used the budget up to it.
  TimePoint last_retry_time_;
  absl::flat_hash_map<Greeting, std::unique_ptr<ServerConnection>, GreetingHash> connections_;
  std::vector<ServerConnection*> closed_connections_;
  Timer close_timer_{[this] { destroy_closed_connections(); }};
};

}  // namespace keel::rpc
