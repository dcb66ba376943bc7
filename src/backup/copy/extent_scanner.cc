#include "backup/copy/extent_scanner.h"

#include <algorithm>

namespace keel::backup {

std::optional<ExtentScanner::Extent> ExtentScanner::find_extent(const Range& range) {
  if (range.length_bytes == 0) return std::nullopt;
  while (true) {
    while (!extents_.empty() && extents_.front().range.get_end() <= range.offset_bytes)
      extents_.pop_front();
    if (!extents_.empty()) break;
    listed_offset_bytes_ = std::max(listed_offset_bytes_, range.offset_bytes);
    if (listed_offset_bytes_ >= std::min(range.get_end(), end_offset_bytes_)) return std::nullopt;
    for (const VolumeExtent& extent : volume_.list_extents(
             {listed_offset_bytes_, end_offset_bytes_ - listed_offset_bytes_}, base_snapshot_id_)) {
      if (extent.is_allocated || extent.is_changed)
        extents_.push_back({{listed_offset_bytes_, extent.length_bytes}, extent.is_allocated});
      listed_offset_bytes_ += extent.length_bytes;
    }
  }
  const Extent& extent = extents_.front();
  const std::uint64_t offset_bytes = std::max(extent.range.offset_bytes, range.offset_bytes);
  const std::uint64_t end_bytes = std::min(extent.range.get_end(), range.get_end());
  if (offset_bytes >= end_bytes) return std::nullopt;
  return Extent{{offset_bytes, end_bytes - offset_bytes}, extent.is_data};
}

}  // namespace keel::backup
