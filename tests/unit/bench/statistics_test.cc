#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "tools/bench/load/histogram.h"
#include "tools/bench/load/sliding_window.h"
#include "tools/bench/load/zipf.h"

namespace keel::bench {
namespace {

constexpr TimePoint kStart{100s};

void record_evenly(SlidingWindow& window, Duration begin, Duration end, int completion_count) {
  for (int index = 0; index < completion_count; ++index) {
    window.record_completion(kStart + begin + (end - begin) * index / completion_count);
  }
}

TEST(HistogramTest, MergedQuantilesAreWithinOnePercent) {
  RandomEngine random{1};
  std::lognormal_distribution<double> nanoseconds{13, 1.5};
  std::vector<Duration> samples;
  std::array<Histogram, 2> halves;
  for (int index = 0; index < 100'000; ++index) {
    samples.emplace_back(static_cast<std::int64_t>(nanoseconds(random)));
    halves[index % 2].record(samples.back());
  }
  halves[0].merge(halves[1]);
  std::sort(samples.begin(), samples.end());

  EXPECT_EQ(halves[0].get_sample_count(), samples.size());
  EXPECT_EQ(halves[0].get_maximum(), samples.back());
  for (const double fraction : {0.01, 0.25, 0.5, 0.9, 0.99, 0.999, 1.0}) {
    const Duration expected = samples[static_cast<std::size_t>(fraction * samples.size()) - 1];
    EXPECT_NEAR(halves[0].get_quantile(fraction) / 1.0ns / expected.count(), 1, 0.01) << fraction;
  }
}

TEST(HistogramTest, AcceptsExtremeSamples) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.99), 0ns);
  histogram.record(0ns);
  histogram.record(24h);
  EXPECT_LE(histogram.get_quantile(0.5), 32ns);
  EXPECT_GE(histogram.get_quantile(1), 136s);
  EXPECT_EQ(histogram.get_maximum(), 24h);
}

TEST(SlidingWindowTest, SteadyRateIsBothMaximumAndMinimum) {
  SlidingWindow window{kStart};
  record_evenly(window, 0s, 5s, 15'000);
  EXPECT_EQ(window.get_maximum(), 3000);
  EXPECT_EQ(window.get_backlogged_minimum(), 3000);
}

TEST(SlidingWindowTest, FindsBurstThatStraddlesTwoCalendarSeconds) {
  SlidingWindow window{kStart};
  record_evenly(window, 600ms, 1s, 3000);
  record_evenly(window, 1s, 1400ms, 3000);
  EXPECT_EQ(window.get_maximum(), 6000);
}

TEST(SlidingWindowTest, StallLowersMinimum) {
  SlidingWindow window{kStart};
  record_evenly(window, 0s, 1900ms, 1900);
  record_evenly(window, 2200ms, 4s, 1800);
  EXPECT_EQ(window.get_backlogged_minimum(), 700);
  window.record_completion(kStart + 1h);
  EXPECT_EQ(window.get_backlogged_minimum(), 0);
  EXPECT_EQ(window.get_maximum(), 1000);
}

TEST(SlidingWindowTest, IdleTimeDoesNotLowerMinimum) {
  SlidingWindow window{kStart};
  record_evenly(window, 0s, 900ms, 900);
  window.record_idle_until(kStart + 3s);
  record_evenly(window, 3s, 3900ms, 900);
  EXPECT_EQ(window.get_backlogged_minimum(), std::nullopt);
  record_evenly(window, 3900ms, 5s, 1100);
  EXPECT_EQ(window.get_backlogged_minimum(), 1000);
}

TEST(ZipfDistributionTest, FrequenciesFollowRank) {
  RandomEngine random{1};
  const ZipfDistribution distribution{64, 1.0, random};
  std::vector<double> counts(64);
  for (int draw = 0; draw < 500'000; ++draw) ++counts.at(distribution.draw_index(random));
  std::sort(counts.rbegin(), counts.rend());
  EXPECT_NEAR(counts[0] / counts[1], 2, 0.1);
  EXPECT_NEAR(counts[0] / counts[9], 10, 0.5);
}

}  // namespace
}  // namespace keel::bench
