#include "data_plane/client/executor.h"

namespace keel::client {

Duration Executor::start_piece(const PieceDescriptor& descriptor, replication::Holder& holder) {
  if (!pieces_.empty()) prefetch_object(holder);
  Piece& piece = context_.pieces.create(*this, descriptor, holder);
  pieces_.push_back(piece);
  holder.prefetch_links();
  return overlaps_.add(piece);
}

void Executor::record_foreign_service(std::uint32_t block_count) {
  const TimePoint now = context_.timers.get_time();
  reservation_meter.record_request(block_count, now, now);
}

void Executor::on_piece_completion(Piece& piece, PieceResult&& result) {
  overlaps_.remove(piece);
  context_.pieces.destroy(piece);
  observer_.on_piece_completion(std::move(result));
}

void Executor::clear_cap_flags() {
  for (Piece& piece : pieces_) piece.clear_cap_flags();
}

// A write may thus take effect twice. No later write or read of its blocks has completed.
void Executor::resubmit_pieces() {
  are_pieces_held = false;
  service_counters = {};
  for (Piece& piece : pieces_) piece.resubmit();
}

void Executor::discard_pieces() {
  while (!pieces_.empty()) context_.pieces.destroy(pieces_.front());
}

}  // namespace keel::client
