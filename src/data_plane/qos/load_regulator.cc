#include "data_plane/qos/load_regulator.h"

#include <algorithm>

namespace keel::qos {
namespace {

// The rest of 1% is for the network and the cores.
constexpr double kLateFraction = 0.007;

constexpr double kBaselineLateFraction = 0.01;
constexpr double kBaselineStep = 0.05;
// Optional requests may raise the p99 to this multiple of the baseline.
constexpr double kBaselineFactor = 1.4;
constexpr Duration kPeakTimeConstant = 2min;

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

constexpr Duration kActivityTimeout = 1s;

}  // namespace

bool LoadRegulator::is_active(TimePoint now) const { return now < sample_time_ + kActivityTimeout; }

void LoadRegulator::record_baseline_sample(Duration latency, Duration target, TimePoint now) {
  sample_time_ = now;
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

void LoadRegulator::record_loaded_sample(Duration latency, Duration target, TimePoint now) {
  // Optional requests are not the cause of what is still late at the lowest load.
  if (load_ < 2 * kLoadMin) update_baseline(latency, target);
  // One stall of the device counts once. Timely samples are dropped alike, which avoids a bias.
  if (now - latency < late_sample_time_) return;
  const Duration interval = std::min(now - sample_time_, kSampleIntervalMax);
  mean_sample_interval_ += (interval - mean_sample_interval_) / kAveragedIntervalCount;
  sample_time_ = now;

  const double step = 1.0 * mean_sample_interval_ / kResponseTime;
  const bool exceeds_limit =
      can_meet_target(target) ? latency > target : latency > kBaselineFactor * peak_baseline_;
  if (exceeds_limit ||
      (load_ > 1 && latency > std::min<Latency>(kBaselineFactor * baseline_, target))) {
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

void LoadRegulator::age_peak_baseline(Duration elapsed) {
  peak_baseline_ -= (peak_baseline_ - baseline_) * (1.0 * elapsed / kPeakTimeConstant);
}

}  // namespace keel::qos
