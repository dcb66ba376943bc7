#pragma once

#include <array>
#include <memory>
#include <vector>

#include "data_plane/store/format.h"

namespace keel::store {

// Counts the references to each mapped block beyond the first. A reference is an entry in a map
// page or the root of a layer, so sharing a whole tree raises one count. Like the mapped bits, the
// counts change only in checkpoints.
class ShareCounts {
 public:
  // A count that reaches the maximum stays there, and its block is never freed.
  using Count = std::uint16_t;
  static constexpr std::uint32_t kPageEntryCount = kBlockBytes / sizeof(Count);
  using Counts = std::array<Count, kPageEntryCount>;

  struct Page {
    std::unique_ptr<Counts> counts;  // Null if all are zero.
    BlockPointer pointer;
    bool is_dirty = false;  // `counts` differs from the page at `pointer`.
  };

  void add_reference(Address address) {
    Page& page = get_page(address / kPageEntryCount);
    if (!page.counts) page.counts = std::make_unique<Counts>();
    Count& count = (*page.counts)[address % kPageEntryCount];
    if (count != kCountMax) ++count;
    page.is_dirty = true;
  }

  // Returns false, and changes nothing, if the caller holds the only reference.
  bool drop_shared_reference(Address address) {
    const std::size_t index = address / kPageEntryCount;
    if (index >= pages_.size() || !pages_[index].counts) return false;
    Count& count = (*pages_[index].counts)[address % kPageEntryCount];
    if (count == 0) return false;
    if (count != kCountMax) --count;
    pages_[index].is_dirty = true;
    return true;
  }

  std::size_t get_page_count() const { return pages_.size(); }
  Page& get_page(std::size_t index) {
    if (index >= pages_.size()) pages_.resize(index + 1);
    return pages_[index];
  }

 private:
  static constexpr Count kCountMax = UINT16_MAX;

  std::vector<Page> pages_;
};

}  // namespace keel::store
