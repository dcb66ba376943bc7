#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/endpoint.h"
#include "common/model/extent.h"
#include "common/model/snapshot.h"
#include "data_plane/wire/capability.h"
#include "data_plane/wire/frame.h"

// The bodies of frames. A reply has no body unless one is named here.

namespace keel::wire {

inline constexpr std::uint64_t kProtocolVersion = 4;

// kOpen. It continues with the encoding of a capability. Repeating it on an open channel replaces
// the channel's capability.
struct OpenRequest {
  MemberId member_id{};
  Digest proof{};  // For the connection's client_challenge.
  PullScope pull_scope{};
};

inline bool is_pull(MessageType type) {
  return type == MessageType::kPullList || type == MessageType::kPullBlocks;
}

inline PullScope get_pull_scope(const FrameHeader& header) {
  return {header.view_id, header.settled_through, header.delta_base};
}

// The reply to kPromise, kAccept and kAppend, and with kStaleView to anything. The reply to
// kPromise continues with the tail's extents.
struct MemberStatus {
  ViewId promised_view_id{};
  ViewId accepted_view_id{};
  Sequence last_sequence{};  // Of the tail, or settled_through if the tail is empty.
  // Since its store was opened, a holder has found that the member lacks no acknowledged write.
  std::uint64_t is_confirmed = 0;
};

// The reply to kOpen with kOk. The client sends nothing else on the channel until it has verified
// it.
struct OpenReply {
  MemberStatus status;
  Digest proof{};  // For the connection's server_challenge.
};

// kStage, kAppend and kForward. It continues with one checksum for each data block.
struct WriteRequest {
  Extent extent;
  // kAppend: the write before this one. kForward: at least the last snapshot before it.
  Sequence previous_sequence{};
};

// The writes above after_sequence, up to last_sequence.
struct SequenceRange {
  Sequence after_sequence{};
  Sequence last_sequence{};
};

struct AcceptRequest {
  std::uint64_t staged_write_count = 0;
  SequenceRange forwarded_range{};  // See PullRequest.
};

// Identifies one failure of one block on one member. It stays the same until a read succeeds or a
// repair rewrites the block, so a holder can tell a lost block from one that has failed again. In a
// BlockInfo in state kCorrupt, it takes the place of the checksum. All lost blocks of a
// member have one identifier.
enum class CorruptionId : std::uint32_t {};

inline BlockInfo make_corrupt_block_info(Sequence sequence, CorruptionId id) {
  return {sequence, static_cast<std::uint32_t>(id), BlockState::kCorrupt};
}

// kRead. The reply is a BlockInfo for each block, and the data of those in state kData. With
// kCorrupt, it is only the BlockInfo of the first corrupt block. A read of no blocks is an
// epoch check, which any member answers at once. See replication/read_confirmation.h.
struct ReadRequest {
  std::uint64_t first_block = 0;
  std::uint64_t block_count = 0;
};

// kPullBlocks. It continues with 1 to kChunkBlockCount ascending block indexes; the reply is that
// of kRead. A witness answers kBehind if it has dropped blocks above after_sequence.
struct PullBlocksRequest {
  Sequence after_sequence{};
  Sequence layer = kLiveLayer;
};

// kList and kPullList: see store::ListOperation. kList lists the live layer, and kPullList the
// oldest layer above after_sequence. kList fails like kRead if it meets lost blocks.
struct ListRequest {
  Sequence after_sequence{};
  std::uint64_t first_block = 0;
  std::uint64_t end_block = 0;
  // If it is not zero, kPullList lists this layer instead, and a witness lists what it still has.
  Sequence layer{};
};

// It continues with the extents.
struct ListReply {
  std::uint64_t next_block = 0;
  // kList: the member's newest snapshot. kPullList: the listed one. Zeros if there is none.
  SnapshotSummary snapshot;
  Sequence dropped_through{};    // A witness omits the writes up to it.
  CorruptionId corruption_id{};  // Of the lost extents.
  std::uint32_t reserved = 0;
};

inline constexpr std::uint64_t kNoBlock = UINT64_MAX;

// kSync and kRepair.
struct PullRequest {
  MemberId source_id{};
  // kSync: a block that no member can repair. It is copied as corrupt, instead of failing the sync.
  std::uint64_t lost_block = kNoBlock;
  Endpoint source_endpoint;
  std::uint16_t reserved = 0;
  CorruptionId lost_corruption_id{};
  Digest masked_ticket{};           // See mask_pull_ticket.
  SequenceRange forwarded_range{};  // kSync: the target has stored these, and none is a marker.
};

struct PullReply {
  std::uint64_t listed_extent_count = 0;
  std::uint64_t pulled_block_count = 0;
  std::uint64_t corrupt_block = kNoBlock;  // With kCorrupt: the block that the source cannot read.
  CorruptionId corruption_id{};
  std::uint32_t reserved = 0;
};

// The parsers below return nothing for a malformed frame, and verify every data checksum.

bool is_valid_extent(const Extent& extent, std::uint64_t end_block);

struct ReceivedWrite {
  WriteRequest request;
  Checksums checksums;
  bool has_image_block = false;
};
std::optional<ReceivedWrite> parse_write(const Frame& frame, std::uint64_t stripe_block_count);

struct ReceivedBlock {
  BlockInfo info;
  Bytes data;                   // Empty unless info.state is kData.
  bool is_image_block = false;  // See kImageChecksumMask.
};
using ReceivedBlocks = std::array<ReceivedBlock, kChunkBlockCount>;
[[nodiscard]] bool parse_blocks(const Frame& frame, std::uint32_t block_count,
                                ReceivedBlocks& blocks);

struct ReceivedList : ListReply {
  std::vector<Extent> extents;
  Sequence complete_through{};  // kPullList: the listed layer has every write up to it.
};
std::optional<ReceivedList> parse_list(const Frame& frame, const ListRequest& request);

struct ReceivedPromise {
  MemberStatus status;
  std::vector<Extent> tail;
};
std::optional<ReceivedPromise> parse_promise(const Frame& frame);

}  // namespace keel::wire
