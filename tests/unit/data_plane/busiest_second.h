#pragma once

#include <algorithm>
#include <vector>

#include "common/base/time.h"

namespace keel::data_plane_test {

// Returns the most elements of `times` that any window of one second contains.
inline std::ptrdiff_t count_busiest_second(std::vector<TimePoint> times) {
  std::ranges::sort(times);
  std::ptrdiff_t count_max = 0;
  for (auto start = times.begin(); start != times.end(); ++start) {
    count_max = std::max(count_max, std::lower_bound(start, times.end(), *start + 1s) - start);
  }
  return count_max;
}

}  // namespace keel::data_plane_test
