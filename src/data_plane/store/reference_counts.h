#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <vector>

#include "common/base/buffer_pool.h"
#include "data_plane/store/arena.h"
#include "data_plane/store/journal.h"

namespace keel::store {

// Counts the references to each block. A reference is an entry in a map page, the root of a layer,
// or garbage, so sharing a whole tree raises one count. Only checkpoints change the counts.
//
// They are stored as *planes* of one bit for each block. Plane 0 tells whether the block is
// *mapped*: it has a reference. The others are the binary digits of its *share count*, the number
// of further references. A count that reaches the maximum stays there, and its block is never
// freed.
class ReferenceCounts {
 public:
  static constexpr RunIndex kNoRun = UINT64_MAX;

  // One plane of one region.
  struct Page {
    bool is_dirty() const { return first_unsaved_run != kNoRun; }

    Bitmap* bits = nullptr;  // May be null if all are zero.
    BlockPointer pointer;
    // `bits` is the page at `pointer` with the inversions of the runs from this one on, to which it
    // holds a reference.
    RunIndex first_unsaved_run = kNoRun;
    bool must_save = false;  // The next checkpoint saves it.
  };
  using Region = absl::InlinedVector<Page, 2>;  // By plane.

  ReferenceCounts(BufferPool& buffer_pool, Arena& arena)
      : buffer_pool_(buffer_pool), arena_(arena), regions_(&arena) {}

  // Does nothing if the block is mapped.
  void set_mapped(Address address);
  // Throws a Failure unless the block is mapped.
  void clear_mapped(Address address);
  void add_shared_reference(Address address);
  // Returns false, and changes nothing, if the caller holds the only reference.
  bool drop_shared_reference(Address address);
  // Starts to load the counts of the blocks of `entries` into the CPU's cache.
  void prefetch_counts(std::span<const MapEntry> entries, bool includes_mapped_bits) const;

  std::size_t get_region_count() const { return regions_.size(); }
  Region& get_region(std::size_t index) { return regions_[index]; }
  // Adds the page if it is missing.
  Page& get_page(std::size_t region_index, unsigned plane);
  std::uint64_t get_page_count() const { return page_count_; }
  std::uint64_t get_dirty_page_count() const { return dirty_page_count_; }
  void mark_dirty(Page& page, RunIndex first_unsaved_run);
  void mark_saved(Page& page);

  Journal& get_journal() { return journal_; }
  const Journal& get_journal() const { return journal_; }
  // The inversions since the last call.
  struct Inversions {
    std::vector<Buffer> pages;  // Each is an InversionPage.
    std::uint64_t count = 0;
    bool is_incomplete = false;  // It is cheaper to save all pages, so `pages` lacks some.
  };
  Inversions take_inversions();
  // The most memory that they have taken, which the buffer pool keeps.
  std::uint64_t get_peak_inversion_bytes() const { return peak_inversion_bytes_; }

 private:
  static bool test_bit(const Page& page, Address address) {
    return page.bits != nullptr && store::test_bit(*page.bits, address);
  }
  void invert_bit(Address address, unsigned plane);

  BufferPool& buffer_pool_;
  Arena& arena_;
  std::pmr::vector<Region> regions_;
  std::uint64_t page_count_ = 0;
  std::uint64_t dirty_page_count_ = 0;
  Journal journal_;
  Inversions inversions_;
  std::uint64_t peak_inversion_bytes_ = 0;
  std::array<InversionPage*, kPlaneCount> open_pages_{};  // In inversions_, by plane.
};

}  // namespace keel::store
