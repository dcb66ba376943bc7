#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "common/base/checksum.h"
#include "data_plane/client/block_cipher.h"
#include "data_plane/client/piece_messages.h"
#include "data_plane/qos/reservation_meter.h"
#include "data_plane/replication/holder.h"
#include "keel/request.h"

namespace keel::client {

class Piece;

// What the pieces of one volume on one core share.
class PieceOwner {
 public:
  PieceOwner(const wire::Lease& lease, BufferPool& core_buffer_pool)
      : layout{static_cast<std::uint32_t>(lease.stripes.size())},
        cipher(lease.volume_key),
        image_cipher(lease.image_key),
        checksum_mask(lease.image_key == lease.volume_key ? kImageChecksumMask : 0),
        buffer_pool(core_buffer_pool) {}
  virtual ~PieceOwner() = default;

  // Called once for each piece: when it is first sent, or completes without that.
  virtual void on_piece_sent(const PieceDescriptor& piece) = 0;
  // May destroy the piece.
  virtual void on_piece_completion(Piece& piece, PieceResult&& result) = 0;

  const StripeLayout layout;
  BlockCipher cipher;
  std::optional<BlockCipher> image_cipher;
  const std::uint32_t checksum_mask;  // For the blocks that it writes.
  BufferPool& buffer_pool;
  qos::ServiceCounters service_counters;
  qos::ReservationMeter reservation_meter;
  bool are_pieces_held = false;  // A piece that starts is submitted only by Piece::resubmit.
};

struct OverlapTag;

// The part of a request that one stripe serves. A piece of a read or write lies within one chunk;
// one of a write or trim is either whole blocks, or part of one block, which it first reads.
class Piece : public replication::StripeOperation,
              public ListNode<Piece>,
              public ListNode<OverlapTag> {
 public:
  Piece(PieceOwner& owner, const PieceDescriptor& descriptor, replication::Holder& holder);

  // Encrypts the data, if any, and submits the piece to its holder.
  void start();
  // Submits a started piece again, to the holder that has replaced its own.
  void resubmit() {
    if (is_started_) holder_.submit(*this);
  }
  // Keeps the shards from counting it against the caps.
  void clear_cap_flags() { cap_flags_ = 0; }

  std::uint32_t get_transfer_block_count() const { return descriptor_.get_transfer_block_count(); }

  bool overlaps(const Piece& other) const;
  // Whether this piece must wait for `earlier` to complete.
  bool conflicts_with(const Piece& earlier) const;
  // Whether this is a read, and `earlier` a write of all its blocks.
  bool can_follow(const Piece& earlier) const;
  // Replaces start(): the read takes the data of `write_piece` when that is acknowledged. Later
  // writes need not wait for it, so a hot block costs no round trip for each change of operation.
  void follow(Piece& write_piece) {
    holder_.record_follower(*this);
    write_piece.followers_.push_back(*this);
  }
  std::uint32_t get_stripe_index() const { return descriptor_.stripe_index; }

  std::uint64_t number = 0;            // Rises with the order of submission.
  replication::OperationList waiters;  // The pieces whose latest conflict is this one.

 private:
  wire::Flags take_cap_flags() final;
  TimePoint get_reservation_time() const final { return owner_.reservation_meter.get_due_time(); }
  bool charge_reservation(TimePoint now) final;
  void on_blocks(std::span<const wire::ReceivedBlock> blocks) override;
  void on_list(const wire::ReceivedList& list) override;
  void on_completion(StatusCode code, qos::Phase phase) override;

  void start_followers(bool is_acknowledged);
  void merge_waiting_writes();
  void complete_with_merged_writes(StatusCode code, qos::Phase phase);
  void complete(StatusCode code, qos::Phase phase);
  void copy_from_write(const Piece& write_piece);
  void decrypt_block(std::uint64_t volume_block, const wire::ReceivedBlock& block,
                     std::byte* destination);
  void encrypt_block(std::uint32_t index, const std::byte* source);
  void prefetch_block(std::uint64_t offset_bytes) const;
  void encrypt_request_data();
  void copy_to_request(std::span<const wire::ReceivedBlock> blocks);
  void modify_block(const wire::ReceivedBlock& block);

  PieceOwner& owner_;
  const PieceDescriptor descriptor_;
  replication::Holder& holder_;
  const std::uint64_t offset_bytes_;
  const std::uint64_t end_bytes_;
  const Operation operation_;
  const bool is_mutation_;
  const bool is_read_modify_write_;
  bool is_request_uncounted_;  // In the service counters.
  wire::Flags cap_flags_ = 0;
  bool is_sent_ = false;
  bool has_corrupt_block_ = false;  // A block claims an image that the volume does not have.
  bool is_started_ = false;
  replication::OperationList followers_;
  replication::OperationList merged_writes_;  // The later partial writes that this one stores too.
  std::unique_ptr<PieceListing> listing_;     // From on_list until on_completion.
};

}  // namespace keel::client
