#pragma once

#include <array>

#include "data_plane/client/piece.h"

namespace keel::client {

// Starts the pieces of one volume, and holds back each one that conflicts with an earlier one.
class OverlapTracker {
 public:
  explicit OverlapTracker(std::uint32_t stripe_count)
      : stripe_bucket_count_(kBucketCount / stripe_count) {}

  void add(Piece& piece);
  // Removes a completed piece, and starts those that waited only for it.
  void remove(Piece& piece);

 private:
  using PieceList = IntrusiveList<Piece, OverlapTag>;

  static constexpr std::uint32_t kBucketCount = 128;
  static_assert(kBucketCount >= kStripeCountMax);

  struct Stripe {
    PieceList spanning;  // The pieces of several chunks.
    replication::OperationList blocked;
  };

  PieceList& get_bucket(std::uint32_t stripe_index, std::uint64_t chunk_index);
  PieceList& get_list(const Piece& piece);
  // Returns the latest of the earlier pieces that `piece` conflicts with, or null.
  Piece* find_last_conflict(Piece& piece);

  const std::uint32_t stripe_bucket_count_;
  std::uint64_t piece_count_ = 0;
  // Each list is in the order of submission, and belongs to one stripe. So a request for all
  // stripes is compared with each other piece at most once.
  std::array<Stripe, kStripeCountMax> stripes_;
  std::array<PieceList, kBucketCount> buckets_;
};

}  // namespace keel::client
