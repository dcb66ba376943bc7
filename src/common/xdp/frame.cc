#include "common/xdp/frame.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include <cstring>

#include "common/io/packet_port.h"

namespace keel::xdp {
namespace {

constexpr std::uint8_t kHopLimit = 64;
constexpr std::size_t kMappedIpv4Offset = 12;
constexpr std::uint16_t kCorrectSum = 0xffff;

template <typename T>
T load_object(Bytes bytes, std::size_t offset) {
  T value;
  std::memcpy(&value, bytes.subspan(offset, sizeof value).data(), sizeof value);
  return value;
}

template <typename T>
void store_object(MutableBytes bytes, std::size_t offset, const T& value) {
  std::memcpy(bytes.subspan(offset, sizeof value).data(), &value, sizeof value);
}

// Returns the sum of the 32-bit words of `bytes`, padded with zeros. RFC 1071 shows that it folds
// to the one's complement sum of the 16-bit words, in either byte order.
std::uint64_t sum_words(Bytes bytes) {
  using Lanes = std::uint64_t __attribute__((vector_size(16)));
  constexpr std::size_t kStepBytes = 4 * sizeof(Lanes);
  // `sums` may wrap, and `high_sums` tells by how much.
  Lanes sums{};
  Lanes high_sums{};
  for (; bytes.size() >= kStepBytes; bytes = bytes.subspan(kStepBytes)) {
    const auto lanes = load_object<std::array<Lanes, 4>>(bytes, 0);
    sums += (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]);
    high_sums += ((lanes[0] >> 32) + (lanes[1] >> 32)) + ((lanes[2] >> 32) + (lanes[3] >> 32));
  }
  sums += high_sums - (high_sums << 32);
  std::uint64_t sum = sums[0] + sums[1];
  for (; bytes.size() >= 4; bytes = bytes.subspan(4)) sum += load_object<std::uint32_t>(bytes, 0);
  std::array<std::byte, 4> tail{};
  for (std::size_t index = 0; index < bytes.size(); ++index) tail[index] = bytes[index];
  return sum + load_object<std::uint32_t>(tail, 0);
}

std::uint16_t fold_sum(std::uint64_t sum) {
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<std::uint16_t>(sum);
}

// The prefix of an IPv4-mapped address adds 0xffff, which is a zero in one's complement.
std::uint64_t sum_pseudo_header(const Endpoint& source, const Endpoint& destination,
                                std::size_t udp_bytes) {
  return sum_words(get_object_bytes(source.address)) +
         sum_words(get_object_bytes(destination.address)) + htons(IPPROTO_UDP) + htons(udp_bytes);
}

// Both return the IP payload, which is empty if the packet is invalid, and set source.address.
MutableBytes parse_ipv4(MutableBytes packet, const Endpoint& destination, Endpoint& source) {
  const auto header = load_object<iphdr>(packet, 0);
  const std::size_t total_bytes = ntohs(header.tot_len);
  if (header.version != 4 || header.ihl != sizeof header / 4 || header.protocol != IPPROTO_UDP ||
      (header.frag_off & htons(IP_MF | IP_OFFMASK)) != 0 || total_bytes < sizeof header ||
      total_bytes > packet.size() || IN_MULTICAST(ntohl(header.saddr)) ||
      header.saddr == INADDR_BROADCAST ||
      std::memcmp(&header.daddr, &destination.address[kMappedIpv4Offset], sizeof(in_addr)) != 0 ||
      fold_sum(sum_words(packet.first(sizeof header))) != kCorrectSum) {
    return {};
  }
  source = kAnyIpv4Endpoint;
  std::memcpy(&source.address[kMappedIpv4Offset], &header.saddr, sizeof(in_addr));
  return packet.first(total_bytes).subspan(sizeof header);
}

MutableBytes parse_ipv6(MutableBytes packet, const Endpoint& destination, Endpoint& source) {
  const auto header = load_object<ip6_hdr>(packet, 0);
  const std::size_t payload_bytes = ntohs(header.ip6_plen);
  if (header.ip6_vfc >> 4 != 6 || header.ip6_nxt != IPPROTO_UDP ||
      sizeof header + payload_bytes > packet.size() || IN6_IS_ADDR_MULTICAST(&header.ip6_src) ||
      IN6_IS_ADDR_V4MAPPED(&header.ip6_src) ||
      std::memcmp(&header.ip6_dst, destination.address.data(), sizeof(in6_addr)) != 0) {
    return {};
  }
  std::memcpy(source.address.data(), &header.ip6_src, sizeof(in6_addr));
  return packet.subspan(sizeof header, payload_bytes);
}

bool has_correct_checksum(Bytes udp, const Endpoint& source, const Endpoint& destination) {
  const std::uint16_t checksum = load_object<udphdr>(udp, 0).check;
  if (checksum == 0) return destination.is_ipv4();
  const std::uint64_t pseudo_header_sum = sum_pseudo_header(source, destination, udp.size());
  // With checksum offload, the sender stores only the pseudo-header's sum, and a virtual device
  // such as veth delivers the frame like that. XDP does not reveal that state.
  return checksum == fold_sum(pseudo_header_sum) ||
         fold_sum(pseudo_header_sum + sum_words(udp)) == kCorrectSum;
}

void write_ipv4_header(MutableBytes packet, const Endpoint& source, const Endpoint& destination) {
  iphdr header{.ihl = sizeof(iphdr) / 4,
               .version = 4,
               .tot_len = htons(packet.size()),
               .frag_off = htons(IP_DF),
               .ttl = kHopLimit,
               .protocol = IPPROTO_UDP};
  std::memcpy(&header.saddr, &source.address[kMappedIpv4Offset], sizeof(in_addr));
  std::memcpy(&header.daddr, &destination.address[kMappedIpv4Offset], sizeof(in_addr));
  header.check = ~fold_sum(sum_words(std::as_bytes(std::span{&header, 1})));
  store_object(packet, 0, header);
}

void write_ipv6_header(MutableBytes packet, const Endpoint& source, const Endpoint& destination) {
  ip6_hdr header{};
  header.ip6_vfc = 6 << 4;
  header.ip6_plen = htons(packet.size() - sizeof header);
  header.ip6_nxt = IPPROTO_UDP;
  header.ip6_hlim = kHopLimit;
  std::memcpy(&header.ip6_src, source.address.data(), sizeof(in6_addr));
  std::memcpy(&header.ip6_dst, destination.address.data(), sizeof(in6_addr));
  store_object(packet, 0, header);
}

}  // namespace

std::optional<Datagram> parse_frame(MutableBytes frame, const Endpoint& destination) {
  const bool is_ipv4 = destination.is_ipv4();
  if (frame.size() < (is_ipv4 ? kIpv4HeadersBytes : kIpv6HeadersBytes)) return std::nullopt;
  LinkEndpoint source{.mac_address = load_object<MacAddress>(frame, ETH_ALEN)};
  const bool is_multicast = (source.mac_address[0] & 1) != 0;
  const std::uint16_t type = ntohs(load_object<ether_header>(frame, 0).ether_type);
  if (is_multicast || type != (is_ipv4 ? ETHERTYPE_IP : ETHERTYPE_IPV6)) return std::nullopt;

  const MutableBytes packet = frame.subspan(kEthernetHeaderBytes);
  const MutableBytes udp = is_ipv4 ? parse_ipv4(packet, destination, source.endpoint)
                                   : parse_ipv6(packet, destination, source.endpoint);
  if (udp.size() <= sizeof(udphdr) || udp.size() > sizeof(udphdr) + io::PacketPort::kPacketBytesMax)
    return std::nullopt;
  const auto header = load_object<udphdr>(udp, 0);
  if (ntohs(header.len) != udp.size() || ntohs(header.dest) != destination.port ||
      !has_correct_checksum(udp, source.endpoint, destination)) {
    return std::nullopt;
  }
  source.endpoint.port = ntohs(header.source);
  return Datagram{source, udp.subspan(sizeof header)};
}

void write_headers(MutableBytes frame, const LinkEndpoint& source,
                   const LinkEndpoint& destination) {
  const bool is_ipv4 = source.endpoint.is_ipv4();
  store_object(frame, 0, destination.mac_address);
  store_object(frame, ETH_ALEN, source.mac_address);
  store_object(frame, offsetof(ether_header, ether_type),
               htons(is_ipv4 ? ETHERTYPE_IP : ETHERTYPE_IPV6));
  const MutableBytes packet = frame.subspan(kEthernetHeaderBytes);
  (is_ipv4 ? write_ipv4_header : write_ipv6_header)(packet, source.endpoint, destination.endpoint);

  const MutableBytes udp = packet.subspan(is_ipv4 ? sizeof(iphdr) : sizeof(ip6_hdr));
  udphdr header{};
  header.source = htons(source.endpoint.port);
  header.dest = htons(destination.endpoint.port);
  header.len = htons(udp.size());
  store_object(udp, 0, header);
}

void write_udp_checksum(MutableBytes frame, const Endpoint& source, const Endpoint& destination) {
  const MutableBytes udp = frame.subspan(get_headers_bytes(source) - sizeof(udphdr));
  const std::uint16_t checksum =
      ~fold_sum(sum_pseudo_header(source, destination, udp.size()) + sum_words(udp));
  // Zero would mean that there is none.
  store_object<std::uint16_t>(udp, offsetof(udphdr, check), checksum == 0 ? 0xffff : checksum);
}

}  // namespace keel::xdp
