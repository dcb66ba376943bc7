#pragma once

#include <cstdint>
#include <memory>

#include "data_plane/client/allocation_map.h"
#include "data_plane/client/block_cipher.h"
#include "data_plane/client/volume_accounting.h"
#include "data_plane/qos/reservation_meter.h"
#include "data_plane/replication/holder.h"
#include "keel/request.h"

namespace keel::client {

// An application request between its submission and its completion.
struct PendingRequest : ListNode<PendingRequest> {
  explicit PendingRequest(Request& submitted) : request(submitted) {}

  Request& request;
  std::uint64_t issued_bytes = 0;  // The prefix that has been split into pieces.
  std::uint32_t piece_count = 0;   // Of those, the incomplete ones.
  StatusCode code = StatusCode::kOk;
  std::uint64_t backlog_block_count = 0;  // Of its volume, once it was accepted.
  std::uint64_t first_block_number = 0;   // Its volume had accepted this many blocks before.
  bool is_conforming = false;
  bool is_marked = false;                             // See RequestPipeline::mark_mutations.
  std::unique_ptr<AllocationMap> allocation_map;      // kBlockStatus only
  const wire::BaseSnapshot* base_snapshot = nullptr;  // See Request::base_snapshot_id.
  RequestTimeline timeline;
};

class Piece;

// What the pieces of one volume share.
class PieceOwner {
 public:
  PieceOwner(const wire::Lease& lease, BufferPool& core_buffer_pool)
      : layout{static_cast<std::uint32_t>(lease.stripes.size())},
        cipher(lease.volume_key),
        buffer_pool(core_buffer_pool) {}
  virtual ~PieceOwner() = default;

  virtual std::uint64_t get_size_bytes() const = 0;
  virtual void on_piece_sent() = 0;
  // May destroy the piece.
  virtual void on_piece_completion(Piece& piece) = 0;

  const StripeLayout layout;
  BlockCipher cipher;
  BufferPool& buffer_pool;
  qos::ServiceCounters service_counters;
  qos::ReservationMeter reservation_meter;
  // Of the pieces that have never been sent.
  std::uint32_t unsent_request_count = 0;
  std::uint32_t unsent_block_count = 0;
};

struct OverlapTag;

// The part of a request that one stripe serves. A piece of a read or write lies within one chunk;
// one of a write or trim is either whole blocks, or part of one block, which it first reads.
class Piece : public replication::StripeOperation,
              public ListNode<Piece>,
              public ListNode<OverlapTag> {
 public:
  // The piece is the stripe's part of the volume's bytes [offset_bytes, offset_bytes +
  // length_bytes).
  Piece(PieceOwner& owner, PendingRequest& pending, replication::Holder& holder,
        std::uint32_t stripe_index, std::uint64_t offset_bytes, std::uint64_t length_bytes);

  // Encrypts the data, if any, and submits the piece to its holder.
  void start();
  // Submits a started piece again, to the holder that has replaced its own.
  void resubmit() {
    if (is_started_) holder_.submit(*this);
  }
  // Makes it the piece that limit_iops counts for its request.
  void mark_first_part();
  // Keeps the shards from counting it against the caps.
  void clear_cap_flags() { cap_flags_ = 0; }

  PendingRequest& get_pending_request() const { return pending_; }
  const replication::Holder& get_holder() const { return holder_; }
  // The 4 KiB equivalents that the piece counts as.
  std::uint32_t get_transfer_block_count() const;

  bool overlaps(const Piece& other) const;
  // Whether this piece must wait for `earlier` to complete.
  bool conflicts_with(const Piece& earlier) const;
  // Whether this is a read, and `earlier` a write of all its blocks.
  bool can_follow(const Piece& earlier) const;
  // Replaces start(): the read takes the data of `write_piece` when that is acknowledged. Later
  // writes need not wait for it, so a hot block costs no round trip for each change of operation.
  void follow(Piece& write_piece) { write_piece.followers_.push_back(*this); }
  std::uint32_t get_stripe_index() const { return stripe_index_; }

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
  void copy_from_write(const Piece& write_piece);
  void decrypt_block(std::uint64_t volume_block, const wire::ReceivedBlock& block,
                     std::byte* destination);
  void encrypt_block(std::uint32_t index, const std::byte* source);
  void prefetch_block(std::uint64_t offset_bytes) const;
  void encrypt_request_data();
  void copy_to_request(std::span<const wire::ReceivedBlock> blocks);
  void modify_block(const wire::ReceivedBlock& block);

  PieceOwner& owner_;
  PendingRequest& pending_;
  replication::Holder& holder_;
  const std::uint32_t stripe_index_;
  const std::uint64_t offset_bytes_;
  const std::uint64_t end_bytes_;
  const Operation operation_;
  const bool is_mutation_;
  const bool is_read_modify_write_;
  bool is_first_part_ = false;
  wire::Flags cap_flags_ = 0;
  bool is_sent_ = false;
  bool is_started_ = false;
  replication::OperationList followers_;
  replication::OperationList merged_writes_;  // The later partial writes that this one stores too.
  std::unique_ptr<wire::ReceivedList> list_;  // From on_list until on_completion.
};

}  // namespace keel::client
