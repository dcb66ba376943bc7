#pragma once

#include <cstdint>
#include <memory_resource>
#include <vector>

#include "common/base/intrusive_list.h"
#include "data_plane/store/store.h"

namespace keel::store {

class Allocator;
class Layer;
class LogWriter;
class Reader;

// What has happened since the last checkpoint started. It decides when the next one does.
struct Changes {
  bool has_member_change = false;  // And since the last commit request.
  bool has_garbage = false;        // After a trim, a fork, a deletion, or a drop by a witness.
  // A delta has so many trims, or a fork so many bases, that their use may take too long.
  bool has_slow_delta = false;
  std::uint64_t update_count = 0;  // Blocks and trims added to a delta, and blocks discarded.
  std::uint64_t dirty_leaf_count = 0;
  std::uint64_t deferrable_leaf_count = 0;  // Those of them that a replica's data writes dirtied.

  void note_garbage() {
    has_garbage = true;
    ++update_count;
  }
};

// What the members of one store share.
struct MemberContext {
  Allocator& allocator;
  LogWriter& log_writer;
  Reader& reader;
  std::pmr::memory_resource* memory;
  // The entries of urgent backlogs that one checkpoint merges: about half a second's work.
  std::uint64_t urgent_entry_count;
  std::uint64_t checkpoint_count = 0;  // Of those started since the store was opened.
  std::uint64_t backlog_heap_bytes = 0;
  Changes changes{};
  std::vector<LostRange> lost_ranges{};  // See Store::take_lost_ranges.
  IntrusiveList<Layer> layers{};         // All that exist, also the deleted ones.
};

}  // namespace keel::store
