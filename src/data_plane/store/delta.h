#pragma once

#include <absl/container/btree_map.h>

#include <memory_resource>

#include "data_plane/store/leaf_updates.h"
#include "data_plane/store/radix_map.h"

namespace keel::store {

// A version that holds from some key up to `end_key`.
struct Run {
  Version version;
  Key end_key = kKeyEnd;
};

// The updates of one layer between two checkpoints. They lie over the layer's tree, so that an
// update never needs a page.
class Delta {
 public:
  // A trim takes time in proportion to the trims that it overlaps.
  static constexpr std::size_t kTrimCountTarget = 1024;

  // A range that is trimmed or lost.
  struct Trim {
    Key first_key = 0;
    MapEntry entry;           // Without an address.
    Sequence sequence_min{};  // The lowest of `entry` and of the trims that it has replaced.
  };
  struct Insertion {
    Address superseded_address = 0;  // Of the version that lost, or zero if the key had none.
    bool is_first_in_leaf = false;
  };
  template <typename Value>
  using Map = absl::btree_map<Key, Value, std::less<Key>,
                              std::pmr::polymorphic_allocator<std::pair<const Key, Value>>>;

  explicit Delta(std::pmr::memory_resource* memory) : leaves_(memory), trims_(memory) {}
  Delta(const Delta&) = delete;
  Delta& operator=(const Delta&) = delete;
  ~Delta() { remove_some(SIZE_MAX); }

  Insertion add_block(Key key, const Version& version);
  // Adds a version that precedes all others. Returns Insertion::superseded_address.
  Address add_recalled_block(Key key, const MapEntry& entry);
  void add_trim(Key first_key, Key end_key, const MapEntry& entry) {
    insert_trim(end_key, {first_key, entry, entry.sequence});
  }
  // Moves one trim to `destination`. Returns false if there is none.
  bool move_trim_to(Delta& destination);
  // Removes the blocks of the leaf that starts at `first_key`, which must have some.
  void remove_leaf(Key first_key);

  // A key without an update has the default Version.
  Version find_version(Key key) const;
  Run find_run(Key key) const;
  // Returns the lowest updated key that is at least `key`, or kKeyEnd.
  Key find_next_key(Key key) const;
  // Returns a key in the last updated leaf, or zero if there is no update.
  Key get_last_key() const;

  std::size_t get_block_count() const { return block_count_; }
  // Like find_next_key, but ignores trims.
  Key find_next_block_key(Key key) const;
  // Returns null if no block in the leaf of `key` has an update.
  LeafUpdates* find_leaf(Key key) const;
  // Starts to load the leaf after that of `key` into the CPU's cache. Returns its first key, or
  // kKeyEnd.
  Key prefetch_next_leaf(Key key) const;
  // Disjoint ranges by their end key. They do not remove blocks.
  const Map<Trim>& get_trims() const { return trims_; }
  // Whether a block or a trim in the leaf of `key` has an update.
  bool has_update_in_leaf(Key key) const;
  bool has_trim_in_leaf(Key key) const;
  // The repaired blocks that were added since the delta was last empty.
  std::size_t get_repair_count() const { return repair_count_; }
  bool is_empty() const { return leaves_.is_empty() && trims_.empty(); }

  // Removes up to `count_max` leaves and as many trims. Returns how many it removed.
  std::size_t remove_some(std::size_t count_max);

 private:
  LeafUpdates& ensure_leaf(Key key);
  void insert_trim(Key end_key, const Trim& trim);

  RadixMap<LeafUpdates*> leaves_;  // Owned, not empty, and by key / kLeafEntryCount.
  std::size_t block_count_ = 0;
  Map<Trim> trims_;
  std::size_t repair_count_ = 0;
};

}  // namespace keel::store
