#include "data_plane/store/tree_cursor.h"

namespace keel::store {
namespace {

constexpr std::size_t kReadAheadCountMax = 16;
// Bounds the search for them.
constexpr std::uint64_t kReadAheadParentCountMax = 8;

unsigned get_entry_index(Key key, unsigned page_level) {
  return key % get_span(page_level) >> get_span_bits(page_level - 1);
}

Key get_entry_end_key(Key key, unsigned level) { return (key | (get_span(level) - 1)) + 1; }

}  // namespace

void TreeCursor::prefetch_leaf(Key key) {
  if (key >= get_span(root_.level)) return;
  std::optional<MapEntry> entry = root_.entry;
  for (unsigned level = root_.level; entry && entry->has_address(); --level) {
    if (level == kLeafLevel) {
      leaf_entry_ = *entry;
      leaf_first_key_ = key - key % kLeafEntryCount;
      return cache_->prefetch_page(entry->pointer.address);
    }
    entry = cache_->find_entry(entry->pointer.address, get_entry_index(key, level));
  }
}

std::optional<Run> TreeCursor::find_run(Key key, Sequence sequence_min) {
  if (key >= get_span(root_.level)) return Run{};

  MapEntry entry = root_.entry;
  unsigned level = root_.level;
  if (is_in_page(key)) {
    const bool is_corrupt = !page_.is_loaded();
    has_temporary_error_ |= page_.has_temporary_error();
    entry = is_corrupt ? MapEntry{MapEntry::kLostPointer, page_sequence_} : get_page_entry(key);
    level = is_corrupt ? page_level_ : page_level_ - 1;
  } else if (key - leaf_first_key_ < kLeafEntryCount) {
    entry = leaf_entry_;
    level = kLeafLevel;
  }
  for (; level > 0 && entry.has_address() && entry.sequence >= sequence_min; --level) {
    if (use_ == Use::kLookup) {
      if (level == kLeafLevel) {
        leaf_entry_ = entry;
        leaf_first_key_ = key - key % kLeafEntryCount;
      }
      const unsigned index = get_entry_index(key, level);
      if (const std::optional<MapEntry> child = cache_->find_entry(entry.pointer.address, index)) {
        entry = *child;
        continue;
      }
    }
    PageCache::Pin page = cache_->load_map_page(entry.pointer, volume_id_);
    if (level == kLeafLevel && key < read_ahead_end_key_) read_ahead(key, sequence_min);
    // The next listing passes through the same interior pages.
    if (use_ == Use::kPrefetch || (level > kLeafLevel && key < read_ahead_end_key_))
      page.request_admission();
    page_ = std::move(page);
    page_sequence_ = entry.sequence;
    page_level_ = level;
    page_first_key_ = key & ~(get_span(level) - 1);
    // A scan passes through an interior page many times, but only once at its first key.
    if (use_ == Use::kVerification && key == page_first_key_) cache_->start_verification(page_);
    if (is_waiting()) return std::nullopt;
    entry = get_page_entry(key);
  }
  if (entry.sequence < sequence_min) entry = {};
  return Run{{entry}, get_entry_end_key(key, level)};
}

// page_ is the parent of the leaf of `key`, unless that leaf is the root.
void TreeCursor::read_ahead(Key key, Sequence sequence_min) {
  // More leaves would be dropped before they are used.
  std::size_t count = std::min(kReadAheadCountMax, cache_->get_capacity() / 32);
  const Key end_key = std::min({read_ahead_end_key_, get_span(root_.level),
                                key + kReadAheadParentCountMax * get_span(kLeafLevel + 1)});
  PageCache::Pin later_parent;
  bool lacks_parent = false;
  for (key = get_entry_end_key(key, kLeafLevel); count > 0 && key < end_key;
       key += kLeafEntryCount) {
    const unsigned index = get_entry_index(key, kLeafLevel + 1);
    if (index == 0 && !pin_cached_parent(key, sequence_min, later_parent)) lacks_parent = true;
    if (!is_in_page(key) && (lacks_parent || !later_parent.has_page())) {
      key = get_entry_end_key(key, kLeafLevel + 1) - kLeafEntryCount;
      count -= std::min<std::size_t>(count, lacks_parent ? kReadAheadCountMax / 4 : 0);
      continue;
    }
    const MapEntry& entry =
        (is_in_page(key) ? page_ : later_parent).get<InteriorPage>().entries[index];
    if (!entry.has_address() || entry.sequence < sequence_min) continue;
    // Only the others keep the device busy.
    if (cache_->is_admitted(entry.pointer.address)) continue;
    --count;
    if (key < read_ahead_key_) continue;
    read_ahead_key_ = get_entry_end_key(key, kLeafLevel);
    if (cache_->contains(entry.pointer.address)) continue;
    cache_->load_map_page(entry.pointer, volume_id_);
    ++read_ahead_count_;
  }
}

// Pins the parent of the leaf of `key`, unless it has no version from `sequence_min` on. If a page
// above that leaf is not loaded, starts to load it and returns false.
bool TreeCursor::pin_cached_parent(Key key, Sequence sequence_min, PageCache::Pin& parent) {
  parent = {};
  MapEntry entry = root_.entry;
  unsigned level = root_.level;
  for (; entry.has_address() && entry.sequence >= sequence_min; --level) {
    const auto child = cache_->find_entry(entry.pointer.address, get_entry_index(key, level));
    if (!child) break;
    if (level == kLeafLevel + 1) {
      parent = cache_->load_map_page(entry.pointer, volume_id_);
      return true;
    }
    entry = *child;
  }
  if (!entry.has_address() || entry.sequence < sequence_min) return true;
  if (key >= read_ahead_parent_key_ && !cache_->contains(entry.pointer.address)) {
    read_ahead_parent_key_ = get_entry_end_key(key, level);
    cache_->load_map_page(entry.pointer, volume_id_).request_admission();
    ++read_ahead_count_;
  }
  return false;
}

Key TreeCursor::skip_older(Key key, Sequence sequence_min) const {
  while (is_in_page(key) && get_page_entry(key).sequence < sequence_min) {
    key = get_entry_end_key(key, page_level_ - 1);
  }
  return key;
}

}  // namespace keel::store
