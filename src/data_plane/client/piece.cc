#include "data_plane/client/piece.h"

#include <algorithm>
#include <cstring>

namespace keel::client {
namespace {

constexpr unsigned kMergedWriteCountMax = 64;  // Bounds the comparisons for one block.

}  // namespace

Piece::Piece(PieceOwner& owner, const PieceDescriptor& descriptor, replication::Holder& holder)
    : owner_(owner),
      descriptor_(descriptor),
      holder_(holder),
      offset_bytes_(descriptor.offset_bytes),
      end_bytes_(descriptor.offset_bytes + descriptor.length_bytes),
      operation_(descriptor.operation),
      is_mutation_(operation_ == Operation::kWrite || operation_ == Operation::kTrim),
      is_read_modify_write_(is_mutation_ && descriptor.length_bytes < kBlockBytes),
      is_request_uncounted_(descriptor.is_first_part) {
  priority = descriptor.priority;
  slack_us = descriptor.slack_us;
  Extent& extent = write.extent;
  const std::uint32_t stripe_index = descriptor.stripe_index;
  extent.first_block = owner.layout.count_stripe_blocks(stripe_index, offset_bytes_ / kBlockBytes);
  extent.block_count =
      owner.layout.count_stripe_blocks(stripe_index, divide_rounding_up(end_bytes_, kBlockBytes)) -
      extent.first_block;
  extent.sequence = descriptor.base_sequence;
  if (operation_ == Operation::kTrim) extent.kind = ExtentKind::kTrim;
  if (operation_ == Operation::kBlockStatus) kind = Kind::kList;
  if (is_mutation_ && !is_read_modify_write_) kind = Kind::kWrite;
  if (!descriptor.counts_against_caps) return;
  if (has_data(operation_) &&
      descriptor.length_bytes == std::uint64_t{extent.block_count} * kBlockBytes)
    cap_flags_ = wire::kFlagWholeBlocks;
  if (descriptor.is_first_part) cap_flags_ |= wire::kFlagFirstPart;
}

wire::Flags Piece::take_cap_flags() {
  if (std::exchange(is_sent_, true)) return 0;
  owner_.on_piece_sent(descriptor_);
  return cap_flags_;
}

// Bulk pieces count even if they are not covered, so a volume that the network's window serves
// above its reservation has no reserved ones.
bool Piece::charge_reservation(TimePoint now) {
  const bool is_reserved = get_reservation_time() <= now;
  if (is_reserved || !is_conforming())
    owner_.reservation_meter.record_request(get_transfer_block_count(), descriptor_.arrival_time,
                                            now);
  return is_reserved;
}

void Piece::start() {
  is_started_ = true;
  if (kind == Kind::kWrite && operation_ == Operation::kWrite) encrypt_request_data();
  if (!owner_.are_pieces_held) holder_.submit(*this);
}

bool Piece::overlaps(const Piece& other) const {
  return get_stripe_index() == other.get_stripe_index() &&
         write.extent.first_block < other.write.extent.get_end_block() &&
         other.write.extent.first_block < write.extent.get_end_block();
}

bool Piece::conflicts_with(const Piece& earlier) const {
  if ((!is_mutation_ && !earlier.is_mutation_) || !overlaps(earlier)) return false;
  // The holder sequences writes in the order in which they start, so one need not wait for another.
  return !(kind == Kind::kWrite && earlier.kind == Kind::kWrite && earlier.is_started_);
}

bool Piece::can_follow(const Piece& earlier) const {
  return operation_ == Operation::kRead && earlier.operation_ == Operation::kWrite &&
         !earlier.is_read_modify_write_ && earlier.offset_bytes_ <= offset_bytes_ &&
         end_bytes_ <= earlier.end_bytes_;
}

// If this write has failed, its followers read the old data, ahead of the writes behind them.
void Piece::start_followers(bool is_acknowledged) {
  while (!followers_.empty()) {
    auto& read = static_cast<Piece&>(take_front(followers_));
    if (is_acknowledged) {
      read.copy_from_write(*this);
      read.kind = Kind::kLeaseCheck;
    } else {
      read.is_barrier = true;
    }
    read.start();
  }
}

void Piece::on_blocks(std::span<const wire::ReceivedBlock> blocks) {
  is_read_modify_write_ ? modify_block(blocks.front()) : copy_to_request(blocks);
}

void Piece::on_list(const wire::ReceivedList& list) {
  listing_ = std::make_unique<PieceListing>(PieceListing{list, write.extent.get_end_block()});
}

void Piece::on_completion(StatusCode code, qos::Phase phase) {
  take_cap_flags();  // It may complete without being sent.
  if (std::exchange(has_corrupt_block_, false) && code == StatusCode::kOk)
    code = StatusCode::kCorrupt;
  // A partial write counts once. See qos::Scheduler::take_prepaid_read.
  if (!is_read_modify_write_ || kind == Kind::kWrite)
    owner_.service_counters.record_completion(get_transfer_block_count(), phase);
  if (std::exchange(is_request_uncounted_, false)) ++owner_.service_counters.request_count;
  // The volume's last block may be partial. A piece that covers it needs none of its old bytes.
  if (code == StatusCode::kCorrupt && is_read_modify_write_ && offset_bytes_ % kBlockBytes == 0 &&
      descriptor_.ends_volume) {
    modify_block({});
    code = StatusCode::kOk;
  }
  if (code == StatusCode::kOk && is_read_modify_write_ && kind == Kind::kRead) {
    kind = Kind::kWrite;
    if (operation_ == Operation::kWrite) merge_waiting_writes();
    return holder_.submit(*this);
  }
  start_followers(code == StatusCode::kOk);
  write.data = {};
  merged_writes_.empty() ? complete(code, phase) : complete_with_merged_writes(code, phase);
}

void Piece::complete(StatusCode code, qos::Phase phase) {
  owner_.on_piece_completion(
      *this, {.pending = descriptor_.pending,
              .listing = code == StatusCode::kOk ? std::move(listing_) : nullptr,
              .send_time = send_time,
              .reply_member_id = reply_member_id,
              .shard_times = shard_times,
              .code = code,
              .phase = phase,
              .priority = priority,
              .stripe_index = descriptor_.stripe_index,
              .transfer_block_count = static_cast<std::uint8_t>(get_transfer_block_count()),
              .is_first_part = descriptor_.is_first_part,
              .view_start_time = holder_.get_view_start_time(),
              .base_round_trip = holder_.get_base_round_trip()});
}

// Each partial write of a block would otherwise read it again, after the previous one has
// completed. A piece waits for its latest conflict, so no other use of the block lies within this
// chain. Its pieces stay in the OverlapTracker, and succeed or fail together.
void Piece::merge_waiting_writes() {
  Piece* last = this;
  for (unsigned count = 0; count < kMergedWriteCountMax && !last->waiters.empty(); ++count) {
    auto& next = static_cast<Piece&>(last->waiters.front());
    // Only disjoint writes merge, so the members store the bytes of each one that is acknowledged.
    const auto shares_bytes = [&](const StripeOperation& operation) {
      const auto& other = static_cast<const Piece&>(operation);
      return other.offset_bytes_ < next.end_bytes_ && next.offset_bytes_ < other.end_bytes_;
    };
    if (!next.is_read_modify_write_ || next.operation_ != Operation::kWrite ||
        shares_bytes(*this) || std::ranges::any_of(merged_writes_, shares_bytes))
      break;
    merged_writes_.push_back(take_front(last->waiters));
    last = &next;
  }
  if (merged_writes_.empty()) return;
  std::byte* const block = write.data.get_bytes().data();
  owner_.cipher.decrypt(offset_bytes_ / kBlockBytes, block, block);
  for (const StripeOperation& operation : merged_writes_) {
    const auto& piece = static_cast<const Piece&>(operation);
    gather_request_data(
        piece.descriptor_, piece.offset_bytes_,
        {block + piece.offset_bytes_ % kBlockBytes, piece.end_bytes_ - piece.offset_bytes_});
  }
  encrypt_block(0, block);
}

void Piece::complete_with_merged_writes(StatusCode code, qos::Phase phase) {
  replication::OperationList writes = std::move(merged_writes_);
  for (StripeOperation& operation : writes) {
    operation.kind = Kind::kWrite;
    operation.send_time = send_time;
    operation.reply_member_id = reply_member_id;
    operation.shard_times = shard_times;
  }
  complete(code, phase);
  while (!writes.empty()) take_front(writes).on_completion(code, phase);
}

// It decrypts what the write stored, because a guest may change a buffer that is being written.
void Piece::copy_from_write(const Piece& write_piece) {
  const Write& source = write_piece.write;
  wire::ReceivedBlocks blocks;
  for (std::uint32_t index = 0; index < write.extent.block_count; ++index) {
    blocks[index].data =
        source.data.get_block(write.extent.first_block - source.extent.first_block + index);
  }
  copy_to_request(std::span{blocks}.first(write.extent.block_count));
}

void Piece::decrypt_block(std::uint64_t volume_block, const wire::ReceivedBlock& block,
                          std::byte* destination) {
  if (block.data.empty()) {
    std::memset(destination, 0, kBlockBytes);
  } else if (!block.is_image_block) {
    owner_.cipher.decrypt(volume_block, block.data.data(), destination);
  } else if (owner_.image_cipher) {
    owner_.image_cipher->decrypt(volume_block, block.data.data(), destination);
  } else {
    has_corrupt_block_ = true;
  }
}

void Piece::encrypt_block(std::uint32_t index, const std::byte* source) {
  const MutableBytes block = write.data.get_block(index);
  owner_.cipher.encrypt(offset_bytes_ / kBlockBytes + index, source, block.data());
  write.checksums[index] = compute_checksum(block) ^ owner_.checksum_mask;
}

void Piece::prefetch_block(std::uint64_t offset_bytes) const {
  if (offset_bytes < end_bytes_) prefetch_request_data(descriptor_, offset_bytes);
}

void Piece::encrypt_request_data() {
  write.data = owner_.buffer_pool.allocate(write.extent.block_count);
  for (std::uint32_t index = 0; index < write.extent.block_count; ++index) {
    const std::uint64_t offset = offset_bytes_ + std::uint64_t{index} * kBlockBytes;
    MutableBytes source = get_request_data(descriptor_, offset);
    if (source.size() < kBlockBytes) {
      source = write.data.get_block(index);
      gather_request_data(descriptor_, offset, source);
    }
    prefetch_block(offset + kBlockBytes);
    encrypt_block(index, source.data());
  }
}

void Piece::copy_to_request(std::span<const wire::ReceivedBlock> blocks) {
  std::uint64_t offset = offset_bytes_;
  prefetch_block(offset);
  for (const wire::ReceivedBlock& block : blocks) {
    const std::uint64_t volume_block = offset / kBlockBytes;
    const std::uint64_t length = std::min(end_bytes_, (volume_block + 1) * kBlockBytes) - offset;
    const MutableBytes destination = get_request_data(descriptor_, offset);
    prefetch_block(offset + length);
    if (length == kBlockBytes && destination.size() >= kBlockBytes) {
      decrypt_block(volume_block, block, destination.data());
    } else {
      std::array<std::byte, kBlockBytes> plaintext;
      decrypt_block(volume_block, block, plaintext.data());
      scatter_request_data(descriptor_, offset, {&plaintext[offset % kBlockBytes], length});
    }
    offset += length;
  }
}

void Piece::modify_block(const wire::ReceivedBlock& block) {
  // Trimming part of a block that holds nothing must not allocate it.
  const bool has_data = operation_ != Operation::kTrim || !block.data.empty();
  write.extent.kind = has_data ? ExtentKind::kData : ExtentKind::kTrim;
  write.data = {};
  if (!has_data) return;
  write.data = owner_.buffer_pool.allocate(1);
  std::byte* const plaintext = write.data.get_bytes().data();
  decrypt_block(offset_bytes_ / kBlockBytes, block, plaintext);
  std::byte* const range = plaintext + offset_bytes_ % kBlockBytes;
  if (operation_ == Operation::kTrim) {
    std::memset(range, 0, end_bytes_ - offset_bytes_);
  } else {
    gather_request_data(descriptor_, offset_bytes_, {range, end_bytes_ - offset_bytes_});
  }
  encrypt_block(0, plaintext);
}

}  // namespace keel::client
