#pragma once

#include <array>
#include <optional>

#include "data_plane/rpc/client.h"
#include "data_plane/rpc/congestion_window.h"
#include "data_plane/rpc/connection.h"
#include "data_plane/rpc/path_mtu.h"

namespace keel::rpc {

// A callback may call any connection, but may not destroy its own.
class ConnectionObserver {
 public:
  virtual ~ConnectionObserver() = default;

  virtual void on_established() = 0;
  // Called at most once for each request.
  virtual void on_reply(const Message& reply) = 0;
  // The connection was established, and now reconnects. Each unanswered request may or may not have
  // reached its handler, and none will be answered. Earlier MessageIds are void.
  virtual void on_disconnect() = 0;
  // The result of is_late, has_server_exited or get_server_status has changed, but not by one of
  // the events above.
  virtual void on_health_change() {}
  // The server shares no version or level with the client, which keeps trying.
  virtual void on_incompatible_server(const Offer& /*offer*/) {}
};

// The client's end of a connection, which drives the protocol: it has the only timer, and decides
// the window, the packet size and the path of both directions. It connects by itself.
class ClientConnection final : public Connection {
 public:
  // The time that a prompt reply may take beyond the round trip, before a probe asks for it. A
  // server with many active connections multiplies it. See kTimeoutExponentShift.
  static constexpr Duration kTimeoutMin = 250us;

  ClientConnection(Client& client, const Endpoint& server, ConnectionObserver& observer);
  ~ClientConnection() override;

  bool is_established() const { return is_established_; }
  // These three functions require is_established(). `data` must not change afterwards.
  const Binding& get_binding() const { return binding_; }
  const Agreement& get_agreement() const { return agreement_; }
  MessageId send_request(HeadParts head, const Buffer& data, const SendOptions& options);
  // Disconnects once the present job or timer has returned.
  void reset();
  // Counts a malformed reply or a wrong proof, and resets the connection.
  void report_violation();

  // Whether the server owes a packet that has taken longer than 99.5% of them do, or is not
  // connected. A request that waits in the server is no such debt, once a probe has found it there.
  bool is_late() const { return late_since_ != kNever; }
  TimePoint get_late_since() const { return late_since_; }
  // Returns when the present silence exceeded the timeout. This core may have noticed that later.
  TimePoint get_overdue_time() const { return std::min(overdue_time_, late_since_); }
  // Whether packets of any server wait for this core.
  bool has_unread_input() const { return client_.has_unread_input(); }
  // Counts the silences that have ended, up to a bound. It is halved once in kSweepInterval.
  int get_recent_silence_count() const { return recent_silence_count_; }
  // Returns the silence after which a prompt request makes the server late.
  Duration get_timeout() const { return get_timeout(Urgency::kPrompt); }
  // See Server::set_status. While it is not zero, an idle connection asks once in kSweepInterval.
  std::uint16_t get_server_status() const { return server_status_; }
  const CongestionWindow& get_window() const { return window_; }

  // The window has shrunk, and a whole request of the largest size waits for it.
  bool is_congested() const {
    return sender_.get_unsent_bulk_bytes() >= kChunkBytes &&
           window_.get_bytes() < CongestionWindow::kInitialBytes;
  }

  bool is_path_long() const {
    return window_.get_base_round_trip() >= kLongRoundTrip ||
           window_.get_foreign_queue_delay() > Duration{};
  }
  // The path is long, and no packet is waiting that a further request could share.
  bool needs_new_packet() const { return is_path_long() && !waits_for_slack(); }

  // The server is late because the path passes only packets that are too small for data.
  bool is_blocked() const { return mtu_.is_blocked(); }

  // Requires is_late(). Opens a TCP stream, which the kernel of a stalled server accepts, and that
  // of an exited one refuses.
  void check_listener();
  // That check has failed during the present silence. Nothing authenticates this.
  bool has_server_exited() const { return listener_state_ == ListenerState::kClosed; }

  // Sends a probe, unless one has just been sent. A padded one is as large as data needs.
  void request_probe(bool is_padded = false);
  // Returns when the latest such probe that the server has answered was sent.
  TimePoint get_answered_probe_time(bool is_padded) const {
    return answered_probe_times_[is_padded ? 1 : 0];
  }

 private:
  friend class Client;

  enum class ListenerState : std::uint8_t { kUnchecked, kChecked, kClosed };

  void handle_packet(const PacketHeader& header, MutableBytes packet, const Path& source);
  void on_message(const Message& message) override;
  void on_arrival(const Arrival& arrival) override;
  void on_missing_packets(std::uint32_t packet_count) override;
  void complete_header(PacketHeader& header) override;
  void on_sweep() override;

  Duration get_sharing_delay() const;
  Duration choose_sharing_delay();

  void start_handshake(Duration delay);
  void send_hello();
  void handle_refusal(Bytes body);
  void handle_welcome(MutableBytes packet, const Path& source);
  void handle_unknown_connection(Bytes body);
  void handle_stream_end(const Endpoint& server);
  void disconnect();

  void update_path(const Arrival& arrival);
  void record_loss(PathMtu::Direction direction);
  void discover_mtu();
  // Probes the present path, and after a long silence the other one too.
  void probe_server(std::size_t packet_bytes, std::uint8_t flags);
  void send_probe(const Path& path, std::size_t packet_bytes,
                  std::uint8_t flags = kFlagAckRequested);

  Duration get_timeout(Urgency urgency) const;
  void learn_timeout(bool has_loss);
  void restart_timer();
  void set_deadline(TimePoint deadline);
  void handle_timeout();
  void set_late(bool is_now_late);
  void schedule_early_probe(Duration slack);
  void send_early_probe();

  Client& client_;
  ConnectionObserver& observer_;
  // By Urgency: the unanswered requests, and the silence that 0.5% of the waits exceed.
  std::array<std::uint32_t, 2> unanswered_counts_{};
  std::array<Duration, 2> timeouts_{};
  TimePoint deadline_ = kNever;  // timer_ may be scheduled earlier.
  TimePoint late_since_;
  TimePoint receive_time_;
  TimePoint absence_end_;    // The core last returned from missing a deadline then.
  Duration absence_time_{};  // The estimated length of that absence.
  std::uint32_t credit_bytes_ = CongestionWindow::kInitialBytes;
  std::optional<std::uint32_t> last_deferrable_number_;  // Until the server has received it.
  std::uint16_t server_status_ = 0;
  // The prompt requests that remain until the last loss is forgotten, and until the next early
  // probe.
  std::uint16_t lossy_request_count_ = 0;
  std::uint8_t early_probe_pause_count_ = 0;
  std::uint8_t timeout_exponent_ = 0;  // From the server.
  // The probes that followed an unanswered one, less the replies. Each sweep halves it.
  std::uint8_t excess_probe_count_ = 0;
  std::uint8_t silence_probe_count_ = 0;  // Those of the present silence.
  std::uint8_t timeout_count_ = 0;        // Since the last packet.
  std::uint8_t recent_silence_count_ = 0;
  std::uint8_t recent_loss_count_ = 0;  // Packets that have shown a loss, less those that have not.
  // By Urgency: the probes that have found nothing missing since the last request or reply.
  std::array<std::uint8_t, 2> backoff_counts_{};
  ListenerState listener_state_ = ListenerState::kUnchecked;  // Since the last packet.
  bool is_established_ = false;
  bool awaits_probe_answer_ = false;
  bool has_deferred_timeout_ = false;
  bool has_used_half_timeout_ = false;  // A packet since the last sweep has.
  // kUnknownConnection has answered the last timeout's probe, and that of the timeout before it.
  bool is_last_probe_refused_ = false;
  bool was_probe_refused_ = false;
  bool is_reset_due_ = false;
  bool has_server_lost_large_packet_ = false;
  PathMtu mtu_{kBasePacketBytes, kBasePacketBytes};
  Timer timer_{[this] { handle_timeout(); }};
  CongestionWindow window_;

  const Endpoint server_;
  Timer early_probe_timer_{[this] { send_early_probe(); }};
  TimePoint silence_start_;  // The first timeout of the latest silence.
  TimePoint overdue_time_ = kNever;
  TimePoint udp_answer_time_;
  TimePoint tcp_answer_time_ = kNever;     // The first one since UDP has last worked.
  TimePoint request_time_ = kImmediately;  // Of the last request on a long path.
  Duration request_interval_{};            // The moving mean of the time between those.
  TimePoint probe_time_;                   // Of the last one that request_probe would have sent.
  std::array<TimePoint, 2> answered_probe_times_{};  // Of any size, and padded.
  std::array<Tag, 2> probe_tags_{};                  // Of the last probe over UDP, and over TCP.
  std::uint32_t sweep_count_ = 0;  // Since the path was last found to be the best possible.
  Backoff reconnect_backoff_;
  Greeting hello_;
  TimePoint hello_time_;
  Binding binding_;
  Agreement agreement_;
};

}  // namespace keel::rpc
