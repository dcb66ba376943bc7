#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

#include "common/base/bytes.h"
#include "common/base/time.h"

// The packet formats. docs/design/rpc.md explains the protocol.

namespace keel::rpc {

inline constexpr std::uint16_t kProtocolVersion = 4;

// Every path carries this size: it is the UDP payload at the lowest MTU of IPv6.
inline constexpr std::size_t kBasePacketBytes = 1232;

// Packets and messages are numbered with 64 bits, of which the wire has the low 32. They start just
// below the point at which those wrap, so that every connection exercises expand_number.
inline constexpr std::uint64_t kFirstNumber = (std::uint64_t{1} << 32) - 64;

// Returns the number nearest to `expected` that has these `low_bits`.
inline std::uint64_t expand_number(std::uint32_t low_bits, std::uint64_t expected) {
  return expected + static_cast<std::int32_t>(low_bits - static_cast<std::uint32_t>(expected));
}

enum class Role : std::uint32_t { kClient, kServer };

enum class PacketType : std::uint8_t {
  // These three have no Tag. Every protocol version keeps kHello's Offer and all of kRefusal.
  kHello = 1,          // A Greeting, padded to kHelloBytes.
  kRefusal,            // A Refusal.
  kUnknownConnection,  // The Tag of a kProbe that the server could not verify.

  kWelcome,  // A Greeting. Its Tag has packet number zero.
  kData,     // Any number of fragments.
  // These three have any padding, and then their sender's connection_id.
  kProbe,        // From the client.
  kProbeAnswer,  // As large as the kProbe, and on the same path.
  kClose,
};

// A kProbe without it gets no answer if a reply has crossed it.
inline constexpr std::uint8_t kFlagAckRequested = 1U << 0;
inline constexpr std::uint8_t kFlagWindowFull = 1U << 1;
inline constexpr std::uint8_t kFlagTimestamp = 1U << 2;  // timestamp_us is valid.
// A 32-bit count and that many AckRanges follow the header.
inline constexpr std::uint8_t kFlagAckRanges = 1U << 3;
// The sender has lost a packet above kSmallPacketBytesMax, and none has arrived since.
inline constexpr std::uint8_t kFlagLargeLoss = 1U << 4;
inline constexpr std::size_t kSmallPacketBytesMax = kBasePacketBytes / 2;
// From the client: the path has a base round trip of kLongRoundTrip, or a longer queue. A message
// may then wait for 1 / kSharingDelayDivisor of that constant, to share a packet with others.
inline constexpr std::uint8_t kFlagLongPath = 1U << 5;
inline constexpr Duration kLongRoundTrip = 1ms;
inline constexpr int kSharingDelayDivisor = 8;
// From the client: the path has such a queue that a reply may wait for a whole kLongRoundTrip.
inline constexpr std::uint8_t kFlagLongQueue = 1U << 6;
// From the client: the packets of other connections may overtake it in the server's host.
inline constexpr std::uint8_t kFlagDeferrable = 1U << 7;
// From the server: the bits from this one up say how often the client doubles its minimum timeout.
inline constexpr int kTimeoutExponentShift = 5;
inline constexpr int kTimeoutExponentMax = UINT8_MAX >> kTimeoutExponentShift;

struct PacketHeader {
  PacketType type{};
  std::uint8_t flags = 0;
  std::uint16_t packet_bytes = 0;
  std::uint32_t connection_id = 0;  // The receiver's.
  std::uint32_t number = 0;         // Each transmission has a new one.
  // The sender has had its packets below this number acknowledged, or no longer needs them.
  std::uint32_t tracked_from = 0;
  // Acknowledges the peer's packets below this number.
  std::uint32_t received_below = 0;
  // The client's time. The server returns the newest, plus the time for which it has held it.
  std::uint32_t timestamp_us = 0;
  // From the client: the window. From the server: the credit, which limits the window.
  std::uint16_t window_kib = 0;
  union {
    std::uint16_t path_packet_bytes = 0;  // From the client: the largest that both may send.
    std::uint16_t server_status;          // From the server. See Server::set_status.
  };
};
static_assert(Packed<PacketHeader> && sizeof(PacketHeader) == 28);

// Authenticates all the bytes of a packet that precede it. See PacketKey.
using Tag = std::array<std::uint8_t, 16>;

// Acknowledges the packets from `begin` up to, but excluding, `end`. Ranges ascend, and the packets
// between them are missing.
struct AckRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};
inline constexpr std::size_t kAckRangeCountMax = 32;

inline constexpr std::uint8_t kFragmentPrompt = 1U << 0;
inline constexpr std::uint8_t kFragmentHasPredecessor = 1U << 1;
inline constexpr std::uint8_t kFragmentPromptPredecessor = 1U << 2;

// It precedes `length_bytes` of a message, which is its head followed by its data. The space at the
// end of a packet that is too small for a header and one byte is padding.
struct FragmentHeader {
  std::uint32_t message_number = 0;  // Prompt and bulk messages are numbered separately.
  std::uint32_t predecessor_number = 0;
  std::uint32_t offset_bytes = 0;
  std::uint16_t length_bytes = 0;
  std::uint16_t head_bytes = 0;
  std::uint8_t data_block_count = 0;
  std::uint8_t flags = 0;
  std::uint16_t reserved = 0;
};
static_assert(Packed<FragmentHeader> && sizeof(FragmentHeader) == 20);

// Calls `visit` with the parts of a message's `head` and `data` that `fragment` covers.
template <typename Span, typename Visitor>
void for_each_part(const FragmentHeader& fragment, Span head, Span data, const Visitor& visit) {
  const std::size_t begin = fragment.offset_bytes;
  const std::size_t end = begin + fragment.length_bytes;
  const std::size_t split = std::clamp(head.size(), begin, end);
  if (begin < split) visit(head.subspan(begin, split - begin));
  if (split < end) visit(data.subspan(split - head.size(), end - split));
}

struct VersionRange {
  std::uint16_t lowest = 0;
  std::uint16_t highest = 0;

  bool operator==(const VersionRange&) const = default;
};

// What one side supports.
struct Offer {
  VersionRange versions{kProtocolVersion, kProtocolVersion};  // Of the packet formats.
  VersionRange levels{1, 1};                                  // The feature levels of the messages.
  std::uint64_t feature_bits = 0;

  bool operator==(const Offer&) const = default;
};

using Nonce = std::array<std::uint8_t, 16>;
using PublicKey = std::array<std::uint8_t, 32>;  // X25519

struct Greeting {
  Offer offer;
  Nonce nonce{};
  PublicKey public_key{};
  std::uint32_t connection_id = 0;  // The sender's.
  std::uint32_t reserved = 0;

  bool operator==(const Greeting&) const = default;
};
static_assert(Packed<Greeting> && sizeof(Greeting) == 72);

// No answer to a kHello is larger, so a forged source address amplifies nothing.
inline constexpr std::size_t kHelloBytes = 128;

struct Refusal {
  Offer offer;    // The server's. If it is compatible, the server is only busy.
  Nonce nonce{};  // Of the kHello.
  std::uint64_t retry_delay_us = 0;
};

// A client probes a connection that has been silent for kKeepaliveInterval. Either side closes one
// that has been silent for kIdleTimeout.
inline constexpr Duration kIdleTimeout = 60s;
inline constexpr Duration kKeepaliveInterval = kIdleTimeout / 6;
// The limit of every backoff and learned timeout, and the period of all periodic work.
inline constexpr Duration kSweepInterval = 1s;

// Copies the front of `input` to `object` and removes it. Returns false if `input` is too short.
template <Packed T>
[[nodiscard]] bool take_object(Bytes& input, T& object) {
  if (input.size() < sizeof(T)) return false;
  std::memcpy(&object, input.data(), sizeof(T));
  input = input.subspan(sizeof(T));
  return true;
}

// Copies `object` to the front of `output`, which must be large enough, and removes that part.
template <Packed T>
void put_object(MutableBytes& output, const T& object) {
  std::memcpy(output.data(), &object, sizeof(T));
  output = output.subspan(sizeof(T));
}

}  // namespace keel::rpc
