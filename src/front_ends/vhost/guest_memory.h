#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>
#include <optional>
#include <vector>

#include "front_ends/vhost/shared_memory.h"

namespace keel::vhost {

// Copies bytes that the guest may change at any time. The compiler may not read them again in place
// of the copy, so a value that was checked is the value that is used.
inline void copy_from_guest(void* destination, const void* source, std::size_t size_bytes) {
  std::memcpy(destination, source, size_bytes);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// A guest's physical memory, and the log of the pages that a live migration must send again.
class GuestMemory {
 public:
  struct Region {
    RegionDescription description;
    Mapping mapping;
  };

  // Invalidates the results of earlier translations.
  void set_regions(std::vector<Region> regions);

  // Returns the bytes from `guest_address` to the end of its region, or none outside the regions.
  MutableBytes translate(std::uint64_t guest_address) const {
    return translate(guest_address, &RegionDescription::guest_address);
  }
  // The same for an address in the front end's process.
  MutableBytes translate_front_end_address(std::uint64_t address) const {
    return translate(address, &RegionDescription::front_end_address);
  }

  // Whether the front end may not see what the device writes, or the reverse.
  bool has_faulted() const {
    return dirty_log_.has_faulted() ||
           std::ranges::any_of(regions_, &Mapping::has_faulted, &Region::mapping);
  }

  void set_dirty_log(Mapping dirty_log);
  void set_logging(bool is_logging) { is_logging_ = is_logging; }
  bool is_logging() const { return is_logging_; }
  // Call it after each write to the guest's memory.
  void mark_dirty(std::uint64_t guest_address, std::uint64_t size_bytes) const;
  // Has mark_next_pages mark all pages, as soon as there is a log.
  void start_marking_all_pages() { marking_position_.emplace(); }
  bool has_pages_to_mark() const {
    return marking_position_ && is_logging_ && !dirty_log_.get_bytes().empty() && !regions_.empty();
  }
  // Requires has_pages_to_mark(). It takes about as long as a control message.
  void mark_next_pages();

 private:
  struct MarkingPosition {
    std::size_t region_index;
    std::uint64_t offset_bytes;
  };

  MutableBytes translate(std::uint64_t address, std::uint64_t RegionDescription::*start) const {
    for (const auto& [description, mapping] : regions_) {
      const std::uint64_t offset_bytes = address - description.*start;
      if (offset_bytes < description.size_bytes) return mapping.get_bytes().subspan(offset_bytes);
    }
    return {};
  }

  std::vector<Region> regions_;
  Mapping dirty_log_;  // One bit for each page.
  bool is_logging_ = false;
  std::optional<MarkingPosition> marking_position_;
};

}  // namespace keel::vhost
