#include "unit/rpc/support/raw_peer.h"

namespace keel::rpc {
namespace {

std::vector<std::byte> make_packet(PacketHeader header, Bytes body, std::size_t packet_bytes) {
  std::vector<std::byte> packet(packet_bytes);
  header.packet_bytes = packet_bytes;
  MutableBytes space{packet};
  put_object(space, header);
  std::copy(body.begin(), body.end(), space.begin());
  return packet;
}

}  // namespace

RawPeer::RawPeer(TestWorld& world, HostId host, Role role, const Offer& offer)
    : core_(world, host),
      role_(role),
      key_exchange_(offer),
      port_(core_.interface.open_packet_port(
          {.port = role == Role::kServer ? EchoServer::kPort : std::uint16_t{0}})) {
  port_->set_observer(*this);
}

void RawPeer::on_readable() {
  for (const io::ReceivedPacket& packet : port_->receive_packets()) {
    received_packets.emplace_back(packet.bytes.begin(), packet.bytes.end());
    peer_ = packet.source;
  }
}

std::optional<Greeting> RawPeer::receive_greeting(PacketType type) {
  while (core_.world.loop.run_until([this] { return !received_packets.empty(); }, 1s)) {
    Bytes bytes = received_packets.front();
    PacketHeader header;
    Greeting greeting;
    const bool is_found =
        take_object(bytes, header) && header.type == type && take_object(bytes, greeting);
    received_packets.pop_front();
    if (is_found) return greeting;
  }
  return std::nullopt;
}

bool RawPeer::derive_key(const Greeting& hello, const Greeting& welcome) {
  const auto session = key_exchange_.derive_session(role_, hello, welcome);
  if (!session) return false;
  session_ = *session;
  key_.set_secret(session_.secret);
  peer_id_ = (role_ == Role::kClient ? welcome : hello).connection_id;
  next_number_ = kFirstNumber;
  return true;
}

bool RawPeer::connect(const Endpoint& server) {
  peer_ = server;
  const Greeting hello = key_exchange_.make_greeting(1);
  send_bytes(make_packet({.type = PacketType::kHello}, get_object_bytes(hello), kHelloBytes));
  const auto welcome = receive_greeting(PacketType::kWelcome);
  return welcome && derive_key(hello, *welcome);
}

bool RawPeer::accept() {
  const auto hello = receive_greeting(PacketType::kHello);
  const Greeting welcome = key_exchange_.make_greeting(1);
  if (!hello || !derive_key(*hello, welcome)) return false;
  auto packet =
      make_packet({.type = PacketType::kWelcome, .connection_id = peer_id_},
                  get_object_bytes(welcome), sizeof(PacketHeader) + sizeof(welcome) + sizeof(Tag));
  key_.seal_packet(packet, role_, 0);
  send_bytes(packet);
  return true;
}

PacketHeader RawPeer::make_header(PacketType type) {
  const auto number = static_cast<std::uint32_t>(next_number_++);
  return {.type = type,
          .connection_id = peer_id_,
          .number = number,
          .tracked_from = number,
          .received_below = static_cast<std::uint32_t>(kFirstNumber),
          .window_kib = 64,
          .path_packet_bytes = kBasePacketBytes};
}

void RawPeer::send_packet(PacketHeader header, Bytes body) {
  auto packet = make_packet(header, body, sizeof(header) + body.size() + sizeof(Tag));
  key_.seal_packet(packet, role_, expand_number(header.number, next_number_));
  send_bytes(packet);
}

void RawPeer::send_fragment(const FragmentHeader& fragment) {
  std::vector<std::byte> body(sizeof(fragment) + fragment.length_bytes);
  MutableBytes space{body};
  put_object(space, fragment);
  send_packet(make_header(), body);
}

void RawPeer::send_bytes(Bytes packet) {
  std::copy(packet.begin(), packet.end(), port_->start_packet(peer_, packet.size()).begin());
  port_->queue_packet(packet.size());
  port_->flush_packets();
}

}  // namespace keel::rpc
