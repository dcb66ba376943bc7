#pragma once

#include <deque>

#include "backup/copy/block_volume.h"

namespace keel::backup {

// Lists the allocated extents of a volume, or with a base_snapshot_id the changed ones, in order.
class ExtentScanner {
 public:
  struct Extent {
    Range range;
    bool is_data = false;  // Otherwise it has become zeros.
  };

  // It lists nothing beyond `range`. `volume` must outlive this object.
  ExtentScanner(BlockVolume& volume, const Range& range, std::uint32_t base_snapshot_id = 0)
      : volume_(volume),
        base_snapshot_id_(base_snapshot_id),
        listed_offset_bytes_(range.offset_bytes),
        end_offset_bytes_(range.get_end()) {}

  // Returns the first extent within `range`, clipped to it. range.offset_bytes must never fall.
  std::optional<Extent> find_extent(const Range& range);

 private:
  BlockVolume& volume_;
  const std::uint32_t base_snapshot_id_;
  std::uint64_t listed_offset_bytes_;
  const std::uint64_t end_offset_bytes_;
  std::deque<Extent> extents_;
};

}  // namespace keel::backup
