// Sends arbitrary packets, with and without a valid tag, to an rpc::Server or an rpc::Client over
// UDP, and arbitrary bytes to the server over TCP. A bystander's connection must keep working, and
// the server must stay within its memory limit.

#include "common/base/assert.h"
#include "fuzz/support/input.h"
#include "unit/rpc/support/raw_peer.h"

namespace keel::fuzz {
namespace {

using namespace rpc;

constexpr std::uint64_t kHeldBytesMax = 1 << 20;
constexpr auto kFirstLowBits = static_cast<std::uint32_t>(kFirstNumber);

template <Packed T>
void append_object(std::vector<std::byte>& bytes, const T& object) {
  const Bytes source = get_object_bytes(object);
  bytes.insert(bytes.end(), source.begin(), source.end());
}

class RpcProgram final : private io::SocketObserver {
 public:
  explicit RpcProgram(Input& input) : input_(input) {}

  void run_input() {
    KEEL_ASSERT(bystander_.wait_until_established());
    bystander_.post_calls({});  // It stands for a proof.
    KEEL_ASSERT(bystander_.wait_until_answered());
    if (role_ == Role::kClient) {
      KEEL_ASSERT(peer_.connect(echo_.endpoint));
    } else {
      victim_.emplace(core_,
                      simulation::SimulatedNetwork::get_endpoint(kPeerHost, EchoServer::kPort));
      KEEL_ASSERT(peer_.accept() && victim_->wait_until_established());
    }
    while (!input_.is_exhausted()) {
      run_step();
      world_.loop.run_for(
          input_.PickValueInArray<Duration>({0us, 60us, 60us, 60us, 60us, 2ms, 300ms}));
      KEEL_ASSERT(echo_.server->get_held_bytes() <= kHeldBytesMax);
    }
    const std::size_t reply_count = bystander_.latencies.size();
    bystander_.post_calls({.request_block_count = 3, .reply_block_count = 3});
    KEEL_ASSERT(bystander_.wait_until_answered() && bystander_.latencies.size() == reply_count + 1);
  }

 private:
  static constexpr HostId kPeerHost{3};

  void on_readable() override {}

  void run_step() {
    switch (input_.take_below(8)) {
      case 0:
        return peer_.send_bytes(make_unauthenticated_packet());
      case 1:
        if (!stream_) {
          stream_ = core_.interface.connect(echo_.endpoint);
          stream_->set_observer(*this);
          world_.loop.run_for(1ms);
        }
        stream_->send(make_stream_bytes());
        return;
      case 2:
        if (!victim_) break;
        return victim_->post_calls(
            {.urgency = input_.ConsumeBool() ? Urgency::kBulk : Urgency::kPrompt,
             .request_block_count = input_.take_below(17),
             .stream = input_.take_below(2)});
      default:
        break;
    }
    send_authentic_packet();
  }

  // Returns a packet of any type whose size field is right, and whose body is nearly zeros.
  std::vector<std::byte> make_unauthenticated_packet() {
    PacketHeader header = peer_.make_header(static_cast<PacketType>(input_.take_below(10)));
    header.packet_bytes = sizeof(header) + input_.take_below(200);
    std::vector<std::byte> packet;
    append_object(packet, header);
    append_object(packet, Greeting{.public_key = {9}});
    packet.resize(header.packet_bytes);
    FieldMutation{input_}.apply(packet);
    return packet;
  }

  std::vector<std::byte> make_stream_bytes() {
    const std::vector<std::byte> packet = make_unauthenticated_packet();
    std::vector<std::byte> bytes;
    append_object(bytes, input_.take_near<std::uint16_t>(packet.size()));
    bytes.insert(bytes.end(), packet.begin(), packet.end());
    return bytes;
  }

  void send_authentic_packet() {
    for (; !peer_.received_packets.empty(); peer_.received_packets.pop_front()) {
      Bytes bytes = peer_.received_packets.front();
      if (PacketHeader header; take_object(bytes, header) && header.type > PacketType::kWelcome)
        received_end_ = header.number + 1;
    }
    PacketHeader header = peer_.make_header(input_.PickValueInArray(
        {PacketType::kData, PacketType::kData, PacketType::kProbe, PacketType::kProbeAnswer}));
    header.flags = input_.take_below(2 * kFlagLongQueue);
    header.number += input_.take_below(3);
    header.tracked_from -= input_.take_below(8);
    header.received_below = received_end_ - input_.take_below(8);
    std::vector<std::byte> packet;
    append_object(packet, header);
    if ((header.flags & kFlagAckRanges) != 0) {
      append_object(packet, input_.take_near(1U));
      append_object(packet, AckRange{header.received_below + 1, received_end_});
    }
    for (std::uint32_t count = input_.take_below(4); count > 0; --count) append_fragment(packet);
    if (input_.take_below(4) == 3) FieldMutation{input_}.apply(packet);
    Bytes body = packet;
    KEEL_ASSERT(take_object(body, header));
    peer_.send_packet(header, body);
  }

  // The message is a call that the server answers, if its head arrives in one piece.
  void append_fragment(std::vector<std::byte>& packet) {
    constexpr std::uint16_t kPieceBytes = 2064;  // Half of a head and one block.
    const CallHeader call{.reply_block_count = input_.take_below(17)};
    FragmentHeader fragment{.message_number = kFirstLowBits + input_.take_below(16),
                            .predecessor_number = kFirstLowBits + input_.take_below(16),
                            .length_bytes = sizeof(call),
                            .head_bytes = sizeof(call),
                            .flags = static_cast<std::uint8_t>(input_.take_below(8))};
    if (input_.ConsumeBool()) {
      fragment.data_block_count = input_.PickValueInArray<std::uint8_t>({1, kChunkBlockCount});
      fragment.offset_bytes = input_.take_near(input_.take_below(2) * kPieceBytes);
      fragment.length_bytes = kPieceBytes;
    }
    append_object(packet, fragment);
    append_object(packet, call);
    packet.resize(packet.size() + fragment.length_bytes - sizeof(call));
  }

  Input& input_;
  const Role role_ = input_.ConsumeBool() ? Role::kServer : Role::kClient;
  TestWorld world_;
  EchoServer echo_{
      world_, HostId{2}, {.held_bytes_max = kHeldBytesMax, .authentication_timeout = 1h}};
  ClientCore core_{world_, HostId{1}};
  Caller bystander_{core_, echo_.endpoint};
  RawPeer peer_{world_, kPeerHost, role_};
  std::optional<Caller> victim_;
  std::unique_ptr<io::Socket> stream_;
  std::uint32_t received_end_ = kFirstLowBits;
};

}  // namespace
}  // namespace keel::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return keel::fuzz::run_program<keel::fuzz::RpcProgram>(data, size);
}
