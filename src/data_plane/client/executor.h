#pragma once

#include "data_plane/client/engine_context.h"
#include "data_plane/client/overlap_tracker.h"

namespace keel::client {

class PieceObserver {
 public:
  virtual ~PieceObserver() = default;

  // Pieces have been sent for the first time, or have completed without that. `request_count` of
  // them are first parts.
  virtual void on_pieces_sent(std::uint32_t request_count, std::uint32_t block_count) = 0;
  virtual void on_piece_completion(PieceResult&& result) = 0;
};

// Runs the pieces of those stripes of a volume whose holders are on one core: orders the ones that
// overlap, and encrypts or decrypts their data. Only that core's thread may use it.
class Executor final : public PieceOwner {
 public:
  Executor(EngineContext& context, const wire::Lease& lease, PieceObserver& observer,
           replication::HolderObserver& holder_observer)
      : PieceOwner(lease, context.buffer_pool),
        context_(context),
        observer_(observer),
        holder_observer_(holder_observer) {}
  ~Executor() override { discard_pieces(); }

  [[gnu::always_inline]] void prefetch() const {
    prefetch_hot_members(*this, overlaps_);
    prefetch_bytes(&overlaps_, kCacheLineBytes + 1);
  }

  // Returns what the holders of this executor share.
  replication::HolderBinding get_binding() {
    return {context_.holders, holder_observer_, service_counters, confirmations_};
  }
  bool is_idle() const { return pieces_.empty(); }

  // Returns the estimated CPU time of the search for a conflict.
  Duration start_piece(const PieceDescriptor& descriptor, replication::Holder& holder);
  // Charges the reservation for blocks that other executors have completed.
  void record_foreign_service(std::uint32_t block_count);

  void set_reservation(std::uint64_t iops) {
    reservation_meter.set_reservation(iops, context_.timers.get_time());
  }
  // Keeps the shards from counting the present pieces against the caps.
  void clear_cap_flags();
  // No piece reaches a holder from the first call until the second, so the holders can be replaced.
  void hold_pieces() { are_pieces_held = true; }
  void resubmit_pieces();
  // The holders must have been stopped, or be destroyed before the next poll.
  void discard_pieces();

  std::uint64_t get_overlap_comparison_count() const { return overlaps_.get_comparison_count(); }

 private:
  void on_piece_sent(const PieceDescriptor& piece) override {
    observer_.on_pieces_sent(piece.is_first_part ? 1 : 0, piece.get_transfer_block_count());
  }
  void on_piece_completion(Piece& piece, PieceResult&& result) override;

  EngineContext& context_;
  PieceObserver& observer_;
  replication::HolderObserver& holder_observer_;
  replication::VolumeConfirmations confirmations_;
  IntrusiveList<Piece, Piece> pieces_;  // In the order of submission.
  // Of this member, a lone request uses only the first bytes.
  OverlapTracker overlaps_{context_.core, layout.stripe_count};
};

}  // namespace keel::client
