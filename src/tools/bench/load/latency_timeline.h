#pragma once

#include <vector>

#include "common/base/histogram.h"
#include "keel/request.h"

namespace keel::bench {

// The latencies of a phase, by the time at which each request was due.
class LatencyTimeline {
 public:
  static constexpr Duration kStep = 100ms;
  // It takes 35 KiB for each second.
  static constexpr Duration kDurationMax = 1h;

  explicit LatencyTimeline(Duration duration)
      : reads_((duration + kStep - 1ns) / kStep), writes_(reads_.size()) {}

  // `due_time` counts from the end of the warm-up, and is below the duration.
  void record(Operation operation, Duration due_time, Duration latency) {
    (operation == Operation::kRead ? reads_ : writes_)[due_time / kStep].record(latency);
  }

  // Throws std::out_of_range if the step is beyond the duration.
  void merge_step(std::size_t step_index, const IntervalHistogram& reads,
                  const IntervalHistogram& writes) {
    reads_.at(step_index).merge(reads);
    writes_.at(step_index).merge(writes);
  }

  const std::vector<IntervalHistogram>& get_steps(Operation operation) const {
    return operation == Operation::kRead ? reads_ : writes_;
  }

 private:
  std::vector<IntervalHistogram> reads_;
  std::vector<IntervalHistogram> writes_;
};

}  // namespace keel::bench
