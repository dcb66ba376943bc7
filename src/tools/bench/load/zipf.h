#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <cmath>
#include <cstdint>
#include <optional>
#include <random>

namespace keel::bench {

using RandomEngine = std::mt19937_64;

// Returns the popularity of the item at `rank`, relative to the most popular item at rank 0.
inline double get_zipf_weight(std::uint64_t rank, double exponent) {
  return std::pow(rank + 1.0, -exponent);
}

// Draws indexes below `index_count` in constant time. Popular indexes are scattered over the range,
// so that they do not share a chunk and therefore a stripe.
class ZipfDistribution {
 public:
  ZipfDistribution(std::uint32_t index_count, double exponent, RandomEngine& random);

  std::uint32_t draw_index(RandomEngine& random) const {
    if (alias_table_) return (*alias_table_)(random);
    return std::uniform_int_distribution<std::uint32_t>{0, index_count_ - 1}(random);
  }

 private:
  std::uint32_t index_count_;
  // Absent for a uniform distribution, because each draw from it misses the cache.
  std::optional<boost::random::discrete_distribution<std::uint32_t>> alias_table_;
};

}  // namespace keel::bench
