#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/geometry.h"
#include "common/base/ids.h"
#include "common/base/time.h"
#include "data_plane/qos/priority.h"
#include "data_plane/qos/service.h"

// A frame is a FrameHeader, a body (see messages.h) and whole data
// blocks. Every request except kClose has exactly one reply, of the same type,
// unless its channel or connection closes first.

namespace keel::wire {

enum class MessageType : std::uint8_t {
  // Connections and channels. A channel is one client's access to one member.
  kHello = 1,  // The shard's first frame, and its only one that is not a reply.
  kPing,
  kOpen,
  kClose,

  // From the lease holder to a member.
  kPromise,   // Returns the tail's extents, for a takeover.
  kReadTail,  // Returns the data of the tail's write whose sequence is request_id.
  kRenew,     // Only applies the header.
  kStage,     // One unsettled write of the proposed view. request_id is its sequence.
  kAccept,    // Replaces the tail with the staged writes and records the view.
  kAppend,
  kForward,  // A settled write, for a member that is catching up.
  kRead,
  kList,
  kSync,    // Pull what changed from another member.
  kRepair,  // Pull the blocks that are corrupt here from another member.

  // From the target of kSync or kRepair to the source.
  kPullList,
  kPullBlocks,
};

enum class Result : std::uint8_t {
  kOk,
  kBusy,           // Over the credit window or the handshake budget.
  kInvalid,        // Malformed, or outside what the capability allows.
  kDenied,         // The proof does not match the capability.
  kUnknownMember,  // This store does not have the member, and may not create it.
  kStaleView,      // view_id is below the member's promise.
  kBehind,         // The member lacks a write that the request depends on.
  kNoSpace,
  kCorrupt,
  kSourceFailed,  // The source of kSync or kRepair is unreachable or refused.
};

// Flags of requests. A reply repeats them.
// The first two say what the caps count, and are absent when a request is sent again.
inline constexpr std::uint8_t kFlagFirstPart = 1U << 0;    // Starts an application request.
inline constexpr std::uint8_t kFlagWholeBlocks = 1U << 7;  // The application transfers every byte.
// A sync that I/O waits for, and that runs in the volume's class.
inline constexpr std::uint8_t kFlagUrgent = 1U << 1;
inline constexpr std::uint8_t kFlagCommit = 1U << 2;  // kRenew: make the member's state durable.
// kRenew to a witness: all replicas have accepted this view, so its tail is obsolete.
inline constexpr std::uint8_t kFlagCleanView = 1U << 6;
// kRenew: the holder has had an accepted view, and the member has all that it reported to it.
inline constexpr std::uint8_t kFlagConfirm = 1U << 3;
// A pull of writes that a new snapshot kept from being forwarded. It runs in the volume's class
// too.
inline constexpr std::uint8_t kFlagCatchUp = 1U << 4;
// kRead and kList: a stale replica or a witness answers too. The blocks of the reply include every
// write up to its settled_through, except that a witness omits those up to its delta_base.
inline constexpr std::uint8_t kFlagPartial = 1U << 5;
// kRenew to a replica: a quorum without it has accepted this view, so its tail is obsolete.
inline constexpr std::uint8_t kFlagExcluded = 1U << 5;
inline constexpr std::uint8_t kVolumeClassFlags = kFlagUrgent | kFlagCatchUp;
// Flags of replies, which also repeat kFlagCommit.
inline constexpr std::uint8_t kFlagSlowMedia = 1U << 3;
inline constexpr std::uint8_t kFlagFull = 1U << 4;  // Sequence no new data for this member.
inline constexpr std::uint8_t kFlagCorruptBlocks = 1U << 5;
inline constexpr std::uint8_t kFlagHungMedia = 1U << 6;
inline constexpr std::uint8_t kFlagReclaiming = 1U << 7;  // With kFlagFull: space may return soon.
// With kFlagFull: sequence no trims below kLargeTrimBlockCount, or none at all.
inline constexpr std::uint8_t kFlagNoSmallTrims = 1U << 0;
inline constexpr std::uint8_t kFlagNoTrims = 1U << 1;
inline constexpr std::uint64_t kLargeTrimBlockCount = 1024;

// Credit is counted in blocks, and a request without data costs one. A channel sends requests while
// its unanswered credit is below the window that the shard last granted.
inline constexpr std::uint32_t kCreditWindowMin = kChunkBlockCount;
inline constexpr std::uint32_t kCreditWindowMax = 128;

inline constexpr std::size_t kBodyBytesMax = 20 << 10;

// Where a shard spent the time between reading a request and writing its reply. The times are zero
// unless the scheduler dispatched the request, or it is a kPing.
struct ShardTimes {
  std::uint32_t queue_us;  // Until the dispatch. kPing: a bound on its wait in the socket.
  std::uint32_t media_us;  // From then on: the device queue, the media and the group commit.
  // The cause of queue_us: the blocks of all volumes that compete in the scheduler at the reply.
  std::uint16_t backlog_block_count;
  // The shard is so busy that the client must extend its timeouts for silences by this much.
  std::uint16_t silence_allowance_ms;
};

inline std::uint32_t to_microseconds(Duration duration) {
  return std::min<Duration::rep>((duration + 500ns) / 1us, UINT32_MAX);
}

struct FrameHeader {
  std::uint32_t checksum = 0;  // CRC32C of the rest of the header and the body
  // Of the last three fields and the body. Every protocol version has this field count from
  // byte 64.
  std::uint16_t length_bytes = 0;
  std::uint8_t data_block_count = 0;  // The body has each block's checksum.
  MessageType type{};
  std::uint32_t channel_id = 0;
  std::uint8_t flags = 0;
  std::uint8_t credit = 0;  // A reply returns its request's credit.
  Result result = Result::kOk;
  qos::Phase phase = qos::Phase::kWeight;  // Replies: the phase that served the request.
  std::uint64_t request_id = 0;            // A reply repeats it.
  ViewId view_id{};                        // A reply repeats it.
  Sequence settled_through{};              // The sender's.
  Sequence delta_base{};                   // The sender's.
  union {
    qos::ServiceCounters counters{};  // Requests.
    ShardTimes shard_times;           // Replies.
  };
  union {
    qos::Priority priority = qos::Priority::kBulk;  // Requests.
    std::uint16_t credit_window;                    // Replies.
  };
  // How long a bulk frame may wait for others to share its packet. A reply repeats it.
  // In a conforming request: what the volume's last small one spent outside the shard's media.
  std::uint16_t slack_us = 0;
  std::uint64_t protocol_version = 0;  // Only in kHello.
  // Each side of a connection numbers its frames from zero. Both fields hold the low 32 bits.
  std::uint32_t frame_index = 0;
  std::uint32_t received_frame_count = 0;  // Acknowledges the peer's frames.

  static constexpr std::size_t kCountedFieldBytes = 16;
  // The result exceeds kBodyBytesMax if length_bytes is too small.
  std::size_t get_body_bytes() const { return length_bytes - kCountedFieldBytes; }
  std::size_t get_data_bytes() const { return std::size_t{data_block_count} * kBlockBytes; }
  void set_body_bytes(std::size_t body_bytes) { length_bytes = kCountedFieldBytes + body_bytes; }
};
static_assert(Packed<FrameHeader> && sizeof(FrameHeader) == 80);

inline constexpr std::size_t kFrameBytesMax = sizeof(FrameHeader) + kBodyBytesMax + kChunkBytes;

// A received frame. Its spans are valid until its handler returns.
struct Frame {
  FrameHeader header;
  Bytes body;
  Bytes data;
};

// Consumes a body from the front. Bodies are not aligned, so values are copied out.
class BodyReader {
 public:
  explicit BodyReader(Bytes body) : body_(body) {}

  // Each returns false if the body is too short.
  template <Packed T>
  [[nodiscard]] bool read(T& value) {
    return read_array(std::span{&value, 1});
  }
  template <Packed T>
  [[nodiscard]] bool read_array(std::span<T> values) {
    if (body_.size() < values.size_bytes()) return false;
    if (!values.empty()) std::memcpy(values.data(), body_.data(), values.size_bytes());
    body_ = body_.subspan(values.size_bytes());
    return true;
  }

  template <Packed T>
  std::size_t count_remaining() const {
    return body_.size() / sizeof(T);
  }

 private:
  Bytes body_;
};

// Returns the start of the frame's body as a T, or nothing if the body is too short.
template <Packed T>
std::optional<T> read_body(const Frame& frame) {
  T value;
  if (!BodyReader{frame.body}.read(value)) return std::nullopt;
  return value;
}

}  // namespace keel::wire
