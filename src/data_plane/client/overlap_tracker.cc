#include "data_plane/client/overlap_tracker.h"

#include <algorithm>

namespace keel::client {

void OverlapTracker::add(Piece& piece) {
  piece.number = ++piece_count_;
  get_list(piece).push_back(piece);
  Piece* const conflict = find_last_conflict(piece);
  if (conflict == nullptr) {
    piece.start();
  } else if (piece.can_follow(*conflict)) {
    piece.ListNode<OverlapTag>::unlink();
    piece.follow(*conflict);
  } else {
    blocked_.push_back(piece);
  }
}

void OverlapTracker::remove(Piece& piece) {
  if (!piece.ListNode<OverlapTag>::is_linked()) return;
  piece.ListNode<OverlapTag>::unlink();
  for (auto next = blocked_.begin(); next != blocked_.end();) {
    auto& blocked = static_cast<Piece&>(*next++);
    if (!blocked.overlaps(piece) || find_last_conflict(blocked) != nullptr) continue;
    blocked.ListNode<replication::StripeOperation>::unlink();
    blocked.start();
  }
}

OverlapTracker::PieceList& OverlapTracker::get_list(const Piece& piece) {
  return piece.spans_chunks() ? spanning_ : buckets_[piece.get_chunk_index() % buckets_.size()];
}

Piece* OverlapTracker::find_last_conflict(Piece& piece) {
  PieceList& own_list = get_list(piece);
  Piece* last = nullptr;
  const auto search_list = [&](PieceList& list) {
    const auto end = &list == &own_list ? list.iterator_to(piece) : list.end();
    const auto conflict =
        std::find_if(PieceList::reverse_iterator{end}, list.rend(), [&](const Piece& other) {
          return other.number < piece.number && piece.conflicts_with(other);
        });
    if (conflict != list.rend() && (last == nullptr || conflict->number > last->number)) {
      last = &*conflict;
    }
  };
  search_list(own_list);
  if (piece.spans_chunks()) {
    std::ranges::for_each(buckets_, search_list);
  } else {
    search_list(spanning_);
  }
  return last;
}

}  // namespace keel::client
