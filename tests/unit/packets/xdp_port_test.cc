#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sys/syscall.h>

#include "support/error_matchers.h"
#include "unit/packets/port_pair.h"

namespace keel::test {
namespace {

class XdpPortTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!VethLink::is_permitted()) GTEST_SKIP() << "network namespaces need root";
  }

  static void expect_round_trip(VethPortPair& pair, Peer& client, std::size_t size_bytes = 4224) {
    const std::vector<Payload> payloads{make_payload(size_bytes, size_bytes)};
    client.send_payloads(pair.server_endpoint, payloads);
    ASSERT_TRUE(pair.receive_payloads(pair.get_server(), 1) == payloads);
    pair.get_server().send_payloads(pair.get_server().last_source, payloads);
    ASSERT_TRUE(pair.receive_payloads(client, 1) == payloads);
  }
};

TEST_F(XdpPortTest, BypassesTheKernelInBothDirections) {
  for (const bool is_ipv6 : {false, true}) {
    VethPortPair pair{{.is_ipv6 = is_ipv6}};
    for (const std::size_t size_bytes : {1, 4224, 8952})
      expect_round_trip(pair, pair.get_client(), size_bytes);
    EXPECT_EQ(pair.link.server.count_kernel_datagrams(), 0);
    EXPECT_EQ(pair.link.client.count_kernel_datagrams(), 6);
  }
}

TEST_F(XdpPortTest, SendsOnlyBurstsThroughTheKernelInCopyModeAndKeepsTheOrder) {
  VethPortPair pair{{}};
  expect_round_trip(pair, pair.get_client());
  Peer& server = pair.get_server();
  // The kernel holds its first packet until it has resolved the client's MAC address.
  server.get_port().expect_packets(7);
  expect_round_trip(pair, pair.get_client());
  std::vector<Payload> expected;
  for (const std::size_t packet_count : {1, 7, 3}) {
    server.get_port().expect_packets(packet_count);
    for (std::size_t index = 0; index < packet_count; ++index) {
      expected.push_back(make_payload(4224, expected.size()));
      server.queue_payloads(server.last_source, {expected.back()});
    }
  }
  server.get_port().flush_packets();
  EXPECT_TRUE(pair.receive_unsorted_payloads(pair.get_client(), expected.size()) == expected);
  EXPECT_EQ(pair.link.server.count_kernel_datagrams(), 2);
}

TEST_F(XdpPortTest, LeavesOtherPortsToTheKernel) {
  VethPortPair pair{{}};
  const Endpoint other_endpoint{pair.server_endpoint.address, 7002};
  Peer other{pair.open_kernel_port(pair.link.server, other_endpoint)};
  pair.get_client().send_payloads(other_endpoint, {make_payload(10, 1)});
  EXPECT_EQ(pair.receive_payloads(other, 1), std::vector<Payload>{make_payload(10, 1)});
}

TEST_F(XdpPortTest, ServesAClientOnItsOwnHost) {
  VethPortPair pair{{}};
  Peer local_client{pair.open_kernel_port(pair.link.server, kAnyIpv4Endpoint)};
  expect_round_trip(pair, local_client);
}

TEST_F(XdpPortTest, ReachesAHostThatHasSentNothing) {
  VethPortPair pair{{}};
  pair.get_server().send_payloads(pair.client_endpoint, {make_payload(10, 1)});
  EXPECT_EQ(pair.receive_payloads(pair.get_client(), 1), std::vector<Payload>{make_payload(10, 1)});
}

TEST_F(XdpPortTest, FollowsAClientToANewMacAddress) {
  VethPortPair pair{{}};
  expect_round_trip(pair, pair.get_client());
  pair.link.client.run_command("ip link set eth0 address 02:00:00:00:00:77");
  expect_round_trip(pair, pair.get_client());
}

TEST_F(XdpPortTest, RecoversFromAnOverflowOfItsReceiveRing) {
  VethPortPair pair{{}};
  expect_round_trip(pair, pair.get_client());
  // With three chunks for each frame, the chunks run out in the middle of one.
  Peer& server = pair.get_server();
  for (int round = 0; round < 3; ++round) {
    // All packets of a round are deferrable, or none is. So they keep their order.
    const auto make_packet = [&](std::size_t index) {
      Payload payload = make_payload(8952, index);
      payload[io::PacketPort::kDeferrableByteIndex] =
          round == 1 ? std::byte{io::PacketPort::kDeferrableMask} : std::byte{};
      return payload;
    };
    for (int index = 0; index < 1000; ++index)
      pair.get_client().send_payloads(pair.server_endpoint, {make_packet(index)});
    while (pair.reactor.run_once(0s)) server.receive_batch();
    EXPECT_GT(server.payloads.size(), 600);
    EXPECT_LT(server.payloads.size(), 1000);
    for (std::size_t index = 0; index < server.payloads.size(); ++index)
      ASSERT_TRUE(server.payloads[index] == make_packet(index)) << index;
    server.payloads.clear();
    expect_round_trip(pair, pair.get_client());
  }
}

TEST_F(XdpPortTest, RestartsAtOnce) {
  VethPortPair pair{{}};
  for (int count = 0; count < 3; ++count) {
    pair.stop_server();
    pair.start_server();
    expect_round_trip(pair, pair.get_client());
  }
  EXPECT_EQ(pair.link.server.count_kernel_datagrams(), 0);
}

TEST_F(XdpPortTest, NamesWhatIsMissing) {
  const VethPortPair pair{{}};
  pair.link.server.run_function([&] {
    EXPECT_ERROR(xdp::find_interface(pair.client_endpoint), kInvalidArgument,
                 "198.18.0.2: no network interface has this address");
    EXPECT_ERROR(xdp::find_interface(parse_endpoint("127.0.0.1:1")), kInvalidArgument,
                 "its interface lo is not Ethernet");
    const xdp::Interface interface = xdp::find_interface(pair.server_endpoint);
    EXPECT_ERROR(xdp::Socket(interface, 1000), kUnavailable,
                 "for queue 1000 on eth0: Invalid argument; the queue must exist");
    EXPECT_ERROR(xdp::Program{interface}, kUnavailable, "the interface already has one");
  });
}

// Capabilities belong to a thread.
void keep_only_capabilities(std::initializer_list<int> capabilities) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> sets{};
  for (const int capability : capabilities) {
    __user_cap_data_struct& set = sets[CAP_TO_INDEX(capability)];
    set.effective = set.permitted |= 1U << capability % 32;
  }
  ASSERT_EQ(syscall(SYS_capset, &header, sets.data()), 0);
}

TEST_F(XdpPortTest, NeedsOnlyTheDocumentedCapabilities) {
  const VethLink link{9000, false};
  link.server.run_function([&] {
    const xdp::Interface interface = xdp::find_interface(link.server_endpoint);
    // CAP_IPC_LOCK stands for the unit's LimitMEMLOCK.
    keep_only_capabilities({CAP_BPF, CAP_NET_ADMIN, CAP_NET_RAW, CAP_IPC_LOCK});
    const xdp::Socket socket{interface, 0};
    xdp::Program{interface}.redirect_endpoint(0, link.server_endpoint, socket.get_descriptor());
    keep_only_capabilities({});
    EXPECT_ERROR(xdp::Socket(interface, 0), kPermissionDenied, "needs CAP_BPF, CAP_NET_ADMIN and");
    EXPECT_ERROR(xdp::Program{interface}, kPermissionDenied, "needs CAP_BPF, CAP_NET_ADMIN and");
  });
}

}  // namespace
}  // namespace keel::test
