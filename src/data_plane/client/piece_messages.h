#pragma once

#include <cstdint>
#include <memory>

#include "data_plane/client/request_data.h"
#include "data_plane/wire/messages.h"

// What a volume's pipeline and its executors tell each other. They may be on different cores.

namespace keel::client {

struct PendingRequest;

// The core's time for one slice: a write is encrypted once and sent twice.
constexpr Duration estimate_slice_cost(Operation operation, std::uint32_t block_count) {
  return 1us + block_count * (operation == Operation::kRead ? 1us : 2us);
}

// The part of the volume's bytes [offset_bytes, offset_bytes + length_bytes) that one stripe has.
struct PieceDescriptor {
  // The 4 KiB equivalents that the piece counts as.
  std::uint32_t get_transfer_block_count() const {
    if (!has_data(operation)) return 1;
    return divide_rounding_up(offset_bytes % kBlockBytes + length_bytes, kBlockBytes);
  }

  PendingRequest* pending = nullptr;  // An executor only returns it.
  const Request* request = nullptr;
  // The piece's data, if that is in one buffer. Another core then need not load the request.
  std::byte* contiguous_data = nullptr;
  std::uint64_t offset_bytes = 0;
  std::uint64_t length_bytes = 0;
  Sequence base_sequence{};  // A listing leaves out the blocks up to this sequence.
  TimePoint arrival_time;
  std::uint16_t slack_us = 0;  // See wire::FrameHeader.
  std::uint8_t stripe_index = 0;
  Operation operation = Operation::kRead;
  qos::Priority priority = qos::Priority::kBulk;
  bool is_first_part = false;  // It is the piece that limit_iops counts for its request.
  bool ends_volume = false;
  bool counts_against_caps = true;  // At the shards.
};

inline MutableBytes get_request_data(const PieceDescriptor& piece, std::uint64_t offset_bytes) {
  if (piece.contiguous_data == nullptr) return get_request_data(*piece.request, offset_bytes);
  return MutableBytes{piece.contiguous_data, piece.length_bytes}.subspan(offset_bytes -
                                                                         piece.offset_bytes);
}

// The answer to a listing of a stripe that ends at `end_block`.
struct PieceListing {
  wire::ReceivedList list;
  std::uint64_t end_block = 0;
};

struct PieceResult {
  PendingRequest* pending = nullptr;
  std::unique_ptr<PieceListing> listing;
  // See replication::StripeOperation.
  TimePoint send_time = kNever;
  MemberId reply_member_id{};
  wire::ShardTimes shard_times{};
  StatusCode code = StatusCode::kOk;
  qos::Phase phase = qos::Phase::kWeight;
  // See PieceDescriptor.
  qos::Priority priority = qos::Priority::kBulk;
  std::uint8_t stripe_index = 0;
  std::uint8_t transfer_block_count = 0;
  bool is_first_part = false;
  // See replication::Holder.
  TimePoint view_start_time;
  Duration base_round_trip{};
};

}  // namespace keel::client
