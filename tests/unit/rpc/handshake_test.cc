// The start and the end of connections.

#include <deque>

#include "unit/rpc/rpc_fixture.h"
#include "unit/rpc/support/raw_peer.h"

namespace keel::rpc {
namespace {

using simulation::Packet;

class HandshakeTest : public RpcFixture {};

TEST_F(HandshakeTest, AgreesOnTheHighestCommonLevelAndTheCommonFeatures) {
  EchoServer newer{world, HostId{3}, {.offer = {.levels = {2, 5}, .feature_bits = 0b0110}}};
  ClientCore older{world, HostId{4}, {.levels = {1, 3}, .feature_bits = 0b0011}};
  Caller other{older, newer.endpoint};
  ASSERT_TRUE(other.wait_until_established());
  other.post_calls({});
  ASSERT_TRUE(other.wait_until_answered());
  const Agreement expected{kProtocolVersion, 3, 0b0010};
  EXPECT_EQ(other.connection.get_agreement(), expected);
  EXPECT_EQ(newer.connections.at(0)->get_agreement(), expected);
  EXPECT_EQ(newer.connections.at(0)->get_binding(), other.connection.get_binding());
}

TEST_F(HandshakeTest, ReportsAServerWithoutACommonVersionOrLevel) {
  for (const Offer& offer : {Offer{.versions = {5, 6}}, Offer{.levels = {2, 2}}}) {
    ClientCore other_core{world, HostId{4}, offer};
    Caller other{other_core, echo.endpoint};
    EXPECT_FALSE(other.wait_until_established(2500ms));
    EXPECT_EQ(other.incompatible_offer, Offer{});
    EXPECT_EQ(other_core.client.get_statistics().incompatible_handshake_count, 3);
  }
}

TEST_F(HandshakeTest, RepeatedHelloMakesNoSecondConnection) {
  int welcome_count = 0;
  world.network.set_packet_filter([&](Packet& packet) {
    return read_header(packet).type != PacketType::kWelcome || ++welcome_count > 2;
  });
  connect();
  EXPECT_EQ(welcome_count, 3);
  EXPECT_EQ(get_server_statistics().handshake_count, 1);
  world.network.set_packet_filter(nullptr);
}

TEST_F(HandshakeTest, LongOutageBeforeTheHandshakeDoesNotDelayTheFirstRetransmission) {
  core.is_tcp_refused = true;
  world.network.set_packet_filter([](Packet&) { return false; });
  ASSERT_FALSE(caller.wait_until_established(10min));
  // Only the handshake passes, so no later packet corrects its round trip.
  world.network.set_packet_filter([](Packet& packet) {
    const PacketType type = read_header(packet).type;
    return type == PacketType::kHello || type == PacketType::kWelcome;
  });
  connect();
  caller.post_calls(kRead);
  // The probes of the MTU would reveal the loss too, but they pause from sweep 4 to sweep 8.
  ASSERT_FALSE(caller.wait_until_answered(4 * kSweepInterval + 100ms));
  EXPECT_TRUE(caller.connection.is_late());
  world.network.set_packet_filter(nullptr);
  EXPECT_TRUE(caller.wait_until_answered(2s));
  EXPECT_LE(to_microseconds(caller.connection.get_timeout()), 1000);
  EXPECT_EQ(caller.disconnect_count, 0);
}

TEST_F(HandshakeTest, ChangedOfferFailsTheHandshake) {
  world.network.set_packet_filter([](Packet& packet) {
    if (read_header(packet).type == PacketType::kHello)
      packet.bytes[sizeof(PacketHeader) + offsetof(Offer, feature_bits)] ^= std::byte{1};
    return true;
  });
  EXPECT_FALSE(caller.wait_until_established(50ms));
  EXPECT_GT(get_client_statistics().forged_packet_count, 0);
}

TEST_F(HandshakeTest, ManInTheMiddleHasAnotherBindingWithEachSide) {
  RawPeer false_server{world, HostId{3}, Role::kServer};
  RawPeer false_client{world, HostId{4}, Role::kClient};
  Caller victim{core, simulation::SimulatedNetwork::get_endpoint(HostId{3}, EchoServer::kPort)};
  ASSERT_TRUE(false_server.accept() && victim.wait_until_established());
  ASSERT_TRUE(false_client.connect(echo.endpoint));
  const Binding& first = victim.connection.get_binding();
  const Binding& second = false_client.get_session().binding;
  EXPECT_NE(first.client_challenge, second.client_challenge);
  EXPECT_NE(first.server_challenge, second.server_challenge);
  EXPECT_NE(first.client_challenge, first.server_challenge);
}

TEST_F(HandshakeTest, RestartedServerExecutesNoEarlierRequest) {
  connect();
  const Binding old_binding = caller.connection.get_binding();
  echo.crash();
  echo.start();
  caller.post_calls(kWrite);
  ASSERT_TRUE(world.loop.run_until([&] { return caller.disconnect_count == 1; }, 250ms));
  ASSERT_TRUE(caller.wait_until_established(11ms));
  EXPECT_NE(caller.connection.get_binding(), old_binding);
  caller.post_calls(kWrite);
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_THAT(world.execution_counts, testing::ElementsAre(0, 0, 1));
}

TEST_F(HandshakeTest, IdleClientFindsARestartedServerByItsKeepalive) {
  connect();
  echo.crash();
  echo.start();
  EXPECT_TRUE(world.loop.run_until([&] { return caller.disconnect_count == 1; },
                                   kKeepaliveInterval + 2 * kSweepInterval));
  EXPECT_TRUE(caller.wait_until_established(11ms));
}

TEST_F(HandshakeTest, EachSideHearsAtOnceOfTheOthersEnd) {
  connect();
  {
    Caller other{core, echo.endpoint};
    ASSERT_TRUE(other.wait_until_established());
  }
  world.loop.run_for(100us);
  EXPECT_EQ(echo.server->get_connection_count(), 1);
  echo.server.reset();
  world.loop.run_for(100us);
  EXPECT_EQ(caller.disconnect_count, 1);
}

TEST_F(HandshakeTest, ResetDropsTheUnansweredRequestsAndReconnects) {
  connect();
  caller.post_calls(kRead, 3);
  world.loop.run_for(50us);
  caller.connection.reset();
  world.loop.run_for(20ms);
  EXPECT_EQ(caller.disconnect_count, 1);
  EXPECT_TRUE(caller.latencies.empty());
  EXPECT_TRUE(caller.connection.is_established());
  EXPECT_EQ(echo.server->get_connection_count(), 1);
}

TEST_F(HandshakeTest, BothSidesExpireASilentConnection) {
  connect();
  caller.post_calls(kBulkRead);
  world.loop.run_for(40us);
  world.network.block_link(kClientHost, kServerHost);
  world.network.block_link(kServerHost, kClientHost);
  world.loop.run_for(kIdleTimeout - 1s);
  EXPECT_GT(echo.server->get_held_bytes(), kChunkBytes);
  EXPECT_EQ(caller.disconnect_count, 0);
  world.loop.run_for(3s);
  EXPECT_EQ(echo.server->get_held_bytes(), 0);
  EXPECT_EQ(echo.server->get_connection_count(), 0);
  EXPECT_EQ(caller.disconnect_count, 1);
}

TEST_F(HandshakeTest, ConnectionWithoutAProofExpiresEarly) {
  echo.authenticates_clients = false;
  caller.set_closed_loop({.service_time = 100ms}, 1);
  world.loop.run_for(Server::Options{}.authentication_timeout + kSweepInterval + 10ms);
  EXPECT_EQ(caller.disconnect_count, 1);
}

// The parameter is whether the server crashes. Otherwise it closes all connections at once.
class ServerRestartTest : public HandshakeTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Crashes, ServerRestartTest, testing::Bool());

TEST_P(ServerRestartTest, TwoThousandClientsReconnectWithinTheBudgetBesideLiveRequests) {
  constexpr std::size_t kClientCount = 2000;
  ClientCore crowd_core{world, HostId{3}};
  std::deque<Caller> crowd;
  std::size_t established_count = 0;
  for (std::size_t index = 0; index < kClientCount; ++index) {
    Caller& member = crowd.emplace_back(crowd_core, echo.endpoint);
    member.on_event = [&established_count, &member, was_established = false]() mutable {
      const bool is_established = member.connection.is_established();
      established_count += is_established - std::exchange(was_established, is_established);
    };
  }
  const auto is_crowd_established = [&] { return established_count == kClientCount; };
  ASSERT_TRUE(world.loop.run_until(is_crowd_established, 600ms));

  if (GetParam()) echo.crash();
  echo.server.reset();
  echo.start();
  caller.set_closed_loop(kRead, 1);
  for (Caller& member : crowd) member.post_calls({});
  ASSERT_TRUE(world.loop.run_until([&] { return established_count < kClientCount; }, 250ms));
  const TimePoint start_time = world.loop.get_time();
  const Statistics& statistics = get_server_statistics();
  // After a crash, a client counts as established until it has noticed that.
  ASSERT_TRUE(world.loop.run_until(
      [&] { return statistics.handshake_count >= kClientCount && is_crowd_established(); }, 600ms));
  EXPECT_GE(world.loop.get_time() - start_time,
            Duration{1s} * (kClientCount - 10) / Server::Options{}.handshakes_per_second);
  EXPECT_LE(statistics.handshake_count, kClientCount + 1);
  EXPECT_LE(statistics.busy_handshake_count, kClientCount * 11 / 10);
  EXPECT_LE(to_microseconds(caller.get_latency(0.99)), 300);
}

}  // namespace
}  // namespace keel::rpc
