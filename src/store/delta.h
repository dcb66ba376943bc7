#pragma once

#include <absl/container/btree_map.h>

#include <memory_resource>

#include "store/format.h"

namespace keel::store {

// The data or the trim that one update gave a block.
struct Version {
  MapEntry entry;
  bool is_repair = false;

  // Whether this version replaces `older`, which was applied before it. The higher sequence wins.
  // Among equal sequences, data wins over a trim, and a repair over earlier data.
  bool supersedes(const MapEntry& older) const {
    if (entry.sequence != older.sequence) return entry.sequence > older.sequence;
    return entry.has_address() && (is_repair || !older.has_address());
  }
};

// A version that holds from some key up to `end_key`.
struct Run {
  Version version;
  Key end_key = kKeyEnd;
};

// The updates of one member's map between two checkpoints. They lie over the map's tree, so that an
// update never needs a page.
class Delta {
 public:
  struct Trim {
    Key first_key = 0;
    Sequence sequence{};
  };
  struct Insertion {
    Address superseded_address = 0;  // Of the version that lost, or zero if the key had none.
    bool is_first_in_leaf = false;
  };
  template <typename Value>
  using Map = absl::btree_map<Key, Value, std::less<Key>,
                              std::pmr::polymorphic_allocator<std::pair<const Key, Value>>>;

  explicit Delta(std::pmr::memory_resource* memory) : blocks_(memory), trims_(memory) {}

  Insertion add_block(Key key, const Version& version);
  void add_trim(Key first_key, Key end_key, Sequence sequence);

  // A key without an update has the default Version.
  Run find_run(Key key) const;
  // Returns the lowest updated key that is at least `key`, or kKeyEnd.
  Key find_next_key(Key key) const;
  // Returns zero if there is no update.
  Key get_last_key() const;

  const Map<Version>& get_blocks() const { return blocks_; }
  // Disjoint ranges by their end key. They do not remove entries of get_blocks().
  const Map<Trim>& get_trims() const { return trims_; }
  bool is_empty() const { return blocks_.empty() && trims_.empty(); }

  // Removes up to `count_max` blocks and as many trims. Returns how many it removed.
  std::size_t remove_some(std::size_t count_max);

 private:
  Map<Version> blocks_;
  Map<Trim> trims_;
};

// A member's settled blocks. It is valid until the next mutation or poll.
struct MapView {
  // Returns what both deltas together hold at `key`.
  Run find_delta_run(Key key) const;

  const Delta& active_delta;
  const Delta& frozen_delta;  // Older; the running checkpoint merges it into the tree.
  const Subtree& root;
  Sequence dropped_through;  // Versions up to it read as never written.
  VolumeId volume_id;
};

}  // namespace keel::store
