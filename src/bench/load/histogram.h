#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace keel::bench {

// A log-linear latency histogram. A quantile is within 0.8% or 32 ns of the exact value, whichever
// is larger. Samples above 137 s share the last bucket. The maximum is exact.
class Histogram {
 public:
  void record(Duration sample) {
    ++bucket_counts_[get_bucket_index(sample)];
    ++sample_count_;
    maximum_ = std::max(maximum_, sample);
  }

  void merge(const Histogram& other);

  std::uint64_t get_sample_count() const { return sample_count_; }
  Duration get_maximum() const { return maximum_; }
  // Returns the smallest value that is at least `fraction` of the samples, or zero without samples.
  Duration get_quantile(double fraction) const;
  // Counts the samples in the buckets below that of `bound`, so it never counts a higher sample.
  std::uint64_t count_samples_below(Duration bound) const;

 private:
  static constexpr Duration kUnit = 64ns;
  static constexpr unsigned kMantissaBits = 6;
  static constexpr unsigned kValueBits = 31;
  static constexpr std::size_t kBucketCount = (kValueBits - kMantissaBits + 1) << kMantissaBits;

  static std::size_t get_bucket_index(Duration sample) {
    const std::uint64_t value = std::clamp<std::int64_t>(sample / kUnit, 0, (1L << kValueBits) - 1);
    const std::size_t shift = std::bit_width(value >> (kMantissaBits + 1));
    return (shift << kMantissaBits) + (value >> shift);
  }
  static Duration get_bucket_midpoint(std::size_t bucket_index);

  std::uint64_t sample_count_ = 0;
  Duration maximum_{};
  std::array<std::uint64_t, kBucketCount> bucket_counts_{};
};

}  // namespace keel::bench
