#include "common/xdp/frame.h"

#include <gtest/gtest.h>

#include "unit/packets/port_pair.h"

// The contract test shows that Linux accepts these checksums.

namespace keel::xdp {
namespace {

class FrameTest : public testing::TestWithParam<bool> {
 protected:
  test::Payload make_frame(std::size_t payload_bytes) const {
    test::Payload frame = test::make_payload(headers_bytes + payload_bytes, payload_bytes);
    write_headers(frame, source, destination);
    write_udp_checksum(frame, source.endpoint, destination.endpoint);
    return frame;
  }
  bool is_accepted(test::Payload frame) const {
    return parse_frame(frame, destination.endpoint).has_value();
  }

  const bool is_ipv6 = GetParam();
  const LinkEndpoint source{parse_endpoint(is_ipv6 ? "[2001:db8::1]:9" : "192.0.2.1:9"), {2, 1}};
  const LinkEndpoint destination{parse_endpoint(is_ipv6 ? "[2001:db8::2]:7" : "192.0.2.2:7"), {2}};
  const std::size_t headers_bytes = get_headers_bytes(source.endpoint);
};

TEST_P(FrameTest, IgnoresThePaddingOfAShortFrame) {
  test::Payload frame = make_frame(1);
  frame.resize(frame.size() + 17, std::byte{1});
  const Datagram datagram = parse_frame(frame, destination.endpoint).value();
  EXPECT_EQ(datagram.source, source);
  EXPECT_EQ(datagram.payload.data(), &frame[headers_bytes]);
  EXPECT_EQ(datagram.payload.size(), 1);
}

TEST_P(FrameTest, RejectsEveryTruncation) {
  for (test::Payload frame = make_frame(100); !frame.empty();) {
    frame.pop_back();
    EXPECT_FALSE(is_accepted(frame)) << frame.size();
  }
}

TEST_P(FrameTest, RejectsEveryFlippedBitThatAChecksumCovers) {
  const test::Payload frame = make_frame(203);
  ASSERT_TRUE(is_accepted(frame));
  // IPv6 has no checksum for its first 8 bytes.
  for (std::size_t bit = 8 * (kEthernetHeaderBytes + (is_ipv6 ? 8 : 0)); bit < 8 * frame.size();
       ++bit) {
    test::Payload damaged = frame;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(is_accepted(damaged)) << bit;
  }
}

TEST_P(FrameTest, AcceptsAMissingChecksumOnlyOverIpv4) {
  test::Payload frame = make_frame(10);
  frame[headers_bytes - 2] = frame[headers_bytes - 1] = std::byte{0};
  EXPECT_EQ(is_accepted(frame), !is_ipv6);
}

TEST_P(FrameTest, BoundsThePayload) {
  EXPECT_FALSE(is_accepted(make_frame(0)));
  EXPECT_TRUE(is_accepted(make_frame(io::PacketPort::kPacketBytesMax)));
  EXPECT_FALSE(is_accepted(make_frame(io::PacketPort::kPacketBytesMax + 1)));
}

TEST_P(FrameTest, RejectsASourceWhoseRepliesWouldReachManyHosts) {
  const Endpoint multicast = parse_endpoint(is_ipv6 ? "[ff02::1]:9" : "224.0.0.1:9");
  for (const LinkEndpoint& forged :
       {LinkEndpoint{multicast, source.mac_address}, LinkEndpoint{source.endpoint, {0xff}}}) {
    test::Payload frame = make_frame(10);
    write_headers(frame, forged, destination);
    write_udp_checksum(frame, forged.endpoint, destination.endpoint);
    EXPECT_FALSE(is_accepted(frame));
  }
}

INSTANTIATE_TEST_SUITE_P(IsIpv6, FrameTest, testing::Bool());

}  // namespace
}  // namespace keel::xdp
