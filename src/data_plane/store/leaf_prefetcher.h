#pragma once

#include <vector>

#include "data_plane/store/components.h"

namespace keel::store {

// The most page reads that a checkpoint has outstanding, unless it falls behind.
inline constexpr std::size_t kPageLoadCountMax = 6;

// Loads the leaves that a checkpoint merges next, several at a time.
class LeafPrefetcher {
 public:
  explicit LeafPrefetcher(Components& store) : store_(store) {}

  // Starts at `key` of `layer`, and continues with the members after the one at `member_index`.
  Task load_leaves(Layer& layer, Key key, Bucket& bucket, std::size_t member_index);

  // Like load_leaves, but continues through the whole checkpoint, until 96 leaves have had a
  // temporary error.
  Task find_unreadable_leaves(Layer& layer, Key key, VolumeId volume_id);
  // Reads those leaves again. No layer may have been merged since find_unreadable_leaves.
  Task retry_unreadable_leaves();

 private:
  struct Leaf {
    const Layer* layer;
    Key key;
    VolumeId volume_id;
  };
  struct Lookup {
    TreeCursor cursor;
    Leaf leaf;
  };

  Task start_lookups(Layer& layer, Key key, VolumeId volume_id);
  void start_lookup(const Leaf& leaf);
  Task advance_lookups(std::size_t waiting_count_max);

  Components& store_;
  std::vector<Lookup> lookups_;
  std::vector<Leaf> unreadable_leaves_;
  std::size_t leaf_budget_ = 0;
};

}  // namespace keel::store
