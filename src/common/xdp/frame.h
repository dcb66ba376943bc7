#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/endpoint.h"

// Ethernet frames with one whole UDP datagram, over IPv4 without options or IPv6 without extension
// headers.

namespace keel::xdp {

using MacAddress = std::array<std::uint8_t, 6>;

struct LinkEndpoint {
  Endpoint endpoint;
  MacAddress mac_address{};  // Of the host, or of the router that leads to it.

  bool operator==(const LinkEndpoint&) const = default;
};

inline constexpr std::size_t kEthernetHeaderBytes = 14;
inline constexpr std::size_t kIpv4HeadersBytes = kEthernetHeaderBytes + 20 + 8;
inline constexpr std::size_t kIpv6HeadersBytes = kEthernetHeaderBytes + 40 + 8;

inline std::size_t get_headers_bytes(const Endpoint& endpoint) {
  return endpoint.is_ipv4() ? kIpv4HeadersBytes : kIpv6HeadersBytes;
}

struct Datagram {
  LinkEndpoint source;
  MutableBytes payload;  // A part of the frame.
};

// Returns nothing unless `frame` is a well-formed datagram for `destination`, with correct
// checksums, a unicast source, and a payload of 1 to PacketPort::kPacketBytesMax bytes.
std::optional<Datagram> parse_frame(MutableBytes frame, const Endpoint& destination);

// Fills the first get_headers_bytes() bytes of `frame`, whose remainder is the payload. Both
// endpoints must have the same IP version. The frame forbids fragmentation, and has no UDP
// checksum.
void write_headers(MutableBytes frame, const LinkEndpoint& source, const LinkEndpoint& destination);
// Call it at most once after write_headers. IPv6 requires it.
void write_udp_checksum(MutableBytes frame, const Endpoint& source, const Endpoint& destination);

}  // namespace keel::xdp
