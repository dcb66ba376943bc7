#include "front_ends/nbd/read_set.h"

namespace keel::nbd {

void ReadSet::record_read(std::uint64_t begin_bytes, std::uint64_t end_bytes) {
  const Range range{begin_bytes, end_bytes};
  if (ranges_.iterative_size() < kRangeCountMax) {
    ranges_ += range;
  } else if (!boost::icl::contains(ranges_, range)) {
    overflow_range_ = boost::icl::hull(overflow_range_, range);
  }
}

bool ReadSet::overlaps_range(std::uint64_t begin_bytes, std::uint64_t end_bytes) const {
  const Range range{begin_bytes, end_bytes};
  return boost::icl::intersects(overflow_range_, range) || boost::icl::intersects(ranges_, range);
}

}  // namespace keel::nbd
