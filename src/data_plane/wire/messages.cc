#include "data_plane/wire/messages.h"

#include "common/base/checksum.h"

namespace keel::wire {
namespace {

static_assert(sizeof(MemberStatus) + kTailWriteCountMax * sizeof(Extent) <= kBodyBytesMax);

template <Packed Prefix>
bool read_prefix_and_extents(const Frame& frame, Prefix& prefix, std::vector<Extent>& extents) {
  BodyReader reader{frame.body};
  if (!reader.read(prefix)) return false;
  extents.resize(reader.count_remaining<Extent>());
  return reader.read_array(std::span{extents});
}

bool is_valid_write(const Extent& extent, std::uint64_t end_block) {
  if (extent.kind != ExtentKind::kSnapshot) return is_valid_extent(extent, end_block);
  return extent == make_snapshot_marker(extent.snapshot_id, extent.sequence) &&
         extent.snapshot_id != SnapshotId{} && extent.sequence != Sequence{} &&
         extent.sequence != kLiveLayer;
}

}  // namespace

bool is_valid_extent(const Extent& extent, std::uint64_t end_block) {
  const bool is_valid_kind =
      extent.kind == ExtentKind::kTrim ||
      (extent.kind == ExtentKind::kData && extent.block_count <= kChunkBlockCount);
  return is_valid_kind && extent.snapshot_id == SnapshotId{} && extent.sequence != Sequence{} &&
         extent.block_count > 0 && extent.first_block < end_block &&
         extent.block_count <= end_block - extent.first_block;
}

std::optional<ReceivedWrite> parse_write(const Frame& frame, std::uint64_t stripe_block_count) {
  ReceivedWrite write{};
  BodyReader reader{frame.body};
  const std::uint32_t block_count = frame.get_block_count();
  if (!reader.read(write.request) || !is_valid_write(write.request.extent, stripe_block_count) ||
      write.request.extent.get_data_block_count() != block_count ||
      !reader.read_array(std::span{write.checksums.data(), block_count})) {
    return std::nullopt;
  }
  for (std::uint32_t index = 0; index < block_count; ++index) {
    const Bytes block = frame.data.subspan(index * kBlockBytes, kBlockBytes);
    const ChecksumMatch match = match_block_checksum(block, write.checksums[index]);
    if (match == ChecksumMatch::kNone) return std::nullopt;
    write.has_image_block |= match == ChecksumMatch::kImageBlock;
  }
  return write;
}

bool parse_blocks(const Frame& frame, std::uint32_t block_count, ReceivedBlocks& blocks) {
  BodyReader reader{frame.body};
  Bytes data = frame.data;
  for (ReceivedBlock& block : std::span{blocks.data(), block_count}) {
    if (!reader.read(block.info) || block.info.state > BlockState::kCorrupt) return false;
    block.data = {};
    if (block.info.state != BlockState::kData) continue;
    if (data.empty()) return false;
    block.data = data.first(kBlockBytes);
    data = data.subspan(kBlockBytes);
    const ChecksumMatch match = match_block_checksum(block.data, block.info.checksum);
    if (match == ChecksumMatch::kNone) return false;
    block.is_image_block = match == ChecksumMatch::kImageBlock;
  }
  return true;
}

std::optional<ReceivedList> parse_list(const Frame& frame, const ListRequest& request) {
  ReceivedList list;
  ListReply& reply = list;
  if (!read_prefix_and_extents(frame, reply, list.extents) ||
      reply.next_block <= request.first_block || reply.next_block > request.end_block) {
    return std::nullopt;
  }
  const bool is_live = reply.snapshot.snapshot_id == SnapshotId{};
  list.complete_through = is_live ? frame.header.settled_through : reply.snapshot.sequence;
  std::uint64_t previous_end = request.first_block;
  for (Extent extent : list.extents) {
    // A lost extent has the bounds of a trim.
    if (extent.kind == ExtentKind::kLost && frame.header.type == MessageType::kPullList)
      extent.kind = ExtentKind::kTrim;
    if (!is_valid_extent(extent, list.next_block) || extent.first_block < previous_end) {
      return std::nullopt;
    }
    previous_end = extent.get_end_block();
  }
  return list;
}

std::optional<ReceivedPromise> parse_promise(const Frame& frame) {
  ReceivedPromise promise;
  if (!read_prefix_and_extents(frame, promise.status, promise.tail)) return std::nullopt;
  Sequence previous_sequence = frame.header.settled_through;
  for (const Extent& extent : promise.tail) {
    if (!is_valid_write(extent, kStripeBlockCountMax) || extent.sequence <= previous_sequence) {
      return std::nullopt;
    }
    previous_sequence = extent.sequence;
  }
  return promise;
}

}  // namespace keel::wire
