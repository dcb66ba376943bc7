#pragma once

#include <cstddef>

namespace keel {

// Runs the kinds of bulk work of a polling loop in turn, one per call, so that the loop can look
// for priority work between any two.
class StepRotation {
 public:
  // Calls `steps` in cyclic order, starting after the one called last, until one returns true
  // because it had work. Returns false if none had any.
  template <typename... Steps>
  bool run_next_step(const Steps&... steps) {
    for (std::size_t count = 0; count < sizeof...(steps); ++count) {
      step_index_ = (step_index_ + 1) % sizeof...(steps);
      std::size_t index = 0;
      if (((index++ == step_index_ && steps()) || ...)) return true;
    }
    return false;
  }

 private:
  std::size_t step_index_ = 0;
};

}  // namespace keel
