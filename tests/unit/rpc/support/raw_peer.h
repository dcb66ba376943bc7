#pragma once

#include <deque>

#include "unit/rpc/support/test_world.h"

namespace keel::rpc {

// One end of a connection that has the key but follows no rule: it authenticates any bytes.
class RawPeer final : private io::SocketObserver {
 public:
  // A client has any free port, and a server EchoServer::kPort.
  RawPeer(TestWorld& world, HostId host, Role role, const Offer& offer = {});

  // Each runs the world until the handshake has finished, and returns false after a timeout.
  [[nodiscard]] bool connect(const Endpoint& server);
  [[nodiscard]] bool accept();
  const Session& get_session() const { return session_; }

  // Returns a valid header for the next packet, which acknowledges nothing.
  PacketHeader make_header(PacketType type = PacketType::kData);
  // Sets the header's packet_bytes, and appends a valid tag.
  void send_packet(PacketHeader header, Bytes body);
  // Sends one fragment whose payload is zeros.
  void send_fragment(const FragmentHeader& fragment);
  void skip_numbers(std::uint32_t packet_count) { next_number_ += packet_count; }
  void send_bytes(Bytes packet);

  std::deque<std::vector<std::byte>> received_packets;

 private:
  void on_readable() override;
  // Runs the world until a packet of `type` arrives.
  std::optional<Greeting> receive_greeting(PacketType type);
  bool derive_key(const Greeting& hello, const Greeting& welcome);

  TestCore core_;
  const Role role_;
  KeyExchange key_exchange_;
  const std::unique_ptr<io::PacketPort> port_;
  Endpoint peer_;
  std::uint32_t peer_id_ = 0;
  std::uint64_t next_number_ = kFirstNumber;
  Session session_;
  PacketKey key_;
};

}  // namespace keel::rpc
