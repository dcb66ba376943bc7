#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "tools/bench/load/latency_timeline.h"

namespace keel::bench {

// The requests of one group and operation that were due within one second.
struct WindowReport {
  Duration start{};  // On the time scale of Fault::time.
  std::uint64_t sample_count = 0;
  Duration p99{};
};

// Returns a window for each LatencyTimeline::kStep, in the order of time. The timelines must have
// the same duration.
std::vector<WindowReport> summarize_windows(const std::set<const LatencyTimeline*>& timelines,
                                            Operation operation);

}  // namespace keel::bench
