#include "data_plane/store/reference_counts.h"

#include "common/base/prefetch.h"
#include "data_plane/store/failure.h"
#include "data_plane/store/map_page.h"

namespace keel::store {

ReferenceCounts::Page& ReferenceCounts::get_page(std::size_t region_index, unsigned plane) {
  if (region_index >= regions_.size()) regions_.resize(region_index + 1);
  Region& region = regions_[region_index];
  for (; plane >= region.size(); ++page_count_) region.emplace_back();
  return region[plane];
}

void ReferenceCounts::set_mapped(Address address) {
  if (!test_bit(get_page(address / kRegionBlockCount, 0), address)) invert_bit(address, 0);
}

void ReferenceCounts::clear_mapped(Address address) {
  const std::size_t index = address / kRegionBlockCount;
  if (index >= regions_.size() || !test_bit(get_page(index, 0), address)) {
    throw make_damage("a map points to address={}, which is not allocated to it", address);
  }
  invert_bit(address, 0);
}

void ReferenceCounts::add_shared_reference(Address address) {
  const std::size_t index = address / kRegionBlockCount;
  if (index >= regions_.size()) {
    throw make_damage("a map points to address={}, beyond all mapped blocks", address);
  }
  unsigned plane = 1;
  while (plane < kPlaneCount && test_bit(get_page(index, plane), address)) ++plane;
  if (plane == kPlaneCount) return;
  for (; plane > 0; --plane) invert_bit(address, plane);
}

bool ReferenceCounts::drop_shared_reference(Address address) {
  if (address / kRegionBlockCount >= regions_.size()) return false;
  const Region& region = regions_[address / kRegionBlockCount];
  const auto has_bit = [address](const Page& page) { return test_bit(page, address); };
  unsigned plane = 1;
  while (plane < region.size() && !has_bit(region[plane])) ++plane;
  if (plane >= region.size()) return false;
  if (region.size() == kPlaneCount && std::all_of(region.begin() + 1, region.end(), has_bit))
    return true;
  for (; plane > 0; --plane) invert_bit(address, plane);
  return true;
}

void ReferenceCounts::prefetch_counts(std::span<const MapEntry> entries,
                                      bool includes_mapped_bits) const {
  for (const MapEntry& entry : entries) {
    const std::size_t index = entry.pointer.address / kRegionBlockCount;
    if (index < regions_.size()) prefetch_bytes(&regions_[index], sizeof(Region));
  }
  for (const MapEntry& entry : entries) {
    const Address address = entry.pointer.address;
    if (address / kRegionBlockCount >= regions_.size()) continue;
    const Region& region = regions_[address / kRegionBlockCount];
    for (std::size_t plane = includes_mapped_bits ? 0 : 1; plane < region.size(); ++plane) {
      if (region[plane].bits != nullptr)
        __builtin_prefetch(&get_word(*region[plane].bits, address));
    }
  }
}

void ReferenceCounts::invert_bit(Address address, unsigned plane) {
  Page& page = regions_[address / kRegionBlockCount][plane];
  if (page.bits == nullptr) page.bits = arena_.create_object<Bitmap>();
  store::invert_bit(*page.bits, address);
  if (!page.is_dirty()) mark_dirty(page, journal_.get_open_run_index());

  ++inversions_.count;
  InversionPage*& open_page = open_pages_[plane];
  if (open_page == nullptr || open_page->count == open_page->addresses.size()) {
    inversions_.is_incomplete |= inversions_.pages.size() >= page_count_;
    if (inversions_.is_incomplete) return;
    open_page =
        &store::get_page<InversionPage>(inversions_.pages.emplace_back(buffer_pool_.allocate(1)));
    *open_page = {.plane = plane};
  }
  open_page->addresses[open_page->count++] = address;
}

void ReferenceCounts::mark_dirty(Page& page, RunIndex first_unsaved_run) {
  page.first_unsaved_run = first_unsaved_run;
  ++journal_.get_run(first_unsaved_run).reference_count;
  ++dirty_page_count_;
}

void ReferenceCounts::mark_saved(Page& page) {
  page.must_save = false;
  if (!page.is_dirty()) return;
  --journal_.get_run(std::exchange(page.first_unsaved_run, kNoRun)).reference_count;
  --dirty_page_count_;
}

ReferenceCounts::Inversions ReferenceCounts::take_inversions() {
  open_pages_ = {};
  peak_inversion_bytes_ =
      std::max<std::uint64_t>(peak_inversion_bytes_, inversions_.pages.size() * kBlockBytes);
  return std::exchange(inversions_, {});
}

}  // namespace keel::store
