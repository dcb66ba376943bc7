#include "data_plane/store/tree_merger.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "data_plane/store/map_page.h"
#include "data_plane/store/superblock.h"

namespace keel::store {
namespace {

constexpr std::size_t kRemovalBatchSize = 16;
constexpr Sequence kSequenceMax{UINT64_MAX};
constexpr Duration kPageRetryInterval = 250ms;
// A shorter read outage does not justify reading all leaves of a checkpoint twice.
constexpr unsigned kRetryCountBeforeSearch = 4;

// Fills `page` with the children of a subtree that has no page.
void expand_subtree(const Subtree& subtree, const Buffer& page) {
  std::memset(page.get_bytes().data(), 0, kBlockBytes);
  for (MapEntry& entry : get_entries(page, subtree.level)) entry = subtree.entry;
}

}  // namespace

// ---- Merging ----

Task TreeMerger::merge_member(Bucket& bucket, std::size_t member_index) {
  Member& member = *bucket.members[member_index];
  bucket_ = &bucket;
  member_index_ = member_index;
  volume_id_ = member.get_record().volume_id;
  image_ = member.get_image();
  omits_empty_trims_ = store_.omits_empty_trims && member.get_record().role == MemberRole::kReplica;

  for (auto& layer : image_->deleted_layers) {
    if (layer->has_forks() || layer->get_backlog() != nullptr)
      co_await merge_layer(*layer, image_->dropped_through);
    if (layer->get_backlog() == nullptr) {
      co_await merge_layer(*layer, kSequenceMax);
    } else {
      layer->get_backlog()->is_deleted = true;
      store_.backlogs.deleted_layers.push_back(std::move(layer));
    }
  }
  image_->deleted_layers.clear();
  if (image_->has_new_repair) {
    // A repair also proceeds from the newest layer to the oldest.
    const Layer* newer_layer = nullptr;
    for (auto frozen = image_->layers.rbegin(); frozen != image_->layers.rend(); ++frozen) {
      co_await merge_layer(*frozen->layer, image_->dropped_through, newer_layer);
      newer_layer = frozen->layer;
    }
    co_return;
  }
  for (const LayerList::FrozenLayer& frozen : image_->layers) {
    co_await merge_layer(*frozen.layer, image_->dropped_through);
  }
}

Task TreeMerger::merge_layer(Layer& layer, Sequence dropped_through, const Layer* newer_layer) {
  // A base in another member is a replica's, like its fork, so neither drops anything.
  if (Layer* const base = layer.get_base()) co_await merge_layer(*base, image_->dropped_through);
  layer.join_checkpoint();
  if (layer.get_base() != nullptr) {
    layer.release_frozen_paths();  // All its updates are deferred.
    co_return;
  }
  Delta& delta = layer.get_frozen_delta();
  layer_ = &layer;
  newer_layer_ = newer_layer;
  delta_ = &delta;
  dropped_through_ = dropped_through;
  added_block_count_ = 0;

  Subtree root = layer.get_root();
  const unsigned level = get_root_level(delta.get_last_key());
  if (root.level < level) co_await raise_root(root, level);
  if (prune(root, 0)) co_await merge_page(root, 0);
  set_root(root);
  co_await store_.runner.charge(kLookupCost);

  // Lookups may still see the rest of the delta: each of its versions is in the tree or loses.
  while (!delta.is_empty()) {
    co_await store_.runner.charge(8 * delta.remove_some(kRemovalBatchSize) * kItemCost);
  }
}

void TreeMerger::set_root(Subtree root) {
  if (root.entry.sequence == Sequence{} && !root.entry.has_address()) root = {};
  for (std::size_t count = layer_->set_root(root, added_block_count_); count > 0; --count) {
    add_reference(root.entry);
  }
}

Task TreeMerger::raise_root(Subtree& root, unsigned level) {
  for (; root.level < level; ++root.level) {
    if (root.entry.sequence == Sequence{} && !root.entry.has_address()) continue;
    Buffer page = store_.buffer_pool.allocate(1);
    get_page<InteriorPage>(page) = {
        .entries = {root.entry}, .block_counts = {root.block_count}, .reserved = {}};
    root.entry = write_page(std::move(page), root.entry.sequence);
    co_await store_.runner.charge(kPageCost);
  }
}

// Applies the drop and the trim that cover all of `subtree`, without reading it. Returns whether
// its page must be merged too.
bool TreeMerger::prune(Subtree& subtree, Key first_key) {
  const auto replace_with_trim = [&](const MapEntry& entry) {
    store_.release_subtree(subtree);
    subtree = {.entry = entry, .level = subtree.level};
  };
  const Key end_key = std::min(first_key + get_span(subtree.level), kKeyEnd);
  if (subtree.entry.sequence <= dropped_through_) replace_with_trim({});

  bool has_trim = false;
  if (const auto found = delta_->get_trims().upper_bound(first_key);
      found != delta_->get_trims().end() && found->second.first_key < end_key) {
    const auto [trim_end_key, trim] = *found;
    has_trim = true;
    if (trim.first_key <= first_key && trim_end_key >= end_key) {
      const bool is_dropped = trim.entry.sequence <= dropped_through_;
      if (!is_dropped && Version{trim.entry}.supersedes(subtree.entry))
        replace_with_trim(trim.entry);
      has_trim = !is_dropped && subtree.entry.has_address();
    }
  }
  const bool has_block = delta_->find_next_block_key(first_key) < end_key;
  if (has_trim && !has_block && can_omit_trims(subtree, first_key, end_key)) return false;
  return has_block || has_trim || (image_->has_new_drop && subtree.entry.has_address());
}

// A trim needs no pages where it changes no block. Every earlier write there is then below another
// trim, which a stale replica copies instead. That does not hold for a witness or for a trim from a
// sync, which may have missed those writes, nor for a trim that has replaced such a trim.
bool TreeMerger::can_omit_trims(const Subtree& subtree, Key first_key, Key end_key) const {
  if (!omits_empty_trims_ || subtree.entry.has_address() || subtree.entry.is_lost()) return false;
  const auto& trims = delta_->get_trims();
  for (auto trim = trims.upper_bound(first_key);
       trim != trims.end() && trim->second.first_key < end_key; ++trim) {
    if (trim->second.sequence_min <= layer_->merged_through) return false;
  }
  return true;
}

Task TreeMerger::wait_for_page(BlockPointer pointer, VolumeId volume_id, PageCache::Pin& page,
                               std::optional<Key> prefetch_key) {
  unsigned retry_count = 0;
  while (true) {
    // This task is the checkpoint, which has not changed store_.superblock yet.
    if (store_.io_queue.has_outage_timed_out()) co_await rewrite_superblocks(store_);
    if (page.is_loading()) {
      co_await store_.runner.wait();
      continue;
    }
    if (!page.has_temporary_error()) break;
    store_.page_retry_start = std::min(store_.page_retry_start, store_.io_queue.get_time());
    // Without a readable superblock, the page's error would count as temporary for ever.
    if (store_.io_queue.has_unreadable_superblocks(store_.page_retry_start))
      co_await write_superblock(store_);
    const TimePoint retry_time = store_.io_queue.get_time() + kPageRetryInterval;
    while (store_.io_queue.get_time() < retry_time) co_await store_.runner.wait_until(retry_time);
    page = store_.cache.load_map_page(pointer, volume_id);
    if (!prefetch_key || ++retry_count < kRetryCountBeforeSearch) continue;
    if (retry_count == kRetryCountBeforeSearch) {
      co_await prefetcher_.find_unreadable_leaves(*layer_, *prefetch_key, volume_id_);
    } else {
      co_await prefetcher_.retry_unreadable_leaves();
    }
  }
  if (std::exchange(store_.page_retry_start, kNever) != kNever && !page.is_loaded())
    has_found_bad_sector_ = true;
}

Task TreeMerger::copy_page(Subtree& subtree, Key first_key, PageCache::Pin& old_page, Buffer& page,
                           bool& was_exclusive) {
  if (old_page.has_page() && !old_page.is_loaded())
    co_await wait_for_page(subtree.entry.pointer, volume_id_, old_page);
  if (old_page.has_page() && !old_page.is_loaded()) {
    old_page = {};
    discard_corrupt_page(subtree, first_key);
  }
  if (old_page.has_page()) {
    page = store_.buffer_pool.copy(old_page.get_bytes());
    was_exclusive = !unshare_page(subtree, page);
    if (!was_exclusive) co_await store_.runner.charge(kLeafEntryCount * kItemCost);
  } else {
    page = store_.buffer_pool.allocate(1);
    was_exclusive = false;
    expand_subtree(subtree, page);
  }
}

Task TreeMerger::merge_page(Subtree& subtree, Key first_key) {
  PageCache::Pin old_page;
  if (subtree.entry.has_address()) {
    old_page = store_.cache.load_map_page(subtree.entry.pointer, volume_id_);
    if (old_page.is_loading())
      co_await prefetcher_.load_leaves(*layer_, first_key, *bucket_, member_index_);
    if (!old_page.is_loaded())
      co_await wait_for_page(subtree.entry.pointer, volume_id_, old_page, first_key);
  }
  Buffer page;
  bool was_exclusive = false;
  co_await copy_page(subtree, first_key, old_page, page, was_exclusive);
  const bool is_admitted =
      subtree.level > kLeafLevel || (old_page.has_page() && old_page.is_admitted());
  if (!was_exclusive) old_page = {};

  Duration cost = kPageCost;
  if (subtree.level == kLeafLevel) ++merged_leaf_count_;
  if (subtree.level == kLeafLevel && newer_layer_ != nullptr) {
    co_await merge_repaired_leaf(get_page<LeafPage>(page), first_key);
  } else if (subtree.level == kLeafLevel) {
    cost += merge_leaf(get_page<LeafPage>(page), first_key);
  } else {
    co_await merge_children(get_page<InteriorPage>(page), subtree.level - 1, first_key);
  }

  while (store_.cache.is_write_queue_full()) co_await store_.runner.wait();
  const Address old_address = subtree.entry.pointer.address;
  replace_page(subtree, old_page.has_page() ? old_page.get_bytes() : Bytes{}, std::move(page),
               is_admitted);
  // Only the merge has used the old page, so it need not displace another. Readers still reach it
  // through the layer's old root, so it must stay until the device has it.
  if (was_exclusive && !is_admitted && subtree.entry.pointer.address != old_address &&
      !store_.cache.is_unwritten(old_address)) {
    old_page = {};
    store_.cache.evict(old_address);
  }
  co_await store_.runner.charge(cost);
}

Task TreeMerger::merge_children(InteriorPage& page, unsigned child_level, Key first_key) {
  const unsigned span_bits = get_span_bits(child_level);
  for (std::uint64_t index = 0; index < kInteriorEntryCount; ++index) {
    if (!image_->has_new_drop) {
      const Key next_key = delta_->find_next_key(first_key + (index << span_bits));
      index = (next_key - first_key) >> span_bits;
      if (next_key == kKeyEnd || index >= kInteriorEntryCount) break;
    }
    const Key child_key = first_key + (index << span_bits);
    Subtree child{page.entries[index], page.block_counts[index], child_level};
    if (prune(child, child_key)) co_await merge_page(child, child_key);
    page.entries[index] = child.entry;
    page.block_counts[index] = child.block_count;
    co_await store_.runner.charge(kLookupCost);
  }
}

// Returns the estimated CPU time.
Duration TreeMerger::merge_leaf(LeafPage& page, Key first_key) {
  const Key end_key = first_key + kLeafEntryCount;
  const Sequence dropped_through = dropped_through_;
  std::size_t item_count = 0;
  if (image_->has_new_drop) {
    for (MapEntry& entry : page.entries) {
      if (entry.sequence <= dropped_through) replace_block(entry, {});
    }
    item_count += kLeafEntryCount / 2;
  }

  const auto& trims = delta_->get_trims();
  for (auto trim = trims.upper_bound(first_key);
       trim != trims.end() && trim->second.first_key < end_key; ++trim) {
    const Version version{trim->second.entry};
    if (version.entry.sequence <= dropped_through) continue;
    const Key trim_end_key = std::min(trim->first, end_key);
    for (Key key = std::max(trim->second.first_key, first_key); key < trim_end_key; ++key) {
      MapEntry& entry = page.entries[key - first_key];
      if (version.supersedes(entry)) replace_block(entry, version.entry);
      ++item_count;
    }
  }

  const LeafUpdates* const leaf = delta_->find_leaf(first_key);
  if (leaf == nullptr) return item_count * kItemCost;
  for (Key key = leaf->find_next_key(first_key); key < end_key;
       key = key + 1 < end_key ? leaf->find_next_key(key + 1) : end_key) {
    store_.reference_counts.prefetch_counts({&page.entries[key - first_key], 1},
                                            /*includes_mapped_bits=*/true);
  }
  for (const Version& version : leaf->get_versions())
    store_.reference_counts.prefetch_counts({&version.entry, 1}, /*includes_mapped_bits=*/true);
  Key key = first_key;
  for (const Version& version : leaf->get_versions()) {
    key = leaf->find_next_key(key);
    MapEntry& entry = page.entries[key++ - first_key];
    item_count += 2;
    if (version.entry.sequence > dropped_through && version.supersedes(entry)) {
      replace_block(entry, version.entry);
    } else {
      store_.allocator.retire(version.entry.pointer.address);
    }
  }
  return item_count * kItemCost;
}

// Like merge_leaf. A repair gives each layer that shared a corrupt block or a lost page its own
// copy. This frees the copies that equal another copy in newer_layer_'s tree.
Task TreeMerger::merge_repaired_leaf(LeafPage& page, Key first_key) {
  const LeafPage old_page = page;
  Duration cost = merge_leaf(page, first_key) + kLeafEntryCount * kItemCost;

  TreeCursor cursor(store_.cache, newer_layer_->get_root(), volume_id_);
  for (unsigned index = 0; index < kLeafEntryCount; ++index) {
    MapEntry& entry = page.entries[index];
    const MapEntry& old_entry = old_page.entries[index];
    // Any other new block is a write, of which the newer layer has no copy of its own.
    const bool is_repaired = entry.has_address() && entry != old_entry &&
                             (old_entry.is_lost() || entry.sequence == old_entry.sequence);
    if (!is_repaired) continue;
    std::optional<Run> run;
    while (cursor.is_waiting() || !(run = cursor.find_run(first_key + index, Sequence{})))
      co_await store_.runner.wait();
    const MapEntry& newer = run->version.entry;
    if (newer.has_address() && newer != old_entry && newer.sequence == entry.sequence &&
        newer.pointer.checksum == entry.pointer.checksum) {
      add_reference(newer);
      release_block(std::exchange(entry, newer));
    }
    cost += 2 * kItemCost;
  }
  co_await store_.runner.charge(cost);
}

// The page's references are unknown, so the blocks below it are left to the LeakCollector.
void TreeMerger::discard_corrupt_page(Subtree& subtree, Key first_key) {
  store_.member_context.lost_ranges.push_back(
      {bucket_->members[member_index_]->get_record().member_id, first_key,
       std::min(first_key + get_span(subtree.level), kStripeBlockCountMax),
       subtree.entry.sequence});
  const Address address = subtree.entry.pointer.address;
  if (!store_.reference_counts.drop_shared_reference(address)) {
    free_page(address);
    store_.note_leak();
  }
  subtree.entry.pointer = MapEntry::kLostPointer;
  layer_->has_repairs = layer_->may_have_lost_blocks = true;
  report_loss_to_readers();
}

// Copies the last lost range for the other members that have layer_, or will get its tree.
void TreeMerger::report_loss_to_readers() {
  std::vector<LostRange>& ranges = store_.member_context.lost_ranges;
  LostRange range = ranges.back();
  std::set<MemberId> member_ids;
  layer_->list_readers(member_ids);
  member_ids.erase(range.member_id);
  for (const MemberId member_id : member_ids) {
    range.member_id = member_id;
    ranges.push_back(range);
  }
}

// If another tree shares the page of `subtree`, leaves it to that tree, gives its copy `page`
// references of its own, and returns true.
bool TreeMerger::unshare_page(const Subtree& subtree, const Buffer& page) {
  if (!store_.reference_counts.drop_shared_reference(subtree.entry.pointer.address)) return false;
  store_.reference_counts.prefetch_counts(get_entries(page, subtree.level),
                                          /*includes_mapped_bits=*/false);
  for (const MapEntry& entry : get_entries(page, subtree.level)) add_reference(entry);
  return true;
}

void TreeMerger::replace_block(MapEntry& entry, const MapEntry& replacement) {
  release_block(entry);
  if (replacement.has_address()) {
    store_.reference_counts.set_mapped(replacement.pointer.address);
    if (!entry.has_address() || entry.sequence <= layer_->previous_sequence) ++added_block_count_;
  }
  entry = replacement;
}

// Points `subtree` to `page`, or to no page if that is one trimmed or lost range.
void TreeMerger::replace_page(Subtree& subtree, Bytes old_page, Buffer page, bool is_admitted) {
  if (!old_page.empty()) {
    if (std::memcmp(old_page.data(), page.get_bytes().data(), kBlockBytes) == 0) return;
    free_page(subtree.entry.pointer.address);
  }

  const std::span<const MapEntry> entries = get_entries(page, subtree.level);
  Sequence sequence_max{};
  std::uint64_t address_count = 0;
  for (const MapEntry& entry : entries) {
    sequence_max = std::max(sequence_max, entry.sequence);
    address_count += entry.has_address() ? 1 : 0;
  }
  subtree.block_count = address_count;
  if (subtree.level > kLeafLevel) {
    const auto& counts = get_page<InteriorPage>(page).block_counts;
    subtree.block_count = std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
  }
  const bool is_uniform =
      address_count == 0 && std::ranges::count(entries, entries.front()) == std::ssize(entries);
  subtree.entry =
      is_uniform ? entries.front() : write_page(std::move(page), sequence_max, is_admitted);
}

void TreeMerger::add_reference(const MapEntry& entry) {
  if (entry.has_address()) store_.reference_counts.add_shared_reference(entry.pointer.address);
}

void TreeMerger::release_block(const MapEntry& entry) {
  const Address address = entry.pointer.address;
  if (!entry.has_address() || store_.reference_counts.drop_shared_reference(address)) return;
  store_.reference_counts.clear_mapped(address);
  store_.allocator.retire(address);
}

MapEntry TreeMerger::write_page(Buffer page, Sequence sequence_max, bool is_admitted) {
  // A listing of what the layer adds to the previous one would not reach this page.
  layer_->has_repairs |= sequence_max <= layer_->previous_sequence;
  const Address address = store_.allocator.allocate();
  store_.reference_counts.set_mapped(address);
  store_.allocator.adjust_map_page_count(1);
  return {store_.cache.write(address, std::move(page), volume_id_, is_admitted), sequence_max};
}

void TreeMerger::free_page(Address address) {
  store_.reference_counts.clear_mapped(address);
  if (!leak_collector_.retain_page(address)) store_.allocator.retire(address);
  store_.allocator.adjust_map_page_count(-1);
  replaced_pages_.push_back(address);
}

Task TreeMerger::evict_replaced_pages() {
  for (; !replaced_pages_.empty(); replaced_pages_.pop_back()) {
    store_.cache.evict(replaced_pages_.back());
    co_await store_.runner.charge(kLookupCost);
  }
}

// ---- Garbage ----

Task TreeMerger::collect_garbage() {
  std::array<Subtree, kPageLoadCountMax> subtrees;
  std::array<PageCache::Pin, kPageLoadCountMax> pages;
  const std::size_t count = std::min(kPageLoadCountMax, store_.garbage.size());
  for (std::size_t index = 0; index < count; ++index) {
    // Depth first, which keeps the list short.
    subtrees[index] = store_.garbage.back();
    store_.garbage.pop_back();
    pages[index] = store_.cache.load_map_page(subtrees[index].entry.pointer, VolumeId{});
  }
  for (std::size_t index = 0; index < count; ++index) {
    while (pages[index].is_loading()) co_await store_.runner.wait();
    if (!pages[index].is_loaded() && !has_found_bad_sector_)
      co_await wait_for_page(subtrees[index].entry.pointer, VolumeId{}, pages[index]);
    const Duration cost = free_garbage_page(subtrees[index], pages[index]);
    co_await store_.runner.charge(cost);
  }
}

// Returns the estimated CPU time.
Duration TreeMerger::free_garbage_page(const Subtree& subtree, const PageCache::Pin& page) {
  free_page(subtree.entry.pointer.address);
  if (!page.is_loaded()) {
    store_.note_leak();
    return kItemCost;
  }
  if (subtree.level == kLeafLevel) {
    store_.reference_counts.prefetch_counts(page.get<LeafPage>().entries,
                                            /*includes_mapped_bits=*/false);
    for (const MapEntry& entry : page.get<LeafPage>().entries) release_block(entry);
    return kLeafEntryCount * kItemCost;
  }
  for (const MapEntry& entry : page.get<InteriorPage>().entries) {
    store_.release_subtree({.entry = entry, .level = subtree.level - 1});
  }
  return kPageCost;
}

}  // namespace keel::store
