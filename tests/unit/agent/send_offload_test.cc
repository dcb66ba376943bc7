#include "front_ends/agent/send_offload.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/reactor/socket_setup.h"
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
      // Two of three segments may be shared, and the pool reuses the others' storage.
      std::array<Buffer, 60> buffers;
      std::vector<io::Segment> segments;
      std::size_t offset = sent_bytes;
      for (std::size_t index = 0; index < buffers.size() && offset < end_offset; ++index) {
        buffers[index] = pool.allocate(3);
        const MutableBytes bytes =
            buffers[index].get_bytes().first(std::min(end_offset - offset, 1 + 200 * index));
        for (std::byte& byte : bytes) byte = get_byte(offset++);
        segments.push_back({bytes, index % 3 == 0 ? nullptr : &buffers[index]});
      }
      sent_bytes += socket->send_segments(segments).byte_count;
      is_writable = sent_bytes == offset;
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

  BufferPool pool;
  std::unique_ptr<io::Socket> socket;
  bool is_readable = false;
  bool is_writable = true;
  bool is_closed = false;
  std::size_t sent_bytes = 0;
  std::size_t received_bytes = 0;
  std::size_t wrong_byte_count = 0;
};

// The test's thread runs the core that has the socket, and decides when the other core polls.
class SendOffloadTest : public testing::Test {
 protected:
  void SetUp() override {
    offload.set_scheduler(scheduler);
    reactor.add_poller(offload);
    client.open(offload.connect(tcp.endpoint));
    Peer acceptor;
    tcp.listener->set_observer(acceptor);
    test::run_until(reactor, [&] { return acceptor.is_readable; });
    server.open(tcp.listener->accept());
    tcp.listener.reset();
    poll_other_core();
  }

  bool poll_other_core(Duration elapsed = {}) { return other_core.poll(start_time + elapsed); }

  // Sends kSendBytes, and returns whether they were left to the other core.
  bool offloads_next_send() {
    client.send_until(client.sent_bytes + kSendBytes);
    return group->buffers.front().get_packet_count() > 0;
  }

  void receive_sent_bytes() {
    test::run_until(reactor, [&] {
      server.receive_once();
      return server.received_bytes == client.sent_bytes;
    });
    EXPECT_EQ(server.wrong_byte_count, 0);
  }

  void wait_until_closed(Peer& peer) {
    test::run_until(reactor, [&] {
      peer.receive_once();
      return peer.is_closed;
    });
  }

  static constexpr std::size_t kSendBytes = 10'000;

  const TimePoint start_time = BootClock::now();
  const std::shared_ptr<SendOffloadGroup> group = std::make_shared<SendOffloadGroup>();
  reactor::Reactor reactor, other_reactor;
  reactor::TcpListener tcp = reactor.listen_tcp(parse_endpoint("127.0.0.1:0"));
  qos::CoreScheduler scheduler;
  SendOffload offload{reactor, group, /*is_spinning=*/false};
  SendOffload other_core{other_reactor, group, /*is_spinning=*/true};
  Peer client, server;
};

TEST_F(SendOffloadTest, IdleCoreSendsOnePacketInEachPoll) {
  ASSERT_TRUE(offloads_next_send());
  client.send_until(kSendBytes + 1);  // A small packet must not overtake.
  EXPECT_TRUE(poll_other_core());
  EXPECT_TRUE(poll_other_core());
  EXPECT_FALSE(poll_other_core());
  receive_sent_bytes();
}

TEST_F(SendOffloadTest, CoreWithRecentRequestsSendsNothingForOthers) {
  other_core.record_request();
  poll_other_core();
  EXPECT_FALSE(offloads_next_send());

  poll_other_core(SendOffload::kIdleTime);
  ASSERT_TRUE(offloads_next_send());
  other_core.record_request();
  EXPECT_FALSE(poll_other_core(SendOffload::kIdleTime));
  offload.poll(start_time);
  EXPECT_EQ(group->buffers.front().get_packet_count(), 0);
  receive_sent_bytes();
}

TEST_F(SendOffloadTest, CoreWithConformingRequestsSendsByItself) {
  ASSERT_TRUE(offloads_next_send());
  scheduler.request_short_steps();
  offload.poll(start_time);
  EXPECT_FALSE(offloads_next_send());
  receive_sent_bytes();
}

TEST_F(SendOffloadTest, OwnerSendsWhatAStalledCoreLeaves) {
  ASSERT_TRUE(offloads_next_send());
  receive_sent_bytes();
}

TEST_F(SendOffloadTest, SocketWithoutAFreeBufferSendsByItself) {
  for (SendBuffer& buffer : group->buffers) ASSERT_TRUE(buffer.try_claim(-1));
  EXPECT_FALSE(offloads_next_send());
  receive_sent_bytes();
}

TEST_F(SendOffloadTest, BothDirectionsDeliverEveryByteInOrderBesideTwoThreads) {
  constexpr std::size_t kSizeBytes = 4 << 20;
  const auto send_packets = [this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested())
      if (!group->buffers.front().try_send_packet()) std::this_thread::yield();
  };
  const std::jthread first_thread(send_packets), second_thread(send_packets);
  test::run_until(reactor, [&] {
    for (Peer* peer : {&client, &server}) {
      peer->send_until(kSizeBytes);
      peer->receive_once();
    }
    return client.received_bytes == kSizeBytes && server.received_bytes == kSizeBytes;
  });
  EXPECT_EQ(client.wrong_byte_count + server.wrong_byte_count, 0);
}

TEST_F(SendOffloadTest, SenderBlocksUntilItsPeerReads) {
  constexpr std::size_t kBufferedBytesMax = 64 << 20;
  do {
    client.send_until(kBufferedBytesMax);
    ASSERT_LT(client.sent_bytes, kBufferedBytesMax);
    while (poll_other_core()) continue;
    offload.poll(start_time);
  } while (client.is_writable);

  receive_sent_bytes();
  test::run_until(reactor, [&] { return client.is_writable; });
}

TEST_F(SendOffloadTest, ReceiveDuringAnotherCoresSendIsNotifiedAgain) {
  server.send_until(1000);
  test::run_until(reactor, [&] { return client.is_readable; });
  ASSERT_TRUE(offloads_next_send());
  {
    const std::lock_guard lock(group->buffers.front().get_mutex());
    client.receive_once();
  }
  EXPECT_EQ(client.received_bytes, 0);
  offload.poll(start_time);
  client.receive_once();
  EXPECT_EQ(client.received_bytes, 1000);
}

TEST_F(SendOffloadTest, DestructionClosesTheSocketAfterItsOutputAndFreesTheBuffer) {
  ASSERT_TRUE(offloads_next_send());
  client.socket.reset();
  EXPECT_FALSE(poll_other_core());
  EXPECT_TRUE(group->buffers.front().try_claim(-1));
  wait_until_closed(server);
  EXPECT_EQ(server.received_bytes, kSendBytes);
}

TEST_F(SendOffloadTest, RefusedConnectionIsClosedAlthoughAnotherCoreGotTheError) {
  const reactor::FileDescriptor port = reactor::reserve_tcp_port(parse_endpoint("127.0.0.1:0"));
  client.open(offload.connect(reactor::get_local_endpoint(port)));
  ASSERT_TRUE(offloads_next_send());
  EXPECT_TRUE(poll_other_core());
  wait_until_closed(client);
  EXPECT_EQ(client.received_bytes, 0);
}

}  // namespace
}  // namespace keel::agent
