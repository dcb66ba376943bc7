#pragma once

#include <cstdint>

#include "simulation/cluster/probe.h"
#include "simulation/scenario/scenario.h"

namespace keel::simulation {

inline constexpr unsigned kJobCountMax = 256;

struct SeedRange {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  unsigned job_count = 1;
  CopyMode copy_mode = CopyMode::kTwo;
  // No further seed starts after this many have failed.
  std::uint64_t failure_count_max = 20;
};

struct Summary {
  std::uint64_t seed_count = 0;
  std::uint64_t failure_count = 0;
  std::uint64_t step_count = 0;
  std::uint64_t virtual_milliseconds = 0;
  ProbeCounts probe_counts{};
  ProbeCounts probe_seed_counts{};  // The seeds that reached each probe.
};

// Runs the seeds in child processes, so that a failed assertion, a crash or an endless loop fails
// only its own seed. Prints a line for each seed that fails.
Summary run_seeds(const SeedRange& range);

}  // namespace keel::simulation
