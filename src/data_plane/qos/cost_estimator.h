#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/time.h"
#include "data_plane/qos/cost_model.h"
#include "data_plane/qos/load_regulator.h"
#include "data_plane/qos/poll_clock.h"
#include "data_plane/qos/priority.h"

namespace keel::qos {

// Learns a device's write cost and queue bound from the latency of small conforming requests, and
// paces optional requests to that cost. A request is optional if neither a reservation nor a budget
// requires it. Performs no I/O and reads no clock. See journal/write-cost.md.
class CostEstimator {
 public:
  explicit CostEstimator(const CostModel& model);

  // Must begin each poll.
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const { return clock_.get_next_deadline(); }

  // These bracket a small conforming request. The first returns the `start_time` of the second.
  Duration start_sample() { return clock_.start_timing(); }
  void finish_sample(Duration start_time, Priority priority, bool is_write);
  // `time` is what a client's last small conforming request spent outside the device.
  void record_overhead(Duration time, Priority priority);

  void record_optional_request(Duration cost);
  // Returns the learned cost of a write that has started, or zero if the model's is not too low.
  Duration charge_write(std::uint32_t block_count, bool is_optional);

  // Returns when the next optional request may start.
  TimePoint get_release_time() const { return release_time_; }
  // Returns the multiple of the calibrated queue bound that optional requests may fill.
  double get_queue_scale() const { return queue_scale_; }
  // Returns the rate of 4 KiB writes that keeps the budgets, if it is below the model's.
  std::optional<std::uint64_t> get_sustained_iops() const;

 private:
  // The costs are those of the model.
  struct IntervalTotals {
    Duration write_cost{};
    Duration required_write_cost{};
    Duration paced_time{};
  };

  void start_interval();
  void update_load();
  void update_sustained_load();
  bool needs_probe() const;
  bool has_samples() const;
  bool can_meet_target() const;
  Duration get_budget() const { return static_cast<int>(priority_.get()) * 1us; }
  Duration get_target() const;
  Duration get_margin() const;
  Duration get_media_write_cost(std::uint32_t block_count) const;

  const CostModel model_;
  const double load_max_;
  const Duration target_min_;
  std::array<LoadRegulator, 2> regulators_;  // Of reads and of writes, which each have a p99.
  RecentPriority priority_;
  double load_ = 1;  // The lowest of the active regulators.
  double queue_scale_ = 1;
  Duration mean_overhead_{};  // Of the tightest tier.

  PollClock clock_;
  TimePoint now_;
  TimePoint write_tag_;  // When the writes so far end, at the learned cost.
  TimePoint release_time_;
  TimePoint loaded_end_;  // Until this time, optional requests may affect the latency.
  TimePoint baseline_sample_time_;
  std::optional<TimePoint> probe_start_;

  TimePoint interval_end_;
  IntervalTotals interval_totals_;
  double sustained_load_ = 1;
};

}  // namespace keel::qos
