#include "data_plane/client/overlap_tracker.h"

#include <algorithm>

namespace keel::client {
namespace {

constexpr Duration kComparisonCost = 10ns;
constexpr Duration kStartCost = 500ns;
constexpr Duration kEncryptionCost = 2us;  // For each block.

Duration get_search_cost(std::uint64_t comparison_count) {
  return static_cast<Duration::rep>(comparison_count) * kComparisonCost;
}

// Both count the chunks of the piece's stripe.
std::uint64_t get_first_chunk(const Piece& piece) {
  return piece.write.extent.first_block / kChunkBlockCount;
}

std::uint64_t count_chunks(const Piece& piece) {
  return divide_rounding_up(piece.write.extent.get_end_block(), kChunkBlockCount) -
         get_first_chunk(piece);
}

}  // namespace

Duration OverlapTracker::add(Piece& piece) {
  piece.number = ++piece_count_;
  if (piece_count_ == removed_count_ + 1) {
    lone_piece_.push_back(piece);
    piece.start();
    return {};
  }
  if (!lone_piece_.empty()) {
    Piece& earlier = take_front(lone_piece_);
    get_list(earlier).push_back(earlier);
  }
  const std::uint64_t previous_count = comparison_count_;
  get_list(piece).push_back(piece);
  Piece* const conflict = find_last_conflict(piece);
  if (conflict == nullptr) {
    piece.start();
  } else if (piece.can_follow(*conflict)) {
    piece.ListNode<OverlapTag>::unlink();
    piece.follow(*conflict);
  } else {
    conflict->waiters.push_back(piece);
  }
  return get_search_cost(comparison_count_ - previous_count);
}

void OverlapTracker::remove(Piece& piece) {
  ++removed_count_;
  piece.ListNode<OverlapTag>::unlink();
  while (!piece.waiters.empty()) wake_piece(static_cast<Piece&>(piece.waiters.front()));
}

void OverlapTracker::wake_piece(Piece& piece) {
  piece.ListNode<replication::StripeOperation>::unlink();
  woken_pieces_.push_back(piece);
  core_.schedule(resume_job_, piece.priority);
}

Duration OverlapTracker::resume_pieces() {
  Duration cost{};
  while (!woken_pieces_.empty() && cost < qos::CoreScheduler::kStepCost) {
    auto& piece = static_cast<Piece&>(take_front(woken_pieces_));
    const std::uint64_t previous_count = comparison_count_;
    if (Piece* const conflict = find_last_conflict(piece)) {
      conflict->waiters.push_back(piece);
    } else {
      piece.start();
      cost += piece.kind == Piece::Kind::kWrite ? piece.get_transfer_block_count() * kEncryptionCost
                                                : kStartCost;
      // A write waits for another only until that has started.
      for (auto next = piece.waiters.begin(); next != piece.waiters.end(); ++comparison_count_) {
        auto& waiter = static_cast<Piece&>(*next++);
        if (!waiter.conflicts_with(piece)) wake_piece(waiter);
      }
    }
    cost += get_search_cost(comparison_count_ - previous_count);
  }
  if (!woken_pieces_.empty()) core_.schedule(resume_job_, woken_pieces_.front().priority);
  return cost;
}

OverlapTracker::PieceList& OverlapTracker::get_bucket(std::uint32_t stripe_index,
                                                      std::uint64_t chunk_index) {
  return buckets_[stripe_index * stripe_bucket_count_ + chunk_index % stripe_bucket_count_];
}

OverlapTracker::PieceList& OverlapTracker::get_list(const Piece& piece) {
  return count_chunks(piece) > 1 ? spanning_pieces_[piece.get_stripe_index()]
                                 : get_bucket(piece.get_stripe_index(), get_first_chunk(piece));
}

Piece* OverlapTracker::find_last_conflict(Piece& piece) {
  PieceList& own_list = get_list(piece);
  Piece* last = nullptr;
  const auto search_list = [&](PieceList& list) {
    const auto end = &list == &own_list ? list.iterator_to(piece) : list.end();
    const auto conflict =
        std::find_if(PieceList::reverse_iterator{end}, list.rend(), [&](const Piece& other) {
          ++comparison_count_;
          return other.number < piece.number && piece.conflicts_with(other);
        });
    if (conflict != list.rend() && (last == nullptr || conflict->number > last->number)) {
      last = &*conflict;
    }
  };
  search_list(spanning_pieces_[piece.get_stripe_index()]);
  const auto bucket_count = std::min<std::uint64_t>(count_chunks(piece), stripe_bucket_count_);
  for (std::uint64_t index = 0; index < bucket_count; ++index)
    search_list(get_bucket(piece.get_stripe_index(), get_first_chunk(piece) + index));
  return last;
}

}  // namespace keel::client
