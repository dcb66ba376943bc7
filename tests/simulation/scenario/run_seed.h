#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/model/quorum.h"
#include "simulation/cluster/context.h"
#include "simulation/scenario/scenario.h"

namespace keel::simulation {

struct RunResult {
  std::optional<std::string> violation;
  ProbeCounts probe_counts{};
  std::uint64_t step_count = 0;
  Duration virtual_time{};

  bool operator==(const RunResult&) const = default;
};

// Runs the scenario that `seed` selects: a period of faults, and then the checks of progress. The
// result and the trace depend on nothing but `seed` and `mode`.
RunResult run_seed(std::uint64_t seed, TraceSink trace_sink = {}, CopyMode mode = CopyMode::kTwo);

}  // namespace keel::simulation
