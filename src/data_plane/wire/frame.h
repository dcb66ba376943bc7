#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>

#include "common/base/buffer_pool.h"
#include "common/base/bytes.h"
#include "common/base/geometry.h"
#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/model/release.h"
#include "data_plane/qos/priority.h"
#include "data_plane/qos/service.h"

// A frame is one rpc message: a FrameHeader, a body (see messages.h) and whole data blocks. Every
// request has exactly one reply, of the same type, unless its connection ends first.

namespace keel::wire {

enum class MessageType : std::uint8_t {
  // A channel is one client's access to one member.
  kOpen = 1,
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

using Flags = std::uint32_t;

// Flags of requests.
// The first two say what the caps count, and are absent when a request is sent again.
inline constexpr Flags kFlagFirstPart = 1U << 0;    // Starts an application request.
inline constexpr Flags kFlagWholeBlocks = 1U << 1;  // The application transfers every byte.
// A sync that I/O waits for, and that runs in the volume's class.
inline constexpr Flags kFlagUrgent = 1U << 2;
// A pull of writes that a new snapshot kept from being forwarded. It runs in the volume's class
// too.
inline constexpr Flags kFlagCatchUp = 1U << 3;
inline constexpr Flags kVolumeClassFlags = kFlagUrgent | kFlagCatchUp;
inline constexpr Flags kFlagCommit = 1U << 4;  // kRenew: make the member's state durable.
// kRenew to a witness: all replicas have accepted this view, so its tail is obsolete.
inline constexpr Flags kFlagCleanView = 1U << 5;
// kRenew: the holder has had an accepted view, and the member has all that it reported to it.
inline constexpr Flags kFlagConfirm = 1U << 6;
// kRenew to a replica: a quorum without it has accepted this view, so its tail is obsolete.
inline constexpr Flags kFlagExcluded = 1U << 7;
// kRead and kList: a stale replica or a witness answers too. The blocks of the reply include every
// write up to its settled_through, except that a witness omits those up to its delta_base.
inline constexpr Flags kFlagPartial = 1U << 8;

// Flags of replies, which also repeat kFlagCommit.
inline constexpr Flags kFlagCorruptBlocks = 1U << 16;
inline constexpr Flags kFlagFull = 1U << 17;        // Sequence no new data for this member.
inline constexpr Flags kFlagReclaiming = 1U << 18;  // With kFlagFull: space may return soon.
// With kFlagFull: sequence no trims below kLargeTrimBlockCount, or none at all.
inline constexpr Flags kFlagNoSmallTrims = 1U << 19;
inline constexpr Flags kFlagNoTrims = 1U << 20;
inline constexpr std::uint64_t kLargeTrimBlockCount = 1024;

// The bits of a shard's status, which each of its packets carries. See rpc::Server::set_status.
using ShardStatus = std::uint16_t;
inline constexpr ShardStatus kStatusSlow = 1U << 0;  // Slow media, or a throttled CPU.
inline constexpr ShardStatus kStatusHungMedia = 1U << 1;

// Credit is counted in blocks, and a request without data costs one. A channel sends requests while
// its unanswered credit is below the window that the shard last granted.
inline constexpr std::uint32_t kCreditWindowMin = kChunkBlockCount;
inline constexpr std::uint32_t kCreditWindowMax = 128;
// A channel adds the volume's reservation times the round trip, up to this much.
inline constexpr std::uint32_t kPathCreditMax = 3 * kCreditWindowMax;

inline constexpr std::size_t kBodyBytesMax = 20 << 10;

// Where a shard spent the time between receiving a request and sending its reply. The times are
// zero unless the scheduler dispatched the request.
struct ShardTimes {
  std::uint32_t queue_us;  // Until the dispatch.
  std::uint32_t media_us;  // From then on: the device queue, the media and the group commit.
  // The cause of queue_us: the blocks of all volumes that compete in the scheduler at the reply.
  std::uint32_t backlog_block_count;
};

inline std::uint32_t to_microseconds(Duration duration) {
  return std::min<Duration::rep>((duration + 500ns) / 1us, UINT32_MAX);
}

struct FrameHeader {
  MessageType type{};
  union {
    // 1 if the request is within a reservation, so that it and its reply skip the network's window.
    std::uint8_t is_reserved = 0;
    FeatureLevel feature_level;  // Replies: the cluster's, as far as the shard knows.
  };
  // The receiver sets it from the rpc::Urgency of the request's message, which the reply repeats.
  std::uint8_t is_prompt = 0;
  std::uint8_t padding = 0;
  std::uint32_t channel_id = 0;
  Flags flags = 0;
  std::uint16_t credit = 0;  // A reply returns its request's credit.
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
  // How long a bulk request, and its reply, may wait for others to share a packet.
  // In a conforming request: what the volume's last small one spent outside the shard's media.
  // In a reply: how long the channel's next requests of any urgency may wait, on a saturated shard.
  std::uint16_t slack_us = 0;
};
static_assert(Packed<FrameHeader> && sizeof(FrameHeader) == 64);

// A received frame. Its spans are valid until its handler returns.
struct Frame {
  std::uint32_t get_block_count() const { return data.size() / kBlockBytes; }

  FrameHeader header;
  Bytes body;
  Bytes data;  // The body has each block's checksum.
  // If set, it owns `data`, so a handler that keeps the data can share it instead of copying it.
  const Buffer* buffer = nullptr;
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
