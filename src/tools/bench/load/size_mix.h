#pragma once

#include <algorithm>
#include <cstdint>
#include <random>

#include "tools/bench/load/zipf.h"

namespace keel::bench {

// The sizes of a volume's requests, as multiples of the smallest.
struct SizeMix {
  // The multiples from 2^0 to 2^doubling_count are equally likely.
  std::uint32_t doubling_count = 0;
  // This share of the requests has large_multiple instead. Their latency is not measured.
  double large_share = 0;
  std::uint32_t large_multiple = 0;

  std::uint32_t get_small_maximum() const { return 1U << doubling_count; }
  std::uint32_t get_maximum() const { return std::max(get_small_maximum(), large_multiple); }
  // Returns the mean of `get_value(multiple)` over all requests.
  template <typename Function>
  double compute_mean(const Function& get_value) const {
    double small_sum = 0;
    for (std::uint32_t count = 0; count <= doubling_count; ++count)
      small_sum += get_value(1U << count);
    return (1 - large_share) * small_sum / (doubling_count + 1) +
           large_share * get_value(large_multiple);
  }

  std::uint32_t draw_multiple(RandomEngine& random) const {
    if (get_maximum() == 1) return 1;
    if (std::bernoulli_distribution{large_share}(random)) return large_multiple;
    return 1U << std::uniform_int_distribution{0U, doubling_count}(random);
  }
};

}  // namespace keel::bench
