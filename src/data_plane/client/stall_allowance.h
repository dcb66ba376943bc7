#pragma once

#include <algorithm>

#include "common/base/time.h"
#include "data_plane/qos/time_scales.h"

namespace keel::client {

// The waiting time that recent stalls explain. It is a multiple of a stall's length, because the
// backlog takes time to drain, and it expires at the rate of the clock.
class StallAllowance {
 public:
  void record_stall(Duration length, TimePoint now) {
    end_ = std::max(end_, now + kFactor * std::min(length, qos::kPromiseWindow));
  }
  Duration get_duration(TimePoint now) const { return std::max(end_, now) - now; }

 private:
  static constexpr int kFactor = 4;

  TimePoint end_ = kImmediately;
};

}  // namespace keel::client
