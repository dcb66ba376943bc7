#include "data_plane/qos/load_regulator.h"

#include <algorithm>
#include "data_plane/qos/time_scales.h"

namespace keel::qos {
namespace {

// The rest of 1% is for the network and the cores.
constexpr double kLateFraction = 0.007;

constexpr double kBaselineLateFraction = 0.01;
constexpr double kBaselineStep = 0.05;
// Optional requests may raise the p99 to this multiple of the baseline.
constexpr double kBaselineFactor = 1.4;
// The highest baseline decays with time, and with the samples that contradict it.
constexpr Duration kPeakTimeConstant = 2min;
constexpr int kPeakSampleCount = 3000;
// The first requests of an aggressor conform, and raise the baseline just before it is needed. So
// the lowest baseline rises only by this factor, in each interval with enough samples.
constexpr double kLowestBaselineGrowth = 1.1;
constexpr unsigned kBaselineSampleCountMin = 100;

// A late sample lowers the load by the mean sample interval divided by this time, so the loop has
// the same bandwidth at any rate of samples.
constexpr Duration kResponseTime = 8ms;
constexpr Duration kSampleIntervalMax = 1500us;
constexpr int kAveragedIntervalCount = 64;

// At kLateFraction, 5% of the runs of timely samples are shorter than the first, and 3% longer than
// the second. Such a run means that the load is probably far off, so it gets larger steps.
constexpr unsigned kShortRunLength = 8;
constexpr unsigned kLongRunLength = 500;
constexpr double kOutlierRunGain = 4;

}  // namespace

bool LoadRegulator::is_active(TimePoint now) const { return now < sample_time_ + kPromiseWindow; }

void LoadRegulator::record_baseline_sample(Duration latency, Duration target, TimePoint now) {
  sample_time_ = now;
  ++baseline_sample_count_;
  peak_baseline_ -= (peak_baseline_ - baseline_) / kPeakSampleCount;
  update_baseline(latency, target);
}

// The baseline and the load are stochastic approximations: their steps cancel if the expected
// fraction of the samples is late.
void LoadRegulator::update_baseline(Duration latency, Duration target) {
  if (baseline_ == Latency{}) baseline_ = latency;
  baseline_ *= 1 + kBaselineStep * ((latency > baseline_ ? 1 : 0) - kBaselineLateFraction);
  if (baseline_ <= peak_baseline_) return;
  const double growth = baseline_ / std::max<Latency>(peak_baseline_, 1ns);
  peak_baseline_ = baseline_;
  // The device is late without optional requests too, so they may have been slowed for nothing.
  if (!can_meet_target(target) && load_ < 1) load_ = std::min(load_ * growth * growth, 1.0);
}

void LoadRegulator::record_loaded_sample(Duration latency, Duration target, Duration margin,
                                         TimePoint now) {
  // Optional requests are not the cause of what is still late at the lowest load.
  if (load_ < 2 * kLoadMin) update_baseline(latency, target);
  // One stall of the device counts once. On-time samples are dropped alike, which avoids a bias.
  if (now - latency < late_sample_time_) return;
  const Duration interval = std::min(now - sample_time_, kSampleIntervalMax);
  mean_sample_interval_ += (interval - mean_sample_interval_) / kAveragedIntervalCount;
  sample_time_ = now;

  const double step = 1.0 * mean_sample_interval_ / kResponseTime;
  // Only the lowest baseline reduces the margin, because one stall raises the others.
  const Latency limit =
      can_meet_target(target)
          ? std::clamp<Latency>(kBaselineFactor * lowest_baseline_, target - margin, target)
          : kBaselineFactor * peak_baseline_;
  const bool exceeds_limit = latency > limit;
  if (exceeds_limit ||
      (load_ > 1 && latency > std::min<Latency>(kBaselineFactor * lowest_baseline_, target))) {
    const double gain = on_time_run_length_ < kShortRunLength ? kOutlierRunGain : 1;
    load_ = std::max(load_ / (1 + gain * step), exceeds_limit ? kLoadMin : 1);
    late_sample_time_ = now;
    on_time_run_length_ = 0;
  } else {
    on_time_run_length_ = std::min(on_time_run_length_ + 1, kLongRunLength);
    const double gain = on_time_run_length_ == kLongRunLength ? kOutlierRunGain : 1;
    load_ = std::min(load_ * (1 + gain * step * kLateFraction), load_max_);
  }
}

void LoadRegulator::age_baselines(Duration elapsed) {
  peak_baseline_ -= (peak_baseline_ - baseline_) * (1.0 * elapsed / kPeakTimeConstant);
  if (baseline_sample_count_ < kBaselineSampleCountMin) return;
  baseline_sample_count_ = 0;
  lowest_baseline_ = lowest_baseline_ == Latency{}
                         ? baseline_
                         : std::min(baseline_, kLowestBaselineGrowth * lowest_baseline_);
}

}  // namespace keel::qos
