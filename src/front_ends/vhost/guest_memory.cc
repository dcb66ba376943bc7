#include "front_ends/vhost/guest_memory.h"

namespace keel::vhost {

void GuestMemory::set_regions(std::vector<Region> regions) {
  regions_ = std::move(regions);
  if (marking_position_) start_marking_all_pages();
}

void GuestMemory::set_dirty_log(Mapping dirty_log) {
  dirty_log_ = std::move(dirty_log);
  if (marking_position_) start_marking_all_pages();
}

void GuestMemory::mark_next_pages() {
  constexpr std::uint64_t kStepBytes = 8 << 20;
  auto& [region_index, offset_bytes] = marking_position_.value();
  const RegionDescription& region = regions_[region_index].description;
  mark_dirty(region.guest_address + offset_bytes,
             std::min(kStepBytes, region.size_bytes - offset_bytes));
  offset_bytes += kStepBytes;
  if (offset_bytes < region.size_bytes) return;
  offset_bytes = 0;
  if (++region_index == regions_.size()) marking_position_.reset();
}

void GuestMemory::mark_dirty(std::uint64_t guest_address, std::uint64_t size_bytes) const {
  constexpr std::uint64_t kPageBytes = 4096;
  if (!is_logging_ || size_bytes == 0) return;
  const MutableBytes log = dirty_log_.get_bytes();
  const std::uint64_t last_page = (guest_address + size_bytes - 1) / kPageBytes;
  for (auto page = guest_address / kPageBytes; page <= last_page && page / 8 < log.size(); ++page) {
    std::atomic_ref{reinterpret_cast<std::uint8_t&>(log[page / 8])}.fetch_or(1U << (page % 8));
  }
}

}  // namespace keel::vhost
