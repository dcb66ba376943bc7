#include "front_ends/agent/send_offload.h"

#include <gtest/gtest.h>

#include <cstring>
#include <thread>

#include "support/run_until.h"

namespace keel::agent {
namespace {

// The test's thread runs the core that has the port, and decides when the other core polls.
class SendOffloadTest : public testing::Test, private io::SocketObserver {
 protected:
  void SetUp() override {
    offload.set_scheduler(scheduler);
    reactor.add_poller(offload);
    client->set_observer(*this);
    server->set_observer(*this);
    poll_other_core();
  }

  bool poll_other_core(Duration elapsed = {}) { return other_core.poll(start_time + elapsed); }

  // Each packet is filled with its number.
  void send_packet(std::size_t byte_count) {
    std::ranges::fill(client->start_packet(tcp.endpoint, byte_count),
                      static_cast<std::byte>(sent_count++));
    client->queue_packet(byte_count);
    client->flush_packets();
  }

  // Sends a large packet, and returns whether it was left to the other core.
  bool offloads_next_send() {
    send_packet(4000);
    return queue.get_batch_count() > 0;
  }

  void receive_sent_packets() {
    test::run_until(reactor, [&] {
      for (const io::ReceivedPacket& packet : server->receive_packets()) {
        EXPECT_EQ(std::ranges::count(packet.bytes, static_cast<std::byte>(received_count++)),
                  std::ssize(packet.bytes));
      }
      return received_count == sent_count;
    });
  }

  void on_readable() override {}

  const TimePoint start_time = BootClock::now();
  const std::shared_ptr<SendOffloadGroup> group = std::make_shared<SendOffloadGroup>(2);
  SendQueue& queue = group->queues.front();
  reactor::Reactor reactor, other_reactor;
  qos::CoreScheduler scheduler;
  SendOffload offload{reactor, group, 0, /*is_spinning=*/false};
  SendOffload other_core{other_reactor, group, 1, /*is_spinning=*/true};
  reactor::TcpListener tcp;
  std::unique_ptr<io::PacketPort> server = open_server_port();
  std::unique_ptr<io::PacketPort> client = offload.open_packet_port(kAnyIpv4Endpoint);
  std::size_t sent_count = 0;
  std::size_t received_count = 0;

 private:
  // Another process may have the UDP port of the listener's number.
  std::unique_ptr<io::PacketPort> open_server_port() {
    for (;;) {
      tcp = reactor.listen_tcp(parse_endpoint("127.0.0.1:0"));
      if (auto port = reactor.open_packet_port(tcp.endpoint)) return port;
    }
  }
};

TEST_F(SendOffloadTest, IdleCoreSendsOneBatchInEachPoll) {
  ASSERT_TRUE(offloads_next_send());
  send_packet(1);  // A small packet must not overtake.
  EXPECT_TRUE(poll_other_core());
  EXPECT_TRUE(poll_other_core());
  EXPECT_FALSE(poll_other_core());
  receive_sent_packets();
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
  EXPECT_EQ(queue.get_batch_count(), 0);
  receive_sent_packets();
}

TEST_F(SendOffloadTest, CoreWithConformingRequestsSendsByItself) {
  ASSERT_TRUE(offloads_next_send());
  scheduler.request_short_steps();
  EXPECT_FALSE(offloads_next_send());
  receive_sent_packets();
}

TEST_F(SendOffloadTest, OwnerSendsWhatAStalledCoreLeaves) {
  for (std::uint32_t count = 0; count < 2 * SendQueue::kBatchCountMax; ++count)
    ASSERT_TRUE(offloads_next_send());
  receive_sent_packets();
}

TEST_F(SendOffloadTest, PacketsStayInOrderBesideTwoThreads) {
  const auto send_batches = [this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested())
      if (!queue.try_send_batch()) std::this_thread::yield();
  };
  const std::jthread first_thread(send_batches), second_thread(send_batches);
  // A round fits the default receive buffer.
  for (int round = 0; round < 100; ++round) {
    for (std::size_t index = 0; index < 12; ++index) send_packet(1 + 400 * index);
    receive_sent_packets();
  }
}

TEST_F(SendOffloadTest, DestructionOfAPortSendsItsBatches) {
  ASSERT_TRUE(offloads_next_send());
  client.reset();
  EXPECT_FALSE(poll_other_core());
  receive_sent_packets();
}

}  // namespace
}  // namespace keel::agent
