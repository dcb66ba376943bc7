#pragma once

#include <cstdint>

namespace keel::qos {

// The scheduler phase that dispatched a request, from the most urgent to the least.
enum class Phase : std::uint8_t { kBase, kShifted, kWeight };

// What a volume has received from all its shards. The lease holder sends the counters with each
// request. They are cumulative and wrap, so a lost request loses no information.
struct ServiceCounters {
  std::uint32_t delta = 0;          // 4 KiB equivalents completed in any phase
  std::uint32_t rho = 0;            // 4 KiB equivalents completed in kBase or kShifted
  std::uint32_t request_count = 0;  // Application requests completed

  // Record a replicated write once, with the phase of the reply that completed it.
  void record_completion(std::uint32_t block_count, Phase phase) {
    delta += block_count;
    if (phase != Phase::kWeight) rho += block_count;
  }
};

}  // namespace keel::qos
