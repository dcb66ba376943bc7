#pragma once

#include <chrono>
#include <cstdint>

#include "tools/bench/scenario/scenario.h"

namespace keel::bench {

// One of the processes that run a scenario together. They never communicate: each derives its
// volumes from `index`, and the times of the phases from `start_time`.
struct Part {
  static constexpr std::uint32_t kCountMax = 10'000;

  std::uint32_t index = 0;
  std::uint32_t count = 1;
  std::chrono::sys_seconds start_time;  // Of the first phase's warm-up.
};

// Parses seconds since 1970. Throws Error with kInvalidArgument.
std::chrono::sys_seconds parse_start_time(const std::string& text);

// Returns when the warm-up of `phase`, which belongs to `scenario`, starts after Part::start_time.
inline Duration get_phase_offset(const Scenario& scenario, const Phase& phase) {
  Duration offset{};
  for (const Phase* earlier = scenario.phases.data(); earlier != &phase; ++earlier) {
    offset += earlier->warm_up + earlier->duration + earlier->drain_time;
  }
  return offset;
}

}  // namespace keel::bench
