#pragma once

#include "common/base/time.h"

namespace keel::qos {

// Finds the highest load at which one operation keeps its p99 on a device. The load is a multiple
// of the calibrated one, and the baseline is the p99 without optional requests.
//
// The load exceeds 1 only while the p99 stays near the lowest recent baseline and within its
// target. It falls below 1 only if the p99 exceeds its target. If a baseline of the last minutes
// did so too, as on a disk that other programs use, a multiple of the highest such baseline
// replaces the target.
class LoadRegulator {
 public:
  static constexpr double kLoadMin = 1.0 / 32;

  explicit LoadRegulator(double load_max) : load_max_(load_max) {}

  // Returns whether the operation has had a recent sample.
  bool is_active(TimePoint now) const;
  double get_load() const { return load_; }
  bool can_meet_target(Duration target) const { return peak_baseline_ <= target; }

  void record_baseline_sample(Duration latency, Duration target, TimePoint now);
  // The p99 is kept `margin` below `target`, as far as the baseline allows.
  void record_loaded_sample(Duration latency, Duration target, Duration margin, TimePoint now);
  // Lets the highest and the lowest baseline approach the present one.
  void age_baselines(Duration elapsed);

 private:
  using Latency = std::chrono::duration<double, std::nano>;

  void update_baseline(Duration latency, Duration target);

  double load_max_;
  double load_ = 1;
  Latency baseline_{};  // Zero before the first sample.
  Latency peak_baseline_{};
  Latency lowest_baseline_{};           // Zero until enough samples have been recorded.
  unsigned baseline_sample_count_ = 0;  // Since lowest_baseline_ was updated.
  TimePoint sample_time_;
  TimePoint late_sample_time_;
  Duration mean_sample_interval_ = 200us;
  unsigned on_time_run_length_ = 0;
};

}  // namespace keel::qos
