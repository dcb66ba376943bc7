#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

#include "common/base/bytes.h"
#include "common/base/endpoint.h"
#include "common/io/socket_observer.h"

namespace keel::io {

// The payload of one UDP datagram, of 1 to kPacketBytesMax bytes, at any alignment. The receiver
// may modify it.
struct ReceivedPacket {
  MutableBytes bytes;
  Endpoint source;
};

// One core's UDP port, which lends its receive and send buffers in batches. Packets may be lost,
// repeated or reordered. Kernel UDP, AF_XDP and the simulator implement it with one wire format.
class PacketPort {
 public:
  // The payload of a 9,000-byte IPv6 packet.
  static constexpr std::size_t kPacketBytesMax = 8952;
  // After a batch of at least this many packets, more may wait. GRO can make a batch larger.
  static constexpr std::size_t kBatchPacketCount = 16;
  // A server's port may let later packets overtake one that has this bit set in that byte.
  static constexpr std::size_t kDeferrableByteIndex = 1;
  static constexpr std::uint8_t kDeferrableMask = 0x80;

  virtual ~PacketPort() = default;

  // `observer` must outlive the port. It is notified in every iteration while packets wait.
  virtual void set_observer(SocketObserver& observer) = 0;

  // Returns the largest payload, at most kPacketBytesMax, that this host sends to `destination`
  // without IP fragments. A later link can have a lower MTU. It may make system calls, so callers
  // keep the result.
  virtual std::size_t get_packet_bytes_max(const Endpoint& destination) = 0;

  // Returns a bounded batch of the packets that wait, valid until the next call or loop iteration.
  virtual std::span<const ReceivedPacket> receive_packets() = 0;

  // A hint: about `packet_count` packets for one destination follow. It holds until the next hint
  // or flush_packets.
  virtual void expect_packets(std::size_t /*packet_count*/) {}
  // Lends a buffer of `bytes_max` <= kPacketBytesMax bytes for one packet. It is valid until the
  // next call of start_packet, queue_packet or flush_packets. It never fails: a packet for which
  // the port has no space is lost.
  virtual MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) = 0;
  // Queues the first `byte_count` >= 1 bytes of the buffer from start_packet. Consecutive packets
  // for one destination cost least if all but the last have the same size.
  virtual void queue_packet(std::size_t byte_count) = 0;
  // Sends the queued packets, which the port may also do earlier.
  virtual void flush_packets() = 0;
};

// The lowest MTU of IPv6, which also serves for a destination without a route.
inline constexpr std::size_t kMtuBytesMin = 1280;

// Returns the largest packet for `destination` that fits an MTU of `mtu_bytes`.
inline std::size_t get_payload_bytes_max(std::size_t mtu_bytes, const Endpoint& destination) {
  const std::size_t header_bytes = destination.is_ipv4() ? 20 + 8 : 40 + 8;
  return std::min(mtu_bytes - header_bytes, PacketPort::kPacketBytesMax);
}

}  // namespace keel::io
