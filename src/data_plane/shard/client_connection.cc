#include "data_plane/shard/client_connection.h"

namespace keel::shard {
namespace {

using wire::MessageType;
using wire::Result;

constexpr std::size_t kSessionCountMax = 1 << 18;
constexpr std::size_t kQueuedHandshakeCountMax = 1024;
constexpr Duration kHandshakeCost = 5us;

}  // namespace

ClientConnection::ClientConnection(ShardContext& context, RequestRouter& router,
                                   rpc::ServerConnection& connection)
    : context_(context),
      router_(router),
      connection_(connection),
      output_(std::make_shared<rpc::ServerConnection*>(&connection)),
      default_session_(new Session(context, output_)) {
  ++context.statistics.connection_count;
}

ClientConnection::~ClientConnection() {
  --context_.statistics.connection_count;
  *output_ = nullptr;
  for (Handshake& handshake : handshakes_) context_.dispatcher.release(handshake);
}

void ClientConnection::on_request(const rpc::Message& request) {
  const auto frame = transport::parse_frame(request);
  if (!frame || !on_frame(*frame)) connection_.close();
}

bool ClientConnection::on_frame(const wire::Frame& frame) {
  switch (frame.header.type) {
    case MessageType::kOpen:
      return handle_open(frame);
    case MessageType::kClose:
      sessions_.close_session(frame.header.channel_id);
      default_session_->send_reply(frame.header, Result::kOk);
      return true;
    default:
      Session* const session = sessions_.find_session(frame.header.channel_id);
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
    handshake.session = new Session(context_, output_);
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
  if (handshake.session->is_closed) {
    handshake.session->send_reply(handshake.header, Result::kBusy);
  } else {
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
  if (!wire::verify_proof(key, connection_.get_binding().client_challenge, request.proof))
    return Result::kDenied;
  connection_.mark_authenticated();
  if (capability.stripe_index >= capability.stripe_count ||
      capability.replaced_slot >= capability.get_layout().get_member_count() ||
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
