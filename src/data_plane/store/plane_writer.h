#pragma once

#include "data_plane/store/components.h"

namespace keel::store {

// Does a checkpoint's work on the planes of the reference counts: journals their inversions, and
// saves some of their pages, round-robin.
class PlaneWriter {
 public:
  explicit PlaneWriter(Components& store) : store_(store) {}

  // No count may change from here to the end of the checkpoint.
  Task write_planes(CheckpointMode mode);
  // Appends a StoredPlanePage for each page that is not empty, and adds their number to `count`.
  Task encode_pages(std::vector<std::byte>& output, std::uint64_t& count);

 private:
  Task save_page(ReferenceCounts::Page& page);

  Components& store_;
  std::size_t next_region_index_ = 0;
  std::uint64_t credit_ = 0;  // In inversions.
};

}  // namespace keel::store
