#pragma once

#include <list>

#include "data_plane/shard/request_router.h"
#include "data_plane/shard/session_table.h"

namespace keel::shard {

// The shard's end of a connection from a client core or a peer: it authorizes channels, and
// routes requests to their sessions.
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
    wire::Capability capability;
  };

  void on_request(const rpc::Message& request) override;
  void prefetch_request(Bytes head) override;
  // Both return false if the request violates the protocol.
  bool handle_request(const wire::Frame& frame);
  bool handle_open(const wire::Frame& frame);

  SessionPointer create_session();
  void run_next_handshake();
  void open_session(const Handshake& handshake);
  wire::Result assign_member(const Handshake& handshake);

  ShardContext& context_;
  RequestRouter& router_;
  rpc::ServerConnection& connection_;
  SessionTable sessions_;
  IntrusiveList<Session, Session> live_sessions_;  // Including the closed ones that have requests.
  const SessionPointer default_session_;  // Answers requests on channels that do not exist.
  std::list<Handshake> handshakes_;
};

}  // namespace keel::shard
