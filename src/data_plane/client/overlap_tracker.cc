#include "data_plane/client/overlap_tracker.h"

#include <algorithm>

namespace keel::client {
namespace {

// Both count the chunks of the piece's stripe.
std::uint64_t get_first_chunk(const Piece& piece) {
  return piece.write.extent.first_block / kChunkBlockCount;
}

std::uint64_t count_chunks(const Piece& piece) {
  return divide_rounding_up(piece.write.extent.get_end_block(), kChunkBlockCount) -
         get_first_chunk(piece);
}

}  // namespace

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
    stripes_[piece.get_stripe_index()].blocked.push_back(piece);
  }
}

void OverlapTracker::remove(Piece& piece) {
  if (!piece.ListNode<OverlapTag>::is_linked()) return;
  piece.ListNode<OverlapTag>::unlink();
  Stripe& stripe = stripes_[piece.get_stripe_index()];
  for (auto next = stripe.blocked.begin(); next != stripe.blocked.end();) {
    auto& blocked = static_cast<Piece&>(*next++);
    if (!blocked.overlaps(piece) || find_last_conflict(blocked) != nullptr) continue;
    blocked.ListNode<replication::StripeOperation>::unlink();
    blocked.start();
  }
}

OverlapTracker::PieceList& OverlapTracker::get_bucket(std::uint32_t stripe_index,
                                                      std::uint64_t chunk_index) {
  return buckets_[stripe_index * stripe_bucket_count_ + chunk_index % stripe_bucket_count_];
}

OverlapTracker::PieceList& OverlapTracker::get_list(const Piece& piece) {
  return count_chunks(piece) > 1 ? stripes_[piece.get_stripe_index()].spanning
                                 : get_bucket(piece.get_stripe_index(), get_first_chunk(piece));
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
  search_list(stripes_[piece.get_stripe_index()].spanning);
  const auto bucket_count = std::min<std::uint64_t>(count_chunks(piece), stripe_bucket_count_);
  for (std::uint64_t index = 0; index < bucket_count; ++index)
    search_list(get_bucket(piece.get_stripe_index(), get_first_chunk(piece) + index));
  return last;
}

}  // namespace keel::client
