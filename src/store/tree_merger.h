#pragma once

#include <deque>
#include <vector>

#include "store/components.h"

namespace keel::store {

// Does a checkpoint's work on map trees: merges frozen deltas by copy-on-write, and frees garbage.
class TreeMerger {
 public:
  explicit TreeMerger(Components& store) : store_(store) {}

  // Loads the leaves that the members of `bucket` will merge into, several at a time.
  Task prefetch_leaves(Bucket& bucket);
  // Gives `member` a tree that includes its frozen delta, and empties that delta.
  Task merge_member(Member& member, const Member::Snapshot& snapshot);
  // Frees the blocks that a few pages of store.garbage point to.
  Task collect_garbage();
  // Evicts the replaced pages from the cache. Call it once no operation uses an old tree.
  Task evict_replaced_pages();

 private:
  Task advance_prefetches(std::size_t waiting_count_max);
  Task raise_root(Subtree& root, unsigned level);

  bool prune(Subtree& subtree, Key first_key);
  Task merge_page(Subtree& subtree, Key first_key);
  Task merge_children(InteriorPage& page, unsigned child_level, Key first_key);
  Duration merge_leaf(LeafPage& page, Key first_key);
  void replace_block(MapEntry& entry, const MapEntry& replacement);
  void replace_page(Subtree& subtree, Bytes old_page, Buffer page);

  BlockPointer write_page(Buffer page);
  void free_page(Address address);
  Duration free_garbage_page(const Subtree& subtree, const PageCache::Pin& page);

  struct Prefetch {
    TreeCursor cursor;
    Key key;
  };

  Components& store_;
  std::vector<Prefetch> prefetches_;
  std::deque<Address> replaced_pages_;
  // Of the member that is being merged.
  const Delta* delta_ = nullptr;
  const Member::Snapshot* snapshot_ = nullptr;
};

}  // namespace keel::store
