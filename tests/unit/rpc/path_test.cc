// The discovery of the MTU, and the choice between UDP and TCP.

#include "unit/rpc/rpc_fixture.h"

namespace keel::rpc {
namespace {

using simulation::Packet;

class PathTest : public RpcFixture {
 protected:
  // Drops the UDP packets above `bytes_max` that go to the server, to the client, or both.
  void limit_udp(std::size_t bytes_max, bool limits_requests = true, bool limits_replies = true) {
    world.network.set_packet_filter([=, this](Packet& packet) {
      return packet.bytes.size() <= bytes_max ||
             !(packet.destination == echo.endpoint ? limits_requests : limits_replies);
    });
  }

  void expect_transfers(Duration timeout) {
    const std::size_t previous_count = caller.latencies.size();
    for (const Call& call : {kWrite, kRead, kBulkWrite, kBulkRead}) caller.post_calls(call, 4);
    ASSERT_TRUE(caller.wait_until_answered(timeout));
    EXPECT_EQ(caller.latencies.size(), previous_count + 16);
    EXPECT_EQ(caller.disconnect_count, 0);
  }
};

TEST_F(PathTest, FindsJumboFrames) {
  connect();
  EXPECT_EQ(caller.connection.get_packet_bytes(), io::PacketPort::kPacketBytesMax);
}

TEST_F(PathTest, FindsALowerMtuThatNoHostKnowsAndLaterItsRise) {
  for (const auto& [mtu_bytes, expected_bytes] :
       {std::pair{1400U, kBasePacketBytes}, {1500, 1472}, {9000, 8952}}) {
    world.network.set_host_link(kServerHost, {.mtu_bytes = mtu_bytes});
    connect();
    if (mtu_bytes != 1400) world.loop.run_for(70s);
    EXPECT_EQ(caller.connection.get_packet_bytes(), expected_bytes);
    expect_transfers(2ms);
  }
  EXPECT_EQ(get_client_statistics().lost_packet_count + get_server_statistics().lost_packet_count,
            0);
}

TEST_F(PathTest, NewBlackHoleForRequestsCostsMilliseconds) {
  connect();
  limit_udp(1472, true, false);
  caller.post_calls(kWrite);
  ASSERT_TRUE(caller.wait_until_answered(3ms));
  expect_transfers(2ms);
  EXPECT_EQ(caller.connection.get_packet_bytes(), 1472);
}

TEST_F(PathTest, NewBlackHoleForRepliesIsFoundBesideSteadySmallRequests) {
  connect();
  caller.start_open_loop({}, 50us, 1000);
  limit_udp(1472, false, true);
  caller.post_calls(kRead);
  ASSERT_TRUE(world.loop.run_until([&] { return caller.transferred_bytes > 0; }, 3ms));
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_EQ(caller.connection.get_packet_bytes(), 1472);
}

TEST_F(PathTest, RandomLossKeepsJumboFrames) {
  connect();
  set_network(9000, 0.02);
  caller.set_closed_loop(kBulkRead, 4);
  int jumbo_count = 0;
  for (int index = 0; index < 100; ++index) {
    world.loop.run_for(500us);
    jumbo_count += caller.connection.get_packet_bytes() == io::PacketPort::kPacketBytesMax;
  }
  EXPECT_GE(jumbo_count, 95);
}

TEST_F(PathTest, ConnectsOverTcpIfUdpIsBlockedAndLeavesItLater) {
  limit_udp(0);
  ASSERT_TRUE(caller.wait_until_established(300ms));
  EXPECT_TRUE(caller.connection.uses_tcp());
  expect_transfers(5ms);
  world.loop.run_for(3 * kIdleTimeout);
  expect_transfers(5ms);

  limit_udp(SIZE_MAX);
  world.loop.run_for(70s);
  EXPECT_FALSE(caller.connection.uses_tcp());
  EXPECT_EQ(caller.connection.get_packet_bytes(), io::PacketPort::kPacketBytesMax);
  expect_transfers(2ms);
}

TEST_F(PathTest, RequestsInFlightMoveToTcpIfOneDirectionOfUdpFails) {
  connect();
  for (const bool limits_requests : {true, false}) {
    SCOPED_TRACE(limits_requests);
    limit_udp(0, limits_requests, !limits_requests);
    expect_transfers(300ms);
    EXPECT_TRUE(caller.connection.uses_tcp());
    world.loop.run_for(5s);
    EXPECT_TRUE(caller.connection.uses_tcp());
    limit_udp(SIZE_MAX);
    ASSERT_TRUE(world.loop.run_until([&] { return !caller.connection.uses_tcp(); }, 10s));
  }
}

TEST_F(PathTest, MovesToTcpIfUdpPassesOnlyTinyPackets) {
  connect();
  limit_udp(500);
  expect_transfers(300ms);
  EXPECT_TRUE(caller.connection.uses_tcp());
}

TEST_F(PathTest, BrokenTcpStreamDoesNotEndTheConnection) {
  limit_udp(0);
  connect();
  caller.post_calls(kBulkWrite, 20);
  world.loop.run_for(100us);
  world.network.reset_connections(kServerHost, 1);
  ASSERT_TRUE(caller.wait_until_answered(100ms));
  EXPECT_EQ(caller.latencies.size(), 20);
}

TEST_F(PathTest, RepliesFollowAClientWhoseAddressIsTranslatedAnew) {
  connect();
  caller.post_calls({.reply_block_count = 1, .service_time = 1ms});
  world.loop.run_for(100us);
  constexpr std::uint16_t kTranslatedPort = 9999;
  std::uint16_t real_port = 0;
  world.network.set_packet_filter([&](Packet& packet) {
    if (packet.destination == echo.endpoint) {
      real_port = std::exchange(packet.source.port, kTranslatedPort);
      return true;
    }
    return std::exchange(packet.destination.port, real_port) == kTranslatedPort;
  });
  ASSERT_TRUE(caller.wait_until_answered(5ms));
  EXPECT_EQ(caller.latencies.size(), 1);
  world.network.set_packet_filter(nullptr);
}

}  // namespace
}  // namespace keel::rpc
