#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::client {

// Estimates the backlog that a volume completes within kLatencyTarget, from the backlog that each
// request found and the age of the oldest request when it completed. See journal/busy-by-time.md.
class BacklogLimit {
 public:
  // Leaves room for the estimate's error below the 50 ms that an accepted request may wait.
  static constexpr Duration kLatencyTarget = 10ms;

  double get_block_count() const { return kLatencyTarget / time_per_block_; }

  // `backlog_block_count` includes the request itself. `latency` is that age, without the volume's
  // own caps.
  void record_completion(std::uint64_t backlog_block_count, Duration latency) {
    // The estimate follows within about a quarter of a backlog, whatever the volume's rate is.
    const double gain = std::min(4.0 / backlog_block_count, kGainMax);
    mean_block_count_ += gain * (backlog_block_count - mean_block_count_);
    mean_latency_ += gain * (latency - mean_latency_);
    // A latency far below the target is mostly not queueing, and says little about the rate.
    const bool is_queueing = mean_latency_ > kLatencyTarget / 4;
    time_per_block_ = is_queueing ? mean_latency_ / mean_block_count_ : kTimePerBlockMin;
  }

 private:
  using Time = std::chrono::duration<double, std::nano>;

  static constexpr double kGainMax = 0.25;
  static constexpr Time kTimePerBlockMin = 1us;  // The rate of a client core.

  double mean_block_count_ = 1;
  Time mean_latency_{};
  Time time_per_block_ = kTimePerBlockMin;
};

}  // namespace keel::client
