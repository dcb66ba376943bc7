#include "data_plane/store/tree_cursor.h"

namespace keel::store {
namespace {

constexpr std::size_t kReadAheadCountMax = 16;

Key get_entry_end_key(Key key, unsigned level) { return (key | (get_span(level) - 1)) + 1; }

}  // namespace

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
      const unsigned index = key % get_span(level) >> get_span_bits(level - 1);
      if (const std::optional<MapEntry> child = cache_->find_entry(entry.pointer.address, index)) {
        entry = *child;
        continue;
      }
    }
    PageCache::Pin page = cache_->load_map_page(entry.pointer, volume_id_);
    if (level == kLeafLevel && key < read_ahead_end_key_) read_ahead(key, sequence_min);
    if (use_ == Use::kPrefetch) page.request_admission();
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
  for (key += kLeafEntryCount; count > 0 && key < read_ahead_end_key_ && is_in_page(key);
       key += kLeafEntryCount) {
    const MapEntry& entry = get_page_entry(key);
    if (!entry.has_address() || entry.sequence < sequence_min) continue;
    --count;
    if (key < read_ahead_key_) continue;
    read_ahead_key_ = get_entry_end_key(key, kLeafLevel);
    if (cache_->contains(entry.pointer.address)) continue;
    cache_->load_map_page(entry.pointer, volume_id_);
    ++read_ahead_count_;
  }
}

Key TreeCursor::skip_older(Key key, Sequence sequence_min) const {
  while (is_in_page(key) && get_page_entry(key).sequence < sequence_min) {
    key = get_entry_end_key(key, page_level_ - 1);
  }
  return key;
}

}  // namespace keel::store
