#pragma once

#include <functional>
#include <list>

#include "data_plane/shard/request_router.h"
#include "data_plane/shard/session_table.h"

namespace keel::shard {

// The shard's end of a connection from a client core or a peer: the handshake, pings, and the
// sessions that requests are routed to.
class ClientConnection final : public rpc::RequestHandler {
 public:
  ClientConnection(ShardContext& context, RequestRouter& router, rpc::ServerConnection& connection);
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

  void on_request(const rpc::Message& request) override;
  bool on_frame(const wire::Frame& frame);

  bool handle_open(const wire::Frame& frame);
  void run_next_handshake();
  void open_session(Session& session, const wire::FrameHeader& header,
                    const wire::OpenRequest& request);
  wire::Result authorize(Session& session, const wire::OpenRequest& request);

  ShardContext& context_;
  RequestRouter& router_;
  rpc::ServerConnection& connection_;
  const std::shared_ptr<rpc::ServerConnection*> output_;
  SessionTable sessions_;
  // Answers pings, and requests on channels that do not exist.
  const SessionPointer default_session_;
  std::list<Handshake> handshakes_;
};

}  // namespace keel::shard
