#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>

namespace keel::nbd {

// The byte ranges that one connection has read, and which of them have been written since. Its
// memory is bounded.
class ReadSet {
 public:
  void record_read(std::uint64_t begin_bytes, std::uint64_t end_bytes);
  void record_write(std::uint64_t begin_bytes, std::uint64_t end_bytes);

  // Whether a range has been written, and not been read again.
  bool is_stale() const { return !stale_ranges_.empty() || is_possibly_stale_; }

 private:
  using Range = boost::icl::right_open_interval<std::uint64_t>;
  using Ranges = boost::icl::interval_set<std::uint64_t, std::less, Range>;

  static constexpr std::size_t kRangeCountMax = 1024;

  void limit_stale_ranges();

  Ranges current_ranges_;
  Ranges stale_ranges_;
  Range overflow_range_;            // Covers the reads for which current_ranges_ had no room.
  bool is_possibly_stale_ = false;  // The ranges are no longer known, so no read ends this state.
};

}  // namespace keel::nbd
