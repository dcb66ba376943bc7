#pragma once

#include <cstdint>

#include "data_plane/wire/capability.h"
#include "data_plane/wire/frame.h"

// A datagram is a DatagramHeader and whole frames of a TCP connection, which it carries in place of
// the stream. docs/design/wire-protocol.md has the rules.

namespace keel::wire {

enum class Sender : std::uint32_t { kClient = 1, kShard };

enum class DatagramKind : std::uint32_t {
  kFrames,
  kProbe,  // Padding may follow. A shard echoes it.
  kRepeatRequest,
};

// The frame numbers never wrap, so a replay has no effect.
struct DatagramHeader {
  Challenge challenge{};  // Of the connection's Hello. It names and authenticates the connection.
  Sender sender{};        // Makes a reflected datagram invalid.
  DatagramKind kind = DatagramKind::kFrames;
  std::uint64_t frame_index = 0;  // Of the first frame that it carries, or that it requests.
  // The sender's frames so far, and those up to the last one that it has put into the stream.
  std::uint64_t sent_frame_count = 0;
  std::uint64_t stream_frame_count = 0;
};
static_assert(Packed<DatagramHeader> && sizeof(DatagramHeader) == 48);

// A datagram is sent only while at most this many frames are unacknowledged.
inline constexpr std::uint64_t kDatagramWindowFrameCount = 16;

// Holds a request of 8 KiB, and fits an MTU of 9,000. With more IP fragments, TCP is cheaper.
inline constexpr std::size_t kDatagramBytesMax = 8900;

}  // namespace keel::wire
