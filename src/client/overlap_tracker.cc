#include "client/overlap_tracker.h"

#include <algorithm>

namespace keel::client {

void OverlapTracker::add(Piece& piece) {
  piece.number = ++piece_count_;
  (piece.spans_chunks() ? spanning_ : buckets_[piece.get_chunk_index() % buckets_.size()])
      .push_back(piece);
  if (is_blocked(piece)) {
    blocked_.push_back(piece);
  } else {
    piece.start();
  }
}

void OverlapTracker::remove(Piece& piece) {
  piece.ListNode<OverlapTag>::unlink();
  for (auto next = blocked_.begin(); next != blocked_.end();) {
    auto& blocked = static_cast<Piece&>(*next++);
    if (!blocked.overlaps(piece) || is_blocked(blocked)) continue;
    blocked.ListNode<replication::StripeOperation>::unlink();
    blocked.start();
  }
}

bool OverlapTracker::is_blocked(const Piece& piece) const {
  const auto has_conflict = [&](const PieceList& list) {
    for (const Piece& other : list) {
      if (other.number >= piece.number) break;
      if (piece.conflicts_with(other)) return true;
    }
    return false;
  };
  if (has_conflict(spanning_)) return true;
  return piece.spans_chunks() ? std::ranges::any_of(buckets_, has_conflict)
                              : has_conflict(buckets_[piece.get_chunk_index() % buckets_.size()]);
}

}  // namespace keel::client
