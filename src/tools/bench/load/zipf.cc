#include "tools/bench/load/zipf.h"

#include <algorithm>
#include <vector>

namespace keel::bench {

ZipfDistribution::ZipfDistribution(std::uint32_t index_count, double exponent, RandomEngine& random)
    : index_count_(index_count) {
  if (exponent == 0) return;
  std::vector<double> weights(index_count);
  for (std::uint32_t rank = 0; rank < index_count; ++rank) {
    weights[rank] = get_zipf_weight(rank, exponent);
  }
  std::shuffle(weights.begin(), weights.end(), random);
  alias_table_ = {weights.begin(), weights.end()};
}

}  // namespace keel::bench
