#pragma once

#include <optional>

#include "data_plane/store/delta.h"
#include "data_plane/store/page_cache.h"

namespace keel::store {

// Looks up keys in one version of a map's tree, whose pages the caller keeps from being reused. It
// pins the page that it last reached, so it makes progress however small the cache is.
class TreeCursor {
 public:
  enum class Use : std::uint8_t {
    kLookup,        // It reads single entries of cached pages, without decoding those.
    kPrefetch,      // The pages that it loads stay cached.
    kScan,          // It asks for ascending keys.
    kVerification,  // A scan that also has the cache verify the pages that begin in its range.
  };

  TreeCursor(PageCache& cache, const Subtree& root, VolumeId volume_id, Use use = Use::kScan)
      : cache_(&cache), root_(root), volume_id_(volume_id), use_(use) {}

  // Has a scan also load the next few leaves below `end_key` that it will need.
  void enable_read_ahead(Key end_key) { read_ahead_end_key_ = end_key; }
  std::uint32_t get_read_ahead_count() const { return read_ahead_count_; }

  // Has a lookup pass the cached interior pages above `key`, and start to load what it needs for
  // the leaf into the CPU's cache. The caller's next cache miss then overlaps with that one.
  void prefetch_leaf(Key key);

  // Returns the run at `key`, or nothing if a page must load first: then call it again, with the
  // same arguments, once !is_waiting(). Versions below `sequence_min` read as never written, which
  // spares their pages. The keys of a corrupt page read as lost.
  std::optional<Run> find_run(Key key, Sequence sequence_min);

  bool is_waiting() const {
    return page_.has_page() &&
           (page_.is_loading() || (use_ == Use::kVerification && page_.is_verifying()));
  }

  // Whether the run that find_run() returned for `key` is lost because its page did not load.
  bool is_in_corrupt_page(Key key) const { return is_in_page(key) && !page_.is_loaded(); }
  // Whether any run so far was lost because of a read error that may be temporary.
  bool has_temporary_error() const { return has_temporary_error_; }

  // Returns the lowest key from `key` on that the current page does not show to be below
  // `sequence_min`. Requires !is_waiting().
  Key skip_older(Key key, Sequence sequence_min) const;

 private:
  bool is_in_page(Key key) const {
    return page_.has_page() && key - page_first_key_ < get_span(page_level_);
  }
  void read_ahead(Key key, Sequence sequence_min);
  bool pin_cached_parent(Key key, Sequence sequence_min, PageCache::Pin& parent);
  const MapEntry& get_page_entry(Key key) const {
    // The entries come first in both kinds of page.
    return page_.get<LeafPage>().entries[(key - page_first_key_) >> get_span_bits(page_level_ - 1)];
  }

  PageCache* cache_;
  Subtree root_;
  VolumeId volume_id_;
  Use use_;
  bool has_temporary_error_ = false;
  PageCache::Pin page_;
  Sequence page_sequence_{};
  unsigned page_level_ = 0;
  Key page_first_key_ = 0;
  // The last leaf that a lookup passed through.
  MapEntry leaf_entry_;
  Key leaf_first_key_ = kKeyEnd;
  Key read_ahead_key_ = 0;         // The leaves below it have been requested.
  Key read_ahead_parent_key_ = 0;  // The same for the interior pages.
  Key read_ahead_end_key_ = 0;
  std::uint32_t read_ahead_count_ = 0;
};

}  // namespace keel::store
