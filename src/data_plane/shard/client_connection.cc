#include "data_plane/shard/client_connection.h"

namespace keel::shard {
namespace {

using wire::MessageType;
using wire::Result;

// A client that does not read its replies is not read from either.
constexpr std::size_t kUnsentBytesMax = 8 << 20;
constexpr std::size_t kSessionCountMax = 1 << 18;
constexpr std::size_t kQueuedHandshakeCountMax = 1024;
constexpr Duration kHandshakeCost = 5us;
constexpr Duration kAuthenticationTimeout = 10s;

}  // namespace

ClientConnection::ClientConnection(ShardContext& context, RequestRouter& router,
                                   std::unique_ptr<io::Socket> socket,
                                   transport::DatagramPort& port, const wire::Challenge& challenge,
                                   std::function<void()> on_close)
    : Connection(context.connections, kUnsentBytesMax),
      context_(context),
      router_(router),
      challenge_(challenge),
      on_close_(std::move(on_close)),
      default_session_(new Session(context, *this, request_rate_)),
      authentication_timer_([this] { disconnect(); }) {
  ++context.statistics.connection_count;
  attach_socket(std::move(socket));
  attach_port(port, challenge);
  send({.type = MessageType::kHello, .protocol_version = wire::kProtocolVersion},
       {get_object_bytes(wire::Hello{challenge})});
  context.timers.schedule(authentication_timer_,
                          context.timers.get_time() + kAuthenticationTimeout);
}

ClientConnection::~ClientConnection() { --context_.statistics.connection_count; }

void ClientConnection::on_disconnect() {
  for (Handshake& handshake : handshakes_) context_.dispatcher.release(handshake);
  const auto on_close = on_close_;  // It destroys on_close_.
  on_close();
}

bool ClientConnection::on_frame(const wire::Frame& frame) {
  switch (frame.header.type) {
    case MessageType::kPing:
      context_.get_ping_budget(*this).record_ping(ping_sender_, context_.timers.get_time());
      context_.throttle_monitor.record_ping(context_.timers.get_time());
      default_session_->send_reply(
          frame.header, Result::kOk,
          {get_object_bytes(wire::PingReply{context_.statistics.connection_count})}, {},
          {.queue_us = wire::to_microseconds(get_input_age())});
      return true;
    case MessageType::kOpen:
      return handle_open(frame);
    case MessageType::kClose:
      sessions_.close_session(frame.header.channel_id);
      return true;
    default:
      Session* const session = sessions_.find_session(frame.header.channel_id);
      if (frame.header.priority == qos::Priority::kBulk) {
        ping_sender_ = {};  // Bulk connections also ping to measure congestion.
      } else {
        context_.get_ping_budget(*this).record_conforming_request(ping_sender_);
        request_rate_.record_request(context_.timers.get_time());
      }
      return router_.route(session == nullptr ? *default_session_ : *session, frame);
  }
}

bool ClientConnection::handle_open(const wire::Frame& frame) {
  const auto request = wire::read_body<wire::OpenRequest>(frame);
  if (!request) return false;
  if (const SessionPointer session = sessions_.find_session(frame.header.channel_id)) {
    // A new capability must take effect before the requests that follow it.
    if (!session->member) return false;
    open_session(*session, frame.header, *request);
  } else if (handshakes_.size() == kQueuedHandshakeCountMax ||
             sessions_.get_size() == kSessionCountMax) {
    default_session_->send_reply(frame.header, Result::kBusy);
  } else {
    Handshake& handshake = handshakes_.emplace_back();
    handshake.connection = this;
    handshake.session = new Session(context_, *this, request_rate_);
    sessions_.add_session(frame.header.channel_id, handshake.session);
    handshake.header = frame.header;
    handshake.request = *request;
    handshake.cost = kHandshakeCost;
    context_.dispatcher.enqueue(context_.handshake_flow, handshake);
  }
  return true;
}

void ClientConnection::run_next_handshake() {
  Handshake& handshake = handshakes_.front();
  context_.dispatcher.release(handshake);
  if (handshake.session->connection != nullptr) {
    open_session(*handshake.session, handshake.header, handshake.request);
  }
  handshakes_.pop_front();
}

void ClientConnection::open_session(Session& session, const wire::FrameHeader& header,
                                    const wire::OpenRequest& request) {
  const Result result = authorize(session, request);
  session.send_status(header, result);
  if (result != Result::kOk) sessions_.close_session(header.channel_id);
}

Result ClientConnection::authorize(Session& session, const wire::OpenRequest& request) {
  const wire::Capability& capability = request.capability;
  wire::Digest key = wire::sign_capability(context_.options.node_key, capability);
  if (!request.pull_scope.is_empty()) key = wire::derive_pull_ticket(key, request.pull_scope);
  if (!wire::verify_proof(key, challenge_, request.proof)) return Result::kDenied;
  authentication_timer_.cancel();
  if (capability.stripe_index >= capability.stripe_count ||
      capability.replaced_slot >= kSlotCount ||
      capability.volume_block_count > kStripeBlockCountMax) {
    return Result::kInvalid;
  }
  auto member = context_.members.open_member(request.member_id, capability);
  if (!member) return Result::kUnknownMember;
  if (session.member && session.member != member) return Result::kInvalid;
  session.member = std::move(member);
  session.capability = capability;
  session.pull_scope = request.pull_scope;
  // A stripe of a tiny volume may have no block, and a sync still needs a range to list.
  session.stripe_block_count =
      std::max<std::uint64_t>(1, StripeLayout{capability.stripe_count}.count_stripe_blocks(
                                     capability.stripe_index, capability.volume_block_count));
  return Result::kOk;
}

}  // namespace keel::shard
