#include "front_ends/nbd/read_set.h"

namespace keel::nbd {

void ReadSet::record_read(std::uint64_t begin_bytes, std::uint64_t end_bytes) {
  const Range range{begin_bytes, end_bytes};
  stale_ranges_ -= range;
  limit_stale_ranges();
  if (current_ranges_.iterative_size() < kRangeCountMax) {
    current_ranges_ += range;
  } else if (!boost::icl::contains(current_ranges_, range)) {
    overflow_range_ = boost::icl::hull(overflow_range_, range);
  }
}

void ReadSet::record_write(std::uint64_t begin_bytes, std::uint64_t end_bytes) {
  const Range range{begin_bytes, end_bytes};
  is_possibly_stale_ |= boost::icl::intersects(overflow_range_, range);
  boost::icl::add_intersection(stale_ranges_, current_ranges_, range);
  limit_stale_ranges();
  if (current_ranges_.iterative_size() <= kRangeCountMax) current_ranges_ -= range;
}

void ReadSet::limit_stale_ranges() {
  if (stale_ranges_.iterative_size() <= kRangeCountMax) return;
  stale_ranges_.clear();
  is_possibly_stale_ = true;
}

}  // namespace keel::nbd
