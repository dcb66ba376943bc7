// What io::PacketPort promises, checked on each of its implementations.

#include <gtest/gtest.h>

#include <numeric>

#include "unit/packets/port_pair.h"

namespace keel::test {
namespace {

enum class BackEnd { kSimulator, kUdp, kXdp, kSpinningXdp, kXdpWithTransmitter };

struct Configuration {
  BackEnd back_end;
  std::size_t mtu_bytes;
  bool is_ipv6 = false;
};

std::ostream& operator<<(std::ostream& stream, const Configuration& configuration) {
  constexpr std::array kNames{"Simulator", "Udp", "Xdp", "SpinningXdp", "XdpWithTransmitter"};
  return stream << kNames[static_cast<int>(configuration.back_end)]
                << (configuration.is_ipv6 ? "Ipv6" : "Ipv4") << "Mtu" << configuration.mtu_bytes;
}

class PacketPortTest : public testing::TestWithParam<Configuration> {
 protected:
  void SetUp() override {
    if (GetParam().back_end != BackEnd::kSimulator && !VethLink::is_permitted())
      GTEST_SKIP() << "network namespaces need root";
  }

  void open_ports() {
    const auto [back_end, mtu_bytes, is_ipv6] = GetParam();
    if (back_end == BackEnd::kSimulator) {
      pair = std::make_unique<SimulatedPortPair>(mtu_bytes);
    } else {
      // A loop that blocks would send the frames itself, because ppoll does so.
      pair = std::make_unique<VethPortPair>(
          VethOptions{.uses_xdp = back_end != BackEnd::kUdp,
                      .mtu_bytes = mtu_bytes,
                      .is_ipv6 = is_ipv6,
                      .is_spinning = back_end >= BackEnd::kSpinningXdp,
                      .has_transmitter = back_end == BackEnd::kXdpWithTransmitter});
    }
    expect_round_trip({1});  // Resolves the MAC addresses.
  }

  // The client sends packets of `sizes`, and the server then sends them back.
  void expect_round_trip(const std::vector<std::size_t>& sizes) {
    std::vector<Payload> payloads;
    payloads.reserve(sizes.size());
    for (const std::size_t size_bytes : sizes) payloads.push_back(make_payload(size_bytes, ++seed));
    std::vector<Payload> expected = payloads;
    std::ranges::sort(expected);
    pair->get_client().send_payloads(pair->server_endpoint, payloads);
    ASSERT_TRUE(pair->receive_payloads(pair->get_server(), sizes.size()) == expected)
        << "requests of sizes " << testing::PrintToString(sizes);
    ASSERT_EQ(pair->get_server().last_source, pair->client_endpoint);
    pair->get_server().send_payloads(pair->client_endpoint, payloads);
    ASSERT_TRUE(pair->receive_payloads(pair->get_client(), sizes.size()) == expected)
        << "replies of sizes " << testing::PrintToString(sizes);
    ASSERT_EQ(pair->get_client().last_source, pair->server_endpoint);
  }

  const std::size_t bytes_max =
      std::min(GetParam().mtu_bytes - (GetParam().is_ipv6 ? 48 : 28), std::size_t{8952});
  std::unique_ptr<PortPair> pair;
  std::uint64_t seed = 0;
};

TEST_P(PacketPortTest, ReportsTheLargestPacketThatFitsTheMtu) {
  open_ports();
  pair->run_on_server_host([&] {
    EXPECT_EQ(pair->get_server().get_port().get_packet_bytes_max(pair->client_endpoint), bytes_max);
  });
}

// AF_XDP wraps around its memory several times, with frames of one, two and three chunks.
TEST_P(PacketPortTest, CarriesPacketsOfEverySize) {
  open_ports();
  for (std::size_t size_bytes = 1; size_bytes <= bytes_max; ++size_bytes)
    ASSERT_NO_FATAL_FAILURE(expect_round_trip({size_bytes}));
}

TEST_P(PacketPortTest, KeepsTheBoundariesOfPacketsInABatch) {
  open_ports();
  expect_round_trip({bytes_max, bytes_max, bytes_max, 100, bytes_max, 100, 100, 7, 100, 101});
  expect_round_trip(std::vector<std::size_t>(150, 20));  // More than GSO takes in one message.
  expect_round_trip(std::vector<std::size_t>(10, bytes_max));
  std::vector<std::size_t> ascending_sizes(100);
  std::iota(ascending_sizes.begin(), ascending_sizes.end(), 1);
  expect_round_trip(ascending_sizes);
}

TEST_P(PacketPortTest, SendsNothingForABufferThatIsNotQueued) {
  open_ports();
  for (Peer* peer : {&pair->get_client(), &pair->get_server()}) {
    const bool is_client = peer == &pair->get_client();
    peer->get_port().start_packet(is_client ? pair->server_endpoint : pair->client_endpoint, 50);
    peer->get_port().flush_packets();
  }
  expect_round_trip({10});
}

TEST_P(PacketPortTest, LosesOnlyThePacketThatExceedsTheMtu) {
  if (bytes_max == io::PacketPort::kPacketBytesMax) GTEST_SKIP() << "every packet fits";
  open_ports();
  const Payload small = make_payload(10, 1);
  const std::vector<Payload> payloads{small, make_payload(bytes_max + 1, 2), small};
  pair->get_client().send_payloads(pair->server_endpoint, payloads);
  EXPECT_EQ(pair->receive_payloads(pair->get_server(), 2), (std::vector{small, small}));
  pair->get_server().send_payloads(pair->client_endpoint, payloads);
  EXPECT_EQ(pair->receive_payloads(pair->get_client(), 2), (std::vector{small, small}));
  expect_round_trip({20});
}

TEST_P(PacketPortTest, OtherPacketsOvertakeDeferrableOnes) {
  if (GetParam().back_end == BackEnd::kSimulator) GTEST_SKIP() << "this back end has one queue";
  open_ports();
  const Payload urgent(100);
  Payload deferrable(100);
  deferrable[io::PacketPort::kDeferrableByteIndex] = std::byte{io::PacketPort::kDeferrableMask};
  std::vector<Payload> expected(40, deferrable);
  // Packets that are sent together may stay together.
  for (const Payload& payload : expected)
    pair->get_client().send_payloads(pair->server_endpoint, {payload});
  pair->get_client().send_payloads(pair->server_endpoint, {urgent});
  expected.insert(expected.begin(), urgent);
  EXPECT_EQ(pair->receive_unsorted_payloads(pair->get_server(), expected.size()), expected);
}

// AF_XDP wraps around its memory while frames wait in its ring.
TEST_P(PacketPortTest, DeferrablePacketsKeepTheirOrderAndOvertakeNone) {
  if (GetParam().back_end == BackEnd::kSimulator) GTEST_SKIP() << "this back end reorders packets";
  open_ports();
  for (int round = 0; round < 150; ++round) {
    std::vector<Payload> expected;
    for (const std::uint8_t mask : {std::uint8_t{}, io::PacketPort::kDeferrableMask}) {
      for (int index = 0; index < (mask == 0 ? 3 : 12); ++index) {
        Payload& payload = expected.emplace_back(make_payload(bytes_max - index % 3 * 400, ++seed));
        payload[io::PacketPort::kDeferrableByteIndex] = std::byte{mask};
        pair->get_client().send_payloads(pair->server_endpoint, {payload});
      }
    }
    ASSERT_TRUE(pair->receive_unsorted_payloads(pair->get_server(), expected.size()) == expected)
        << "round " << round;
  }
}

INSTANTIATE_TEST_SUITE_P(
    BackEnds, PacketPortTest,
    testing::Values(Configuration{BackEnd::kSimulator, 1500},
                    Configuration{BackEnd::kSimulator, 9000}, Configuration{BackEnd::kUdp, 1500},
                    Configuration{BackEnd::kUdp, 9000}, Configuration{BackEnd::kUdp, 1500, true},
                    Configuration{BackEnd::kXdp, 1500}, Configuration{BackEnd::kXdp, 9000},
                    Configuration{BackEnd::kXdp, 1500, true},
                    Configuration{BackEnd::kXdp, 9000, true},
                    Configuration{BackEnd::kSpinningXdp, 1500},
                    Configuration{BackEnd::kXdpWithTransmitter, 9000}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace keel::test
