#include "bench/load/histogram.h"

#include <cmath>
#include <numeric>

namespace keel::bench {

void Histogram::merge(const Histogram& other) {
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  sample_count_ += other.sample_count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration Histogram::get_quantile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * sample_count_));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(get_bucket_midpoint(index), maximum_);
  }
  return maximum_;
}

std::uint64_t Histogram::count_samples_below(Duration bound) const {
  return std::reduce(bucket_counts_.begin(), bucket_counts_.begin() + get_bucket_index(bound));
}

Duration Histogram::get_bucket_midpoint(std::size_t bucket_index) {
  const std::size_t shift = std::max<std::size_t>(bucket_index >> kMantissaBits, 1) - 1;
  const Duration width = kUnit * (std::int64_t{1} << shift);
  return width * static_cast<std::int64_t>(bucket_index - (shift << kMantissaBits)) + width / 2;
}

}  // namespace keel::bench
