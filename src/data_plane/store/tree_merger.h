#pragma once

#include <deque>
#include <optional>

#include "data_plane/store/leaf_prefetcher.h"
#include "data_plane/store/leak_collector.h"

namespace keel::store {

// Does a checkpoint's work on map trees: merges frozen deltas by copy-on-write, and frees garbage.
class TreeMerger {
 public:
  TreeMerger(Components& store, LeakCollector& leak_collector)
      : store_(store), leak_collector_(leak_collector) {}

  void start_checkpoint() {
    has_found_bad_sector_ = false;
    merged_leaf_count_ = 0;
  }
  std::uint64_t get_merged_leaf_count() const { return merged_leaf_count_; }
  // Merges the frozen delta of each layer in the member's image, and empties it. Destroys the
  // deleted layers, or passes them to store.backlogs if they have a backlog.
  Task merge_member(Bucket& bucket, std::size_t member_index);
  // Frees the blocks that a few pages of store.garbage point to.
  Task collect_garbage();
  // Evicts the replaced pages from the cache. Call it once no operation uses an old tree.
  Task evict_replaced_pages();

 private:
  friend class TreeImporter;  // It changes trees with the same steps.

  // `newer_layer` must be merged already. See merge_repaired_leaf.
  Task merge_layer(Layer& layer, Sequence dropped_through, const Layer* newer_layer = nullptr);
  void set_root(Subtree root);
  Task raise_root(Subtree& root, unsigned level);

  bool prune(Subtree& subtree, Key first_key);
  bool can_omit_trims(const Subtree& subtree, Key first_key, Key end_key) const;
  // Sets `page` to the children of `subtree`, with references of its own. `old_page` pins the page
  // of `subtree`, if it has one. If no other tree shared that page, the caller must free or keep
  // it.
  Task copy_page(Subtree& subtree, Key first_key, PageCache::Pin& old_page, Buffer& page,
                 bool& was_exclusive);
  // Waits until `page` has loaded, or has failed for a reason that is not temporary. With
  // `prefetch_key`, it also retries the checkpoint's unreadable leaves from that key of layer_ on,
  // so that their timeouts run concurrently.
  Task wait_for_page(BlockPointer pointer, VolumeId volume_id, PageCache::Pin& page,
                     std::optional<Key> prefetch_key = std::nullopt);
  Task merge_page(Subtree& subtree, Key first_key);
  Task merge_children(InteriorPage& page, unsigned child_level, Key first_key);
  Duration merge_leaf(LeafPage& page, Key first_key);
  Task merge_repaired_leaf(LeafPage& page, Key first_key);
  void discard_corrupt_page(Subtree& subtree, Key first_key);
  void report_loss_to_readers();
  bool unshare_page(const Subtree& subtree, const Buffer& page);
  void replace_block(MapEntry& entry, const MapEntry& replacement);
  void replace_page(Subtree& subtree, Bytes old_page, Buffer page, bool is_admitted = false);

  void add_reference(const MapEntry& entry);
  // Drops one reference, and frees the block if it has none left.
  void release_block(const MapEntry& entry);

  MapEntry write_page(Buffer page, Sequence sequence_max, bool is_admitted = true);
  void free_page(Address address);
  Duration free_garbage_page(const Subtree& subtree, const PageCache::Pin& page);

  Components& store_;
  LeakCollector& leak_collector_;
  LeafPrefetcher prefetcher_{store_};
  std::deque<Address> replaced_pages_;
  // The checkpoint has waited for a page in vain. Writes may wait for it, so it then waits for no
  // garbage page, whose blocks LeakCollector then frees.
  bool has_found_bad_sector_ = false;
  std::uint64_t merged_leaf_count_ = 0;  // By the running checkpoint.
  // Of the member that is being merged.
  Bucket* bucket_ = nullptr;
  std::size_t member_index_ = 0;
  VolumeId volume_id_{};
  bool omits_empty_trims_ = false;
  Member::Image* image_ = nullptr;
  // Of the layer that is being merged.
  Layer* layer_ = nullptr;
  const Layer* newer_layer_ = nullptr;
  const Delta* delta_ = nullptr;
  Sequence dropped_through_{};
  std::uint64_t added_block_count_ = 0;
};

}  // namespace keel::store
