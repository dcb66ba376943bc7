#pragma once

#include <algorithm>
#include <optional>

#include "base/geometry.h"
#include "base/time.h"
#include "qos/cost_model.h"
#include "qos/service.h"

namespace keel::qos {

// Bounds the cost that is outstanding in the media. The media serves in FIFO order, so this bound,
// not the tags, is the time that a reserved request waits behind other tenants.
class DeviceQueue {
 public:
  // The longest usual time between two refills by the polling loop. The media must have this much
  // work beyond its saturation cost, or it idles. See journal/scheduler.md.
  static constexpr Duration kRefillInterval = 40us;

  explicit DeviceQueue(const CostModel& model)
      : weight_cost_max_(model.saturation_cost + kRefillInterval),
        // The last request of the weight phase can overshoot its bound by a whole chunk.
        reserved_cost_max_(weight_cost_max_ + kRefillInterval +
                           std::max(model.get_read_cost(kChunkBlockCount),
                                    model.get_write_cost(kChunkBlockCount))),
        batching_cost_(model.batching_cost) {}

  // Returns the least urgent phase that may be dispatched, or nothing if the queue is full.
  // `media_cost` is that of the device's actual requests, with checkpoints and fragments.
  std::optional<Phase> get_last_phase(bool may_batch = false, Duration media_cost = {}) const {
    const Duration cost = std::max(outstanding_cost_, media_cost);
    if (cost < weight_cost_max_ || (may_batch && cost < batching_cost_)) return Phase::kWeight;
    if (outstanding_cost_ < reserved_cost_max_) return Phase::kShifted;
    return std::nullopt;
  }

  void add(Duration cost) { outstanding_cost_ += cost; }
  void remove(Duration cost) { outstanding_cost_ -= cost; }

 private:
  Duration weight_cost_max_;
  Duration reserved_cost_max_;
  Duration batching_cost_;
  Duration outstanding_cost_{};
};

}  // namespace keel::qos
