#pragma once

#include <cstdint>

#include "data_plane/wire/capability.h"
#include "data_plane/wire/frame.h"

// A datagram is a DatagramHeader and whole frames of a TCP connection, which it carries in place of
// the stream. docs/design/wire-protocol.md has the rules.

namespace keel::wire {

enum class Sender : std::uint32_t { kClient = 1, kShard };

struct DatagramHeader {
  Challenge challenge{};  // Of the connection's Hello. It names and authenticates the connection.
  std::uint64_t frame_index = 0;  // Of the first frame. It never wraps, so a replay has no effect.
  Sender sender{};                // Makes a reflected datagram invalid.
  std::uint32_t is_probe = 0;     // 1 if padding follows instead of frames. A shard echoes it.
};
static_assert(Packed<DatagramHeader> && sizeof(DatagramHeader) == 32);

// Holds a request of 8 KiB, and fits an MTU of 9,000. With more IP fragments, TCP is cheaper.
inline constexpr std::size_t kDatagramBytesMax = 8900;

}  // namespace keel::wire
