#pragma once

#include <functional>
#include <list>

#include "data_plane/shard/request_router.h"
#include "data_plane/shard/session_table.h"

namespace keel::shard {

// The shard's end of a connection from a client core or a peer: the handshake, pings, and the
// sessions that requests are routed to.
class ClientConnection final : public transport::Connection {
 public:
  // `on_close` must destroy the connection.
  ClientConnection(ShardContext& context, RequestRouter& router, std::unique_ptr<io::Socket> socket,
                   transport::DatagramPort& port, const wire::Challenge& challenge,
                   std::function<void()> on_close);
  ~ClientConnection() override;

 private:
  // A kOpen that waits in the handshake class, so that a reconnect storm has a budget.
  struct Handshake final : Task {
    void start_work() override { connection->run_next_handshake(); }

    ClientConnection* connection = nullptr;
    SessionPointer session;
    wire::FrameHeader header;
    wire::OpenRequest request;
  };

  bool on_frame(const wire::Frame& frame) override;
  void on_disconnect() override;

  bool handle_open(const wire::Frame& frame);
  void run_next_handshake();
  void open_session(Session& session, const wire::FrameHeader& header,
                    const wire::OpenRequest& request);
  wire::Result authorize(Session& session, const wire::OpenRequest& request);

  ShardContext& context_;
  RequestRouter& router_;
  const wire::Challenge challenge_;
  const std::function<void()> on_close_;
  PingBudget::RequestRate request_rate_;
  SessionTable sessions_;
  // Answers pings, and requests on channels that do not exist.
  const SessionPointer default_session_;
  std::list<Handshake> handshakes_;
  Timer authentication_timer_;
  PingBudget::Sender ping_sender_;
};

}  // namespace keel::shard
