// Forged, replayed, truncated and malformed packets, and the limits of the server.

#include <deque>

#include "unit/rpc/rpc_fixture.h"
#include "unit/rpc/support/raw_peer.h"

namespace keel::rpc {
namespace {

using simulation::Packet;

constexpr auto kFirstLowBits = static_cast<std::uint32_t>(kFirstNumber);

class HostilePacketTest : public RpcFixture {
 protected:
  // Returns the packets of the handshake and of one exchange.
  std::vector<Packet> record_exchange() {
    std::vector<Packet> packets;
    world.network.set_packet_filter([&](Packet& packet) {
      packets.push_back(packet);
      return true;
    });
    connect();
    caller.post_calls({.stream = 1});
    EXPECT_TRUE(caller.wait_until_answered());
    world.network.set_packet_filter(nullptr);
    return packets;
  }

  std::uint64_t sum_counters(std::uint64_t Statistics::*counter) const {
    return get_client_statistics().*counter + get_server_statistics().*counter;
  }

  void expect_working_connection() {
    caller.latencies.clear();
    caller.post_calls(kWrite);
    ASSERT_TRUE(caller.wait_until_answered(200us));
    EXPECT_EQ(caller.latencies.size(), 1);
    EXPECT_EQ(caller.disconnect_count, 0);
  }
};

TEST_F(HostilePacketTest, EveryFlippedBitIsDroppedAndCounted) {
  connect();
  std::uint64_t forged_count = 0;
  int data_packet_count = 0;
  // Each forgery arrives before the original, while its packet number is still unused.
  world.network.set_packet_filter([&](Packet& packet) {
    if (read_header(packet).type != PacketType::kData || ++data_packet_count > 2) return true;
    for (std::size_t bit = 0; bit < 8 * packet.bytes.size(); ++bit, ++forged_count) {
      Packet forgery = packet;
      forgery.bytes[bit / 8] ^= std::byte{1} << (bit % 8);
      world.network.send_packet(forgery);
    }
    return true;
  });
  caller.post_calls({});
  ASSERT_TRUE(caller.wait_until_answered());
  world.network.set_packet_filter(nullptr);
  world.loop.run_for(5ms);
  EXPECT_EQ(caller.latencies.size(), 1);
  EXPECT_EQ(sum_counters(&Statistics::forged_packet_count) +
                sum_counters(&Statistics::truncated_packet_count) +
                sum_counters(&Statistics::unknown_connection_packet_count),
            forged_count);
  expect_working_connection();
}

// The server opens the packets of different connections together, before it handles any of them.
TEST_F(HostilePacketTest, ForgeryAndReplayBetweenThePacketsOfAnotherConnectionAreDropped) {
  Caller other_caller{core, echo.endpoint};
  ASSERT_TRUE(other_caller.wait_until_established());
  connect();
  std::vector<Packet> requests;
  world.network.set_packet_filter([&](Packet& packet) {
    if (read_header(packet).type == PacketType::kData) requests.push_back(packet);
    return false;
  });
  caller.post_calls(kWrite);
  other_caller.post_calls(kWrite);
  world.loop.run_for(50us);
  world.network.set_packet_filter(nullptr);
  ASSERT_EQ(requests.size(), 2);

  Packet forgery = requests[0];
  forgery.bytes.back() ^= std::byte{1};
  for (const Packet& packet : {forgery, requests[1], requests[0], requests[1], requests[0]})
    world.network.send_packet(packet);
  ASSERT_TRUE(caller.wait_until_answered(200us) && other_caller.wait_until_answered(200us));
  world.loop.run_for(1ms);
  EXPECT_EQ(caller.latencies.size() + other_caller.latencies.size(), 2);
  EXPECT_EQ(get_server_statistics().forged_packet_count, 1);
  EXPECT_EQ(get_server_statistics().replayed_packet_count, 2);
}

TEST_F(HostilePacketTest, TruncatedPacketsAreDroppedAndCounted) {
  std::uint64_t truncated_count = 0;
  for (Packet& packet : record_exchange()) {
    for (packet.bytes.resize(std::min<std::size_t>(packet.bytes.size(), 130));
         packet.bytes.pop_back(), !packet.bytes.empty(); ++truncated_count) {
      world.network.send_packet(packet);
    }
  }
  world.loop.run_for(5ms);
  EXPECT_EQ(sum_counters(&Statistics::truncated_packet_count), truncated_count);
  expect_working_connection();
}

TEST_F(HostilePacketTest, ReplaysFromAnotherAddressAreCountedAndRedirectNothing) {
  const std::vector<Packet> packets = record_exchange();
  caller.post_calls(kRead);
  world.loop.run_for(40us);
  for (Packet packet : packets) {
    packet.source = simulation::SimulatedNetwork::get_endpoint(HostId{9}, 1);
    world.network.send_packet(packet);
  }
  ASSERT_TRUE(caller.wait_until_answered(150us));
  // The hello is the exception: it gets its welcome again.
  EXPECT_EQ(sum_counters(&Statistics::replayed_packet_count), packets.size() - 1);
  EXPECT_EQ(get_server_statistics().handshake_count, 1);
  expect_working_connection();
}

TEST_F(HostilePacketTest, ReflectedPacketIsForged) {
  const std::vector<Packet> packets = record_exchange();
  Packet packet = packets.back();
  std::swap(packet.source, packet.destination);
  PacketHeader header = read_header(packet);
  header.connection_id = echo.connections.at(0)->get_id();
  MutableBytes bytes{packet.bytes};
  put_object(bytes, header);
  world.network.send_packet(packet);
  world.loop.run_for(1ms);
  EXPECT_EQ(get_server_statistics().forged_packet_count, 1);
}

TEST_F(HostilePacketTest, SessionThatIsReplayedToARestartedServerExecutesNothing) {
  const std::vector<Packet> packets = record_exchange();
  echo.crash();
  echo.start();
  for (const Packet& packet : packets) world.network.send_packet(packet);
  world.loop.run_for(1ms);
  EXPECT_TRUE(echo.connections.empty());
}

TEST_F(HostilePacketTest, ListenerThatClaimsAnUnknownConnectionEndsNothing) {
  connect();
  world.network.set_packet_filter([&](Packet& packet) {
    if (read_header(packet).type != PacketType::kProbe) return true;
    Packet forgery{packet.destination, packet.source,
                   std::vector<std::byte>(sizeof(PacketHeader) + sizeof(Tag))};
    MutableBytes space{forgery.bytes};
    put_object(space, PacketHeader{.type = PacketType::kUnknownConnection,
                                   .packet_bytes = static_cast<std::uint16_t>(space.size()),
                                   .connection_id = caller.connection.get_id()});
    std::copy_n(packet.bytes.end() - sizeof(Tag), sizeof(Tag), space.begin());
    world.network.send_packet(forgery);
    return true;
  });
  caller.post_calls({.service_time = 3s});
  echo.process.set_paused(true);
  world.loop.run_for(50ms);
  echo.process.set_paused(false);
  ASSERT_TRUE(caller.wait_until_answered());
  EXPECT_EQ(get_client_statistics().forged_packet_count, 0);
  expect_working_connection();
}

TEST_F(HostilePacketTest, MalformedAuthenticPacketClosesOnlyItsConnection) {
  connect();
  const FragmentHeader valid{.message_number = kFirstLowBits, .length_bytes = 8, .head_bytes = 16};
  const std::vector<std::function<void(RawPeer&)>> violations{
      [&](RawPeer& peer) {
        peer.send_fragment({.offset_bytes = 9, .length_bytes = 8, .head_bytes = 16});
      },
      [&](RawPeer& peer) {
        peer.send_fragment({.length_bytes = 8, .head_bytes = kHeadBytesMax + 1});
      },
      [&](RawPeer& peer) {
        peer.send_fragment({.length_bytes = 8, .head_bytes = 8, .data_block_count = 17});
      },
      [&](RawPeer& peer) { peer.send_fragment({.length_bytes = 8, .data_block_count = 1}); },
      [&](RawPeer& peer) {
        peer.send_fragment(valid);
        peer.send_fragment({.message_number = kFirstLowBits,
                            .offset_bytes = 900,
                            .length_bytes = 8,
                            .head_bytes = 1000});
      },
      [&](RawPeer& peer) {
        PacketHeader header = peer.make_header();
        header.received_below += 5;
        peer.send_packet(header, {});
      },
      [&](RawPeer& peer) {
        PacketHeader header = peer.make_header();
        header.flags = kFlagAckRanges;
        peer.send_packet(header, get_object_bytes(std::uint32_t{1}));
      }};
  for (std::size_t index = 0; index < violations.size(); ++index) {
    RawPeer peer{world, HostId{3}, Role::kClient};
    ASSERT_TRUE(peer.connect(echo.endpoint));
    violations[index](peer);
    world.loop.run_for(1ms);
    EXPECT_EQ(get_server_statistics().protocol_violation_count, index + 1);
    EXPECT_EQ(echo.server->get_connection_count(), 1);
    EXPECT_EQ(echo.server->get_held_bytes(), 0);
  }
  expect_working_connection();
}

TEST_F(HostilePacketTest, ReplyWithoutARequestEndsTheConnection) {
  RawPeer server{world, HostId{3}, Role::kServer};
  Caller victim{core, simulation::SimulatedNetwork::get_endpoint(HostId{3}, EchoServer::kPort)};
  ASSERT_TRUE(server.accept() && victim.wait_until_established());
  server.send_fragment({.message_number = kFirstLowBits, .length_bytes = 8, .head_bytes = 8});
  world.loop.run_for(1ms);
  EXPECT_EQ(victim.disconnect_count, 1);
}

TEST_F(HostilePacketTest, ClientReplacesAKeyBeforeItsLimit) {
  RawPeer server{world, HostId{3}, Role::kServer};
  Caller client{core, simulation::SimulatedNetwork::get_endpoint(HostId{3}, EchoServer::kPort)};
  ASSERT_TRUE(server.accept() && client.wait_until_established());
  constexpr std::uint32_t kStepPacketCount = 1 << 30;
  std::uint64_t packet_count = 0;
  while (client.disconnect_count == 0 && packet_count < PacketKey::kPacketCountMax) {
    server.skip_numbers(kStepPacketCount);
    packet_count += kStepPacketCount;
    server.send_packet(server.make_header(), {});
    world.loop.run_for(kSweepInterval);
  }
  EXPECT_GT(packet_count, PacketKey::kPacketCountMax / 4);
  EXPECT_LT(packet_count, PacketKey::kPacketCountMax);
}

class ServerLimitTest : public RpcFixture {
 protected:
  static constexpr std::uint64_t kHeldBytesMax = 4 << 20;

  // Runs the world for `duration`, and returns the most that the server held.
  std::uint64_t measure_held_bytes(Duration duration) {
    std::uint64_t peak_bytes = 0;
    world.loop.run_until(
        [&] {
          peak_bytes = std::max(peak_bytes, limited.server->get_held_bytes());
          return false;
        },
        duration);
    return peak_bytes;
  }

  EchoServer limited{
      world, HostId{3}, {.held_bytes_max = kHeldBytesMax, .connection_count_max = 20}};
  Caller tenant{core, limited.endpoint};
};

TEST_F(ServerLimitTest, PartialMessagesOfAHostileClientEvictOnlyThatClient) {
  tenant.set_closed_loop(kBulkRead, 4);
  RawPeer peer{world, HostId{4}, Role::kClient};
  ASSERT_TRUE(peer.connect(limited.endpoint));
  for (std::uint32_t index = 0; index < 1000; ++index) {
    peer.send_fragment({.message_number = kFirstLowBits + index,
                        .length_bytes = 1,
                        .head_bytes = 1,
                        .data_block_count = kChunkBlockCount});
  }
  EXPECT_LE(measure_held_bytes(5ms), kHeldBytesMax);
  EXPECT_EQ(limited.server->get_statistics().evicted_connection_count, 1);
  EXPECT_EQ(tenant.disconnect_count, 0);
}

TEST_F(ServerLimitTest, ClientThatTakesNoRepliesIsEvicted) {
  ClientCore other_core{world, HostId{4}};
  Caller other{other_core, limited.endpoint};
  tenant.set_closed_loop(kBulkRead, 4);
  ASSERT_TRUE(other.wait_until_established());
  other.post_calls(kBulkRead, 100);
  world.loop.run_for(20us);
  other_core.process.set_paused(true);
  EXPECT_LE(measure_held_bytes(5ms), kHeldBytesMax);
  EXPECT_EQ(limited.server->get_statistics().evicted_connection_count, 1);
  EXPECT_EQ(tenant.disconnect_count, 0);
}

// Each loss makes the rest of a window wait for it in the server.
TEST_F(ServerLimitTest, CreditsKeepHonestWritersWithinTheLimit) {
  world.network.set_host_link(kClientHost, {.delay = 2ms, .loss_probability = 0.01});
  std::deque<Caller> writers;
  for (int index = 0; index < 8; ++index)
    writers.emplace_back(core, limited.endpoint).set_closed_loop(kBulkWrite, 64);
  EXPECT_GT(measure_held_bytes(200ms), kHeldBytesMax / 8);
  EXPECT_EQ(limited.server->get_statistics().evicted_connection_count, 0);
}

TEST_F(ServerLimitTest, FullTableEvictsOnlyConnectionsWithoutAProof) {
  tenant.set_closed_loop(kRead, 1);
  RawPeer peer{world, HostId{4}, Role::kClient};
  for (int index = 0; index < 50; ++index) {
    world.loop.run_for(1ms);
    ASSERT_TRUE(peer.connect(limited.endpoint));
  }
  EXPECT_EQ(limited.server->get_connection_count(), 20);
  EXPECT_EQ(tenant.disconnect_count, 0);
}

}  // namespace
}  // namespace keel::rpc
