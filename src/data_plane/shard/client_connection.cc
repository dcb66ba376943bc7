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
      default_session_(create_session()) {
  ++context.statistics.connection_count;
}

ClientConnection::~ClientConnection() {
  --context_.statistics.connection_count;
  for (Session& session : live_sessions_) session.connection = nullptr;
  for (Handshake& handshake : handshakes_) context_.dispatcher.release(handshake);
}

void ClientConnection::on_request(const rpc::Message& request) {
  const auto frame = transport::parse_frame(request);
  if (!frame || !handle_request(*frame)) connection_.report_violation();
}

void ClientConnection::prefetch_request(Bytes head) {
  if (wire::FrameHeader header; rpc::take_object(head, header))
    sessions_.find_session(header.channel_id);
}

bool ClientConnection::handle_request(const wire::Frame& frame) {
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
  const std::uint32_t channel_id = frame.header.channel_id;
  const auto capability = wire::decode_capability(frame.body.subspan(sizeof(*request)));
  if (!capability) {
    // It may have a field of a later release, which is no reason to end the other channels.
    sessions_.close_session(channel_id);
    default_session_->send_reply(frame.header, Result::kInvalid);
    return true;
  }
  Handshake handshake;
  handshake.connection = this;
  handshake.session = sessions_.find_session(channel_id);
  handshake.header = frame.header;
  handshake.request = *request;
  handshake.capability = *capability;
  handshake.cost = kHandshakeCost;
  if (handshake.session) {
    // A new capability must take effect before the requests that follow it.
    if (!handshake.session->member) return false;
    open_session(handshake);
  } else if (handshakes_.size() == kQueuedHandshakeCountMax ||
             sessions_.get_size() == kSessionCountMax) {
    default_session_->send_reply(frame.header, Result::kBusy);
  } else {
    handshake.session = create_session();
    sessions_.add_session(channel_id, handshake.session);
    context_.dispatcher.enqueue(context_.handshake_flow,
                                handshakes_.emplace_back(std::move(handshake)));
  }
  return true;
}

SessionPointer ClientConnection::create_session() {
  SessionPointer session{new Session(context_, connection_)};
  live_sessions_.push_back(*session);
  return session;
}

void ClientConnection::run_next_handshake() {
  Handshake& handshake = handshakes_.front();
  context_.dispatcher.release(handshake);
  if (handshake.session->is_closed) {
    handshake.session->send_reply(handshake.header, Result::kBusy);
  } else {
    open_session(handshake);
  }
  handshakes_.pop_front();
}

void ClientConnection::open_session(const Handshake& handshake) {
  const wire::OpenRequest& request = handshake.request;
  const rpc::Binding& binding = connection_.get_binding();
  wire::Digest key = wire::sign_capability(context_.options.node_key, handshake.capability);
  if (!request.pull_scope.is_empty()) key = wire::derive_pull_ticket(key, request.pull_scope);
  Result result = Result::kDenied;
  if (wire::verify_proof(key, binding.client_challenge, request.proof)) {
    connection_.mark_authenticated();
    result = assign_member(handshake);
  }

  Session& session = *handshake.session;
  wire::FrameHeader header = handshake.header;
  if (result != Result::kOk) {
    session.send_reply(header, result);
    return sessions_.close_session(header.channel_id);
  }
  session.copy_member_state(header);
  const wire::OpenReply reply{session.member->get_protocol().get_status(),
                              wire::compute_proof(key, binding.server_challenge)};
  session.send_reply(header, result, {get_object_bytes(reply)});
}

Result ClientConnection::assign_member(const Handshake& handshake) {
  Session& session = *handshake.session;
  const wire::OpenRequest& request = handshake.request;
  const wire::Capability& capability = handshake.capability;
  if (capability.stripe_index >= capability.stripe_count ||
      capability.replaced_slot >= kSlotCount ||
      capability.volume_block_count >
          get_volume_bytes_max(std::min<std::uint32_t>(capability.stripe_count, kStripeCountMax)) /
              kBlockBytes) {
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
