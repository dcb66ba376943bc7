#include "fuzz/support/mutating_proxy.h"

#include <map>

#include "support/frame_client.h"

namespace keel::fuzz {
namespace {

constexpr simulation::HostId kProxyHost{50};
constexpr std::uint16_t kFirstPort = 8000;
constexpr std::uint32_t kTypeCount = to_integer(wire::MessageType::kPullBlocks) + 1;

}  // namespace

// A client's connection to the proxy, and the proxy's own to the node.
class MutatingProxy::Link final : public rpc::RequestHandler {
 public:
  Link(MutatingProxy& proxy, rpc::ServerConnection& client, std::uint32_t node_index)
      : proxy_(proxy),
        client_(client),
        node_(proxy.host_.client, proxy.host_.buffers,
              data_plane_test::TestCluster::get_endpoint(node_index),
              [this](const wire::Frame& frame) { forward_reply(Message{frame}); }) {
    proxy.connections_.insert(&client);
    client.mark_authenticated();
    node_.handle_connect = [this] { forward_requests(); };
    node_.handle_disconnect = [this] { client_.close(); };
  }
  ~Link() override { proxy_.connections_.erase(&client_); }

 private:
  void on_request(const rpc::Message& message) override {
    Message& request = requests_.emplace_back(transport::parse_frame(message).value());
    // All messages to the node are prompt, so another field must remember the urgency.
    request.header.padding = request.header.is_prompt;
    forward_requests();
  }

  void forward_requests() {
    for (; node_.is_connected() && !requests_.empty(); requests_.pop_front()) {
      Message& request = requests_.front();
      if (request.header.type == wire::MessageType::kOpen) prove_request(request);
      node_.send_frame(request.header, request.body, request.data);
    }
  }

  // A wrong proof stays wrong.
  void prove_request(Message& request) {
    const auto open = wire::read_body<wire::OpenRequest>({.body = request.body}).value();
    const auto capability =
        wire::decode_capability(Bytes{request.body}.subspan(sizeof(open))).value();
    wire::Digest& key = keys_[request.header.channel_id];
    key = wire::sign_capability(data_plane_test::kNodeKey, capability);
    if (!open.pull_scope.is_empty()) key = wire::derive_pull_ticket(key, open.pull_scope);
    if (wire::verify_proof(key, client_.get_binding().client_challenge, open.proof))
      request.body = test::make_open_body(node_.get_binding(), open.member_id, capability, key,
                                          open.pull_scope);
  }

  void prove_reply(Message& reply) {
    auto open = wire::read_body<wire::OpenReply>({.body = reply.body});
    if (!open) return;
    open->proof =
        wire::compute_proof(keys_[reply.header.channel_id], client_.get_binding().server_challenge);
    std::ranges::copy(get_object_bytes(*open), reply.body.begin());
  }

  void forward_reply(Message reply) {
    const wire::MessageType type = reply.header.type;
    const auto urgency = reply.header.padding != 0 ? rpc::Urgency::kPrompt : rpc::Urgency::kBulk;
    const auto send_reply = [&](rpc::HeadParts head, Bytes data) {
      last_reply_ =
          client_.send_reply(head, proxy_.host_.buffers.copy(data), {urgency, last_reply_});
    };
    if (type == wire::MessageType::kOpen) prove_reply(reply);
    for (Mutation& mutation : proxy_.mutations_) {
      if (mutation.type != type) continue;
      if (mutation.skip_count > 0) {
        --mutation.skip_count;
      } else if (mutation.repeat_count > 0) {
        --mutation.repeat_count;
        if (const Bytes head = apply_mutation(mutation, reply); !head.empty())
          send_reply({head}, {});
      }
    }
    for (unsigned count = 0; count < reply.copy_count; ++count)
      send_reply({get_object_bytes(reply.header), reply.body}, reply.data);
  }

  MutatingProxy& proxy_;
  rpc::ServerConnection& client_;
  test::FrameClient node_;
  std::deque<Message> requests_;
  std::map<std::uint32_t, wire::Digest> keys_;  // By channel_id.
  rpc::MessageId last_reply_;
};

MutatingProxy::MutatingProxy(data_plane_test::TestCluster& cluster)
    : host_(cluster.loop, cluster.network, kProxyHost) {
  for (std::uint32_t index = 0; index < cluster.images.size(); ++index) {
    servers_.emplace_back(host_.scheduler, host_.buffers,
                          host_.interface.listen(kFirstPort + index), rpc::Server::Options{},
                          [this, index](rpc::ServerConnection& client) {
                            return std::make_unique<Link>(*this, client, index);
                          });
  }
}

MutatingProxy::~MutatingProxy() = default;

Endpoint MutatingProxy::get_endpoint(std::uint32_t node_index) {
  return simulation::SimulatedNetwork::get_endpoint(kProxyHost, kFirstPort + node_index);
}

void MutatingProxy::add_mutation(Input& input, wire::MessageType type) {
  const Action field_action = input.PickValueInArray({Action::kChangeHeader, Action::kChangeBody});
  Mutation mutation{.type = type,
                    .skip_count = input.PickValueInArray({0U, 0U, 0U, 1U, 2U}),
                    .repeat_count = input.PickValueInArray({1U, 1U, 2U, 3U, 20U}),
                    .action = input.ConsumeBool() ? field_action : input.ConsumeEnum<Action>(),
                    .operand = input.ConsumeIntegral<std::uint8_t>(),
                    .field = FieldMutation{input}};
  if (mutation.action == Action::kSendRawBytes) {
    mutation.raw_bytes = input.ConsumeRandomLengthString(256);
  }
  mutations_.push_back(std::move(mutation));
}

void MutatingProxy::close_connections() {
  for (rpc::ServerConnection* const connection : connections_) connection->close();
}

Bytes MutatingProxy::apply_mutation(const Mutation& mutation, Message& reply) {
  switch (mutation.action) {
    case Action::kChangeHeader:
      mutation.field.apply(std::as_writable_bytes(std::span{&reply.header, 1}));
      break;
    case Action::kChangeBody:
      mutation.field.apply(reply.body);
      break;
    case Action::kChangeResult:
      reply.header.result = static_cast<wire::Result>(mutation.operand % 12);
      break;
    case Action::kChangeType:
      reply.header.type = static_cast<wire::MessageType>(mutation.operand % (kTypeCount + 1));
      break;
    case Action::kChangeFlags:
      reply.header.flags ^= 1U << (mutation.operand % 32);
      break;
    case Action::kResizeBody:
      reply.body.resize(mutation.operand);
      break;
    case Action::kResizeData:
      reply.data.resize(mutation.operand % (kChunkBlockCount + 1) * kBlockBytes);
      break;
    case Action::kDrop:
      reply.copy_count = 0;
      break;
    case Action::kDuplicate:
      // Without credit, the copy passes the channel's accounting.
      if (mutation.operand % 2 == 1) reply.header.credit = 0;
      reply.copy_count = 2;
      break;
    case Action::kSendRawBytes:
      return std::as_bytes(std::span{mutation.raw_bytes});
  }
  return {};
}

}  // namespace keel::fuzz
