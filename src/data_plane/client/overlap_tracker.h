#pragma once

#include <array>

#include "data_plane/client/piece.h"
#include "data_plane/qos/core_scheduler.h"

namespace keel::client {

// Starts the pieces of one volume, and holds back each one that conflicts with an earlier one.
// Such a piece waits for the latest of its conflicts, and searches again only when that has ended.
class OverlapTracker {
 public:
  OverlapTracker(qos::CoreScheduler& core, std::uint32_t stripe_count)
      : core_(core), stripe_bucket_count_(kBucketCount / stripe_count) {}

  // Returns the estimated CPU time of the search for a conflict.
  Duration add(Piece& piece);
  // Removes a completed piece. A job of the core starts those that waited only for it.
  void remove(Piece& piece);

  std::uint64_t get_comparison_count() const { return comparison_count_; }

 private:
  using PieceList = IntrusiveList<Piece, OverlapTag>;

  static constexpr std::uint32_t kBucketCount = 128;
  static_assert(kBucketCount >= kStripeCountMax);

  void wake_piece(Piece& piece);
  Duration resume_pieces();
  PieceList& get_bucket(std::uint32_t stripe_index, std::uint64_t chunk_index);
  PieceList& get_list(const Piece& piece);
  // Returns the latest of the earlier pieces that `piece` conflicts with, or null.
  Piece* find_last_conflict(Piece& piece);

  std::uint64_t piece_count_ = 0;
  std::uint64_t removed_count_ = 0;
  // A piece that is alone has no conflict, and enters its list only when another one is added.
  PieceList lone_piece_;

  qos::CoreScheduler& core_;
  qos::Job resume_job_{[this] { return resume_pieces(); }};
  replication::OperationList woken_pieces_;
  const std::uint32_t stripe_bucket_count_;
  std::uint64_t comparison_count_ = 0;
  // Each list is in the order of submission, and belongs to one stripe. So a request for all
  // stripes is compared with each other piece at most once.
  std::array<PieceList, kStripeCountMax> spanning_pieces_;  // Those of several chunks.
  std::array<PieceList, kBucketCount> buckets_;
};

}  // namespace keel::client
