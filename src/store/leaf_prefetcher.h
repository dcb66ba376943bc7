#pragma once

#include <vector>

#include "store/components.h"

namespace keel::store {

// The most page reads that a checkpoint has outstanding.
inline constexpr std::size_t kPageLoadCountMax = 6;

// Loads the leaves that a checkpoint merges next, several at a time.
class LeafPrefetcher {
 public:
  explicit LeafPrefetcher(Components& store) : store_(store) {}

  // Starts at `key` of the member at `member_index`, and continues with the following members.
  Task load_leaves(Bucket& bucket, std::size_t member_index, Key key);

 private:
  struct Lookup {
    TreeCursor cursor;
    Key key;
  };

  Task advance_lookups(std::size_t waiting_count_max);

  Components& store_;
  std::vector<Lookup> lookups_;
};

}  // namespace keel::store
