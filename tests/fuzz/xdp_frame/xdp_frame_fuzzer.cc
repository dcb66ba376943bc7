// Feeds Ethernet frames to the parser of the AF_XDP port. The first byte selects the IP version,
// and whether the rest is a frame, or is applied with XOR to a valid frame.

#include <algorithm>
#include <vector>

#include "common/base/assert.h"
#include "common/xdp/frame.h"

namespace keel::xdp {
namespace {

// A reply to an accepted datagram must be a valid frame with the same payload.
void check_reply(const Datagram& datagram, const LinkEndpoint& local) {
  std::vector<std::byte> reply(get_headers_bytes(local.endpoint));
  reply.insert(reply.end(), datagram.payload.begin(), datagram.payload.end());
  write_headers(reply, local, datagram.source);
  write_udp_checksum(reply, local.endpoint, datagram.source.endpoint);
  const std::optional<Datagram> parsed = parse_frame(reply, datagram.source.endpoint);
  KEEL_ASSERT(parsed && parsed->source == local);
  KEEL_ASSERT(std::ranges::equal(parsed->payload, datagram.payload));
}

void run_input(std::uint8_t mode, Bytes input) {
  const bool is_ipv6 = (mode & 1) != 0;
  const LinkEndpoint local{parse_endpoint(is_ipv6 ? "[2001:db8::1]:7" : "192.0.2.1:7"), {2}};
  std::vector<std::byte> frame(input.size());
  if ((mode & 2) != 0 && frame.size() >= get_headers_bytes(local.endpoint)) {
    const Endpoint source{local.endpoint.address, 9};
    write_headers(frame, {source, {4}}, local);
    write_udp_checksum(frame, source, local.endpoint);
  }
  std::ranges::transform(frame, input, frame.begin(), std::bit_xor{});

  const std::optional<Datagram> datagram = parse_frame(frame, local.endpoint);
  if (!datagram) return;
  const std::size_t offset = datagram->payload.data() - frame.data();
  KEEL_ASSERT(offset == get_headers_bytes(local.endpoint) && !datagram->payload.empty());
  KEEL_ASSERT(offset + datagram->payload.size() <= frame.size());
  KEEL_ASSERT(datagram->source.endpoint.is_ipv4() == local.endpoint.is_ipv4());
  check_reply(*datagram, local);
}

}  // namespace
}  // namespace keel::xdp

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  if (size_bytes > 0)
    keel::xdp::run_input(data[0], std::as_bytes(std::span{data + 1, size_bytes - 1}));
  return 0;
}
