#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/time.h"

namespace keel::bench {

// Finds the extreme completion counts of a 1 s window that slides in steps of 1 ms, in constant
// memory. Times must not decrease from call to call.
class SlidingWindow {
 public:
  struct Extremes {
    std::uint64_t maximum = 0;
    std::uint64_t backlogged_maximum = 0;
    std::optional<std::uint64_t> backlogged_minimum;
  };

  explicit SlidingWindow(TimePoint start = {}) : start_(start), backlog_start_(start) {}
  explicit SlidingWindow(const Extremes& extremes) : extremes_(extremes) {}

  void record_completion(TimePoint time, std::uint32_t count = 1);
  // Evaluates the windows that end at or before `time`.
  void advance(TimePoint time);
  // Excludes the windows that start before `time` from the backlogged extremes, unless they have
  // already been evaluated. `time` may be in the future.
  void record_idle_until(TimePoint time);

  std::uint64_t get_maximum() const { return extremes_.maximum; }
  // Empty if the volume was never backlogged for a whole window.
  std::optional<std::uint64_t> get_backlogged_minimum() const {
    return extremes_.backlogged_minimum;
  }
  std::uint64_t get_backlogged_maximum() const { return extremes_.backlogged_maximum; }

 private:
  static constexpr Duration kLength = 1s;
  static constexpr Duration kStep = 1ms;

  TimePoint start_;
  TimePoint backlog_start_;
  std::int64_t step_index_ = 0;
  std::uint64_t completion_count_ = 0;  // The sum of step_counts_.
  Extremes extremes_;
  std::array<std::uint32_t, kLength / kStep> step_counts_{};
};

}  // namespace keel::bench
