#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numeric>

#include "common/base/prefetch.h"
#include "common/base/time.h"

namespace keel {

// A log-linear latency histogram. A quantile is within 32 ns or one part in 2^(kMantissaBits + 1)
// of the exact value, whichever is larger. Samples above 137 s share the last bucket. The maximum
// is exact.
template <unsigned kMantissaBits, typename BucketCount>
class LatencyHistogram {
  static constexpr Duration kUnit = 64ns;
  static constexpr unsigned kValueBits = 31;
  static constexpr std::size_t kBucketCount = (kValueBits - kMantissaBits + 1) << kMantissaBits;

 public:
  using BucketCounts = std::array<BucketCount, kBucketCount>;

  LatencyHistogram() = default;
  LatencyHistogram(const BucketCounts& bucket_counts, Duration maximum)
      : sample_count_(
            std::accumulate(bucket_counts.begin(), bucket_counts.end(), std::uint64_t{0})),
        maximum_(maximum),
        bucket_counts_(bucket_counts) {}

  void record(Duration sample) {
    ++bucket_counts_[get_bucket_index(sample)];
    ++sample_count_;
    maximum_ = std::max(maximum_, sample);
  }

  // Starts to load what recording a sample near `sample` changes.
  [[gnu::always_inline]] void prefetch_bucket(Duration sample) const {
    prefetch_hot_members(*this, bucket_counts_);
    prefetch_bytes(&bucket_counts_[get_bucket_index(sample)], sizeof(BucketCount));
  }

  void merge(const LatencyHistogram& other) {
    for (std::size_t index = 0; index < kBucketCount; ++index) {
      bucket_counts_[index] += other.bucket_counts_[index];
    }
    sample_count_ += other.sample_count_;
    maximum_ = std::max(maximum_, other.maximum_);
  }

  std::uint64_t get_sample_count() const { return sample_count_; }
  Duration get_maximum() const { return maximum_; }
  const BucketCounts& get_bucket_counts() const { return bucket_counts_; }

  // Returns the smallest value that is at least `fraction` of the samples, or zero without samples.
  Duration get_quantile(double fraction) const {
    const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * sample_count_));
    std::uint64_t cumulative_count = 0;
    for (std::size_t index = 0; index < kBucketCount; ++index) {
      cumulative_count += bucket_counts_[index];
      if (cumulative_count >= rank) return std::min(get_bucket_midpoint(index), maximum_);
    }
    return maximum_;
  }

  // Counts the samples in the buckets below that of `bound`, so it never counts a higher sample.
  std::uint64_t count_samples_below(Duration bound) const {
    return std::accumulate(bucket_counts_.begin(), bucket_counts_.begin() + get_bucket_index(bound),
                           std::uint64_t{0});
  }

 private:
  static std::size_t get_bucket_index(Duration sample) {
    const std::uint64_t value = std::clamp<std::int64_t>(sample / kUnit, 0, (1L << kValueBits) - 1);
    const std::size_t shift = std::bit_width(value >> (kMantissaBits + 1));
    return (shift << kMantissaBits) + (value >> shift);
  }

  static Duration get_bucket_midpoint(std::size_t bucket_index) {
    const std::size_t shift = std::max<std::size_t>(bucket_index >> kMantissaBits, 1) - 1;
    const Duration width = kUnit * (std::int64_t{1} << shift);
    return width * static_cast<std::int64_t>(bucket_index - (shift << kMantissaBits)) + width / 2;
  }

  std::uint64_t sample_count_ = 0;
  Duration maximum_{};
  BucketCounts bucket_counts_{};
};

// This histogram holds the samples of a few seconds. It is accurate to 3.2% in 1.8 KiB.
using IntervalHistogram = LatencyHistogram<4, std::uint32_t>;

}  // namespace keel
