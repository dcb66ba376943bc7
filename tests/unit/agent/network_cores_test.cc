#include "front_ends/agent/network_cores.h"

#include <gtest/gtest.h>

#include "common/reactor/socket_setup.h"
#include "common/reactor/thread.h"
#include "support/run_until.h"

namespace keel::agent {
namespace {

// Uses its socket only as the notifications allow, and transfers a known sequence of bytes.
struct Peer final : io::SocketObserver {
  static std::byte get_byte(std::size_t offset) { return static_cast<std::byte>(offset % 251); }

  void open(std::unique_ptr<io::Socket> opened) {
    socket = std::move(opened);
    socket->set_observer(*this);
  }
  void on_readable() override { is_readable = true; }
  void on_writable() override { is_writable = true; }

  void send_until(std::size_t end_offset) {
    while (is_writable && sent_bytes < end_offset) {
      std::vector<std::byte> bytes(std::min<std::size_t>(end_offset - sent_bytes, 300'000));
      for (std::size_t index = 0; index < bytes.size(); ++index)
        bytes[index] = get_byte(sent_bytes + index);
      const std::size_t byte_count = socket->send(bytes).byte_count;
      sent_bytes += byte_count;
      is_writable = byte_count == bytes.size();
    }
  }

  void receive_once() {
    if (!std::exchange(is_readable, false)) return;
    std::vector<std::byte> bytes(50'000);
    const io::TransferResult result = socket->receive(bytes);
    is_closed |= result.is_closed;
    for (const std::byte byte : std::span{bytes}.first(result.byte_count))
      wrong_byte_count += byte != get_byte(received_bytes++);
  }

  std::unique_ptr<io::Socket> socket;
  bool is_readable = false;
  bool is_writable = true;
  bool is_closed = false;
  std::size_t sent_bytes = 0;
  std::size_t received_bytes = 0;
  std::size_t wrong_byte_count = 0;
};

class NetworkCoresTest : public testing::Test {
 protected:
  void connect_peers() {
    client.open(cores.connect(tcp.endpoint));
    Peer acceptor;
    tcp.listener->set_observer(acceptor);
    test::run_until(reactor, [&] { return acceptor.is_readable; });
    server.open(tcp.listener->accept());
    tcp.listener.reset();
  }

  void wait_until_closed(Peer& peer) {
    test::run_until(reactor, [&] {
      peer.receive_once();
      return peer.is_closed;
    });
  }

  reactor::Reactor reactor;
  reactor::TcpListener tcp = reactor.listen_tcp(parse_endpoint("127.0.0.1:0"));
  NetworkCores cores{reactor, std::array{reactor::get_allowed_cpus().back()}};
  Peer client, server;
};

TEST_F(NetworkCoresTest, BothDirectionsDeliverEveryByteInOrder) {
  constexpr std::size_t kSizeBytes = 4 << 20;
  connect_peers();
  test::run_until(reactor, [&] {
    for (Peer* peer : {&client, &server}) {
      peer->send_until(kSizeBytes);
      peer->receive_once();
    }
    return client.received_bytes == kSizeBytes && server.received_bytes == kSizeBytes;
  });
  EXPECT_EQ(client.wrong_byte_count + server.wrong_byte_count, 0);
}

TEST_F(NetworkCoresTest, SendersBlockUntilTheirPeersRead) {
  constexpr std::size_t kBufferedBytesMax = 64 << 20;
  connect_peers();
  client.socket->set_read_interest(false);
  do {
    for (Peer* peer : {&client, &server}) peer->send_until(kBufferedBytesMax);
    ASSERT_LT(std::max(client.sent_bytes, server.sent_bytes), kBufferedBytesMax);
  } while (reactor.run_once(50ms));
  EXPECT_FALSE(client.is_readable);

  client.socket->set_read_interest(true);
  test::run_until(reactor, [&] {
    for (Peer* peer : {&client, &server}) peer->receive_once();
    return client.received_bytes == server.sent_bytes &&
           server.received_bytes == client.sent_bytes && client.is_writable;
  });
  EXPECT_EQ(client.wrong_byte_count + server.wrong_byte_count, 0);
}

TEST_F(NetworkCoresTest, EndOfTheStreamFollowsItsBytes) {
  connect_peers();
  server.send_until(1000);
  server.socket.reset();
  wait_until_closed(client);
  EXPECT_EQ(client.received_bytes, 1000);
}

TEST_F(NetworkCoresTest, DestructionClosesTheSocketAfterItsOutput) {
  connect_peers();
  client.send_until(1000);
  client.socket.reset();
  wait_until_closed(server);
  EXPECT_EQ(server.received_bytes, 1000);
}

TEST_F(NetworkCoresTest, RefusedConnectionIsClosed) {
  const reactor::FileDescriptor port = reactor::reserve_tcp_port(parse_endpoint("127.0.0.1:0"));
  client.open(cores.connect(reactor::get_local_endpoint(port)));
  client.send_until(1000);
  wait_until_closed(client);
  EXPECT_EQ(client.received_bytes, 0);
}

}  // namespace
}  // namespace keel::agent
