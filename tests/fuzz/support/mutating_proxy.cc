#include "fuzz/support/mutating_proxy.h"

namespace keel::fuzz {
namespace {

constexpr simulation::HostId kProxyHost{50};
constexpr std::uint16_t kFirstPort = 8000;
constexpr std::uint32_t kTypeCount = to_integer(wire::MessageType::kPullBlocks) + 1;

}  // namespace

MutatingProxy::MutatingProxy(data_plane_test::TestCluster& cluster)
    : host_(cluster.loop, cluster.network, kProxyHost) {
  for (std::uint32_t index = 0; index < cluster.images.size(); ++index) {
    ports_.emplace_back(*this, index);
  }
}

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

void MutatingProxy::close_connections() { links_.clear(); }

MutatingProxy::Port::Port(MutatingProxy& owner, std::uint32_t index)
    : proxy(owner), node_index(index), listener(owner.host_.interface.listen(kFirstPort + index)) {
  listener->set_observer(*this);
}

void MutatingProxy::Port::on_readable() {
  while (auto socket = listener->accept()) {
    proxy.links_.emplace_back(proxy, std::move(socket), node_index);
  }
}

MutatingProxy::Link::Link(MutatingProxy& proxy, std::unique_ptr<io::Socket> socket,
                          std::uint32_t node_index)
    : client(proxy.host_, std::move(socket),
             [this](const wire::Frame& frame) {
               node.send(frame.header, {frame.body}, {&frame.data, 1});
             }),
      node(proxy.host_,
           proxy.host_.interface.connect(data_plane_test::TestCluster::get_endpoint(node_index)),
           [this, &proxy](const wire::Frame& frame) { proxy.forward_reply(frame, client); }) {
  client.handle_disconnect = node.handle_disconnect = [this] {
    if (client.has_socket()) client.disconnect();
    if (node.has_socket()) node.disconnect();
  };
}

void MutatingProxy::forward_reply(const wire::Frame& frame, FrameStream& client) {
  Reply reply{
      frame.header, {frame.body.begin(), frame.body.end()}, {frame.data.begin(), frame.data.end()}};
  for (Mutation& mutation : mutations_) {
    if (mutation.type != frame.header.type) continue;
    if (mutation.skip_count > 0) {
      --mutation.skip_count;
    } else if (mutation.repeat_count > 0) {
      --mutation.repeat_count;
      apply_mutation(mutation, reply, client);
    }
  }
  const Bytes data{reply.data};
  for (unsigned count = 0; count < reply.copy_count; ++count) {
    client.send(reply.header, {reply.body}, {&data, 1});
  }
}

void MutatingProxy::apply_mutation(const Mutation& mutation, Reply& reply, FrameStream& client) {
  switch (mutation.action) {
    case Action::kChangeHeader:
      return mutation.field.apply(std::as_writable_bytes(std::span{&reply.header, 1}));
    case Action::kChangeBody:
      return mutation.field.apply(reply.body);
    case Action::kChangeResult:
      reply.header.result = static_cast<wire::Result>(mutation.operand % 12);
      return;
    case Action::kChangeType:
      reply.header.type = static_cast<wire::MessageType>(mutation.operand % (kTypeCount + 1));
      return;
    case Action::kChangeFlags:
      reply.header.flags ^= mutation.operand;
      return;
    case Action::kResizeBody:
      return reply.body.resize(mutation.operand);
    case Action::kResizeData:
      return reply.data.resize(mutation.operand % (kChunkBlockCount + 2) * kBlockBytes);
    case Action::kDrop:
      reply.copy_count = 0;
      return;
    case Action::kDuplicate:
      // Without credit, the copy passes the channel's accounting.
      if (mutation.operand % 2 == 1) reply.header.credit = 0;
      reply.copy_count = 2;
      return;
    case Action::kSendRawBytes:
      return client.send_raw(std::as_bytes(std::span{mutation.raw_bytes}));
  }
}

}  // namespace keel::fuzz
