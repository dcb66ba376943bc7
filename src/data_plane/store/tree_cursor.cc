#include "data_plane/store/tree_cursor.h"

namespace keel::store {
namespace {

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
  }
  for (; level > 0 && entry.has_address() && entry.sequence >= sequence_min; --level) {
    page_ = cache_->load_map_page(entry.pointer, volume_id_);
    page_sequence_ = entry.sequence;
    page_level_ = level;
    page_first_key_ = key & ~(get_span(level) - 1);
    // A scan passes through an interior page many times, but only once at its first key.
    if (verifies_cached_pages_ && key == page_first_key_) cache_->start_verification(page_);
    if (is_waiting()) return std::nullopt;
    entry = get_page_entry(key);
  }
  if (entry.sequence < sequence_min) entry = {};
  return Run{{entry}, get_entry_end_key(key, level)};
}

Key TreeCursor::skip_older(Key key, Sequence sequence_min) const {
  while (is_in_page(key) && get_page_entry(key).sequence < sequence_min) {
    key = get_entry_end_key(key, page_level_ - 1);
  }
  return key;
}

}  // namespace keel::store
