#include "data_plane/rpc/number_set.h"

#include <algorithm>

namespace keel::rpc {

bool NumberSet::has_range_with(std::uint64_t number) const {
  const auto range = std::ranges::upper_bound(*ranges_, number, {}, &Range::end);
  return range != ranges_->end() && range->begin <= number;
}

void NumberSet::insert_range(Range range) {
  if (range.end <= first_missing_) return;
  if (!ranges_) ranges_ = std::make_unique<std::vector<Range>>();
  // These are the ranges that overlap or touch the new one.
  const auto first = std::ranges::lower_bound(*ranges_, range.begin, {}, &Range::end);
  const auto last = std::ranges::upper_bound(*ranges_, range.end, {}, &Range::begin);
  if (first != last)
    range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  const auto position = ranges_->erase(first, last);
  if (range.begin > first_missing_) {
    ranges_->insert(position, range);
  } else {
    first_missing_ = range.end;
    if (ranges_->empty()) ranges_.reset();
  }
}

}  // namespace keel::rpc
