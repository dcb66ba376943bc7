#pragma once

#include <array>

#include "data_plane/client/piece.h"

namespace keel::client {

// Starts the pieces of one volume, and holds back each one that conflicts with an earlier one.
class OverlapTracker {
 public:
  void add(Piece& piece);
  // Removes a completed piece, and starts those that waited only for it.
  void remove(Piece& piece);

 private:
  using PieceList = IntrusiveList<Piece, OverlapTag>;

  PieceList& get_list(const Piece& piece);
  // Returns the latest of the earlier pieces that `piece` conflicts with, or null.
  Piece* find_last_conflict(Piece& piece);

  // Each in the order of submission. The few pieces that span chunks are compared with all others.
  std::array<PieceList, 128> buckets_;  // By chunk index.
  PieceList spanning_;
  replication::OperationList blocked_;
  std::uint64_t piece_count_ = 0;
};

}  // namespace keel::client
