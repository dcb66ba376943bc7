#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>

namespace keel::nbd {

// Byte ranges that have been read. Its memory is bounded, so it may also contain others.
class ReadSet {
 public:
  void record_read(std::uint64_t begin_bytes, std::uint64_t end_bytes);
  bool overlaps_range(std::uint64_t begin_bytes, std::uint64_t end_bytes) const;

 private:
  using Range = boost::icl::right_open_interval<std::uint64_t>;

  static constexpr std::size_t kRangeCountMax = 1024;

  boost::icl::interval_set<std::uint64_t, std::less, Range> ranges_;
  Range overflow_range_;  // Covers the reads for which ranges_ had no room.
};

}  // namespace keel::nbd
