#pragma once

#include <algorithm>
#include <random>

#include "common/base/time.h"

namespace keel {

// Seeded by its owner, so that a simulation repeats.
using RandomEngine = std::minstd_rand;

inline Duration draw_duration(RandomEngine& random, Duration limit) {
  return Duration{std::uniform_int_distribution<Duration::rep>{0, limit.count()}(random)};
}

// Exponential backoff with full jitter, so that clients that failed together do not retry together.
class Backoff {
 public:
  Backoff(Duration initial_limit, Duration final_limit)
      : initial_limit_(initial_limit), final_limit_(final_limit), limit_(initial_limit) {}

  Duration draw_delay(RandomEngine& random) {
    const Duration delay = draw_duration(random, limit_);
    limit_ = std::min(2 * limit_, final_limit_);
    return delay;
  }
  void reset() { limit_ = initial_limit_; }

 private:
  Duration initial_limit_;
  Duration final_limit_;
  Duration limit_;
};

}  // namespace keel
