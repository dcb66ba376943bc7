#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

namespace keel::rpc {

// A set of packet numbers, message numbers or byte offsets that arrive nearly in order: all numbers
// below a bound, and ranges above it. It allocates only while it has gaps.
class NumberSet {
 public:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;  // Exclusive.
  };

  explicit NumberSet(std::uint64_t first_missing = 0) : first_missing_(first_missing) {}

  std::uint64_t get_first_missing() const { return first_missing_; }
  // Returns one more than the highest number.
  std::uint64_t get_end() const { return ranges_ ? ranges_->back().end : first_missing_; }
  // The ranges ascend, and a gap precedes each.
  std::span<const Range> get_ranges() const {
    return ranges_ ? std::span<const Range>{*ranges_} : std::span<const Range>{};
  }

  bool contains(std::uint64_t number) const {
    return number < first_missing_ || (ranges_ && has_range_with(number));
  }
  void insert(std::uint64_t begin, std::uint64_t end) {
    if (begin > first_missing_ || ranges_) return insert_range({begin, end});
    first_missing_ = std::max(first_missing_, end);
  }

 private:
  bool has_range_with(std::uint64_t number) const;
  void insert_range(Range range);

  std::uint64_t first_missing_;
  std::unique_ptr<std::vector<Range>> ranges_;  // Null instead of empty.
};

}  // namespace keel::rpc
