#include "tools/bench/report/windows.h"

namespace keel::bench {

std::vector<WindowReport> summarize_windows(const std::set<const LatencyTimeline*>& timelines,
                                            Operation operation) {
  constexpr std::size_t kWindowStepCount = 1s / LatencyTimeline::kStep;
  if (timelines.empty()) return {};
  const std::size_t step_count = (*timelines.begin())->get_steps(operation).size();
  std::vector<WindowReport> windows;
  for (std::size_t first = 0; first + kWindowStepCount <= step_count; ++first) {
    IntervalHistogram histogram;
    for (const LatencyTimeline* timeline : timelines) {
      for (std::size_t index = first; index < first + kWindowStepCount; ++index) {
        histogram.merge(timeline->get_steps(operation)[index]);
      }
    }
    windows.push_back({.start = first * LatencyTimeline::kStep,
                       .sample_count = histogram.get_sample_count(),
                       .p99 = histogram.get_quantile(0.99)});
  }
  return windows;
}

}  // namespace keel::bench
