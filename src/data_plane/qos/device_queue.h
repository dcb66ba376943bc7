#pragma once

#include <algorithm>
#include <optional>

#include "common/base/geometry.h"
#include "common/base/time.h"
#include "data_plane/qos/cost_model.h"
#include "data_plane/qos/service.h"

namespace keel::qos {

// Bounds the cost that is outstanding in the media. The media serves in FIFO order, so this bound,
// not the tags, is the time that a reserved request waits behind other tenants.
class DeviceQueue {
 public:
  // The longest usual time between two refills by the polling loop. The media must have this much
  // work beyond its saturation cost, or it idles. See journal/scheduler.md.
  static constexpr Duration kRefillInterval = 40us;
  // The same for a loop that does its bulk work in steps. See journal/priority-path.md.
  static constexpr Duration kStepRefillInterval = 10us;

  enum class Depth : std::uint8_t {
    kShort,  // Beside conforming requests.
    kNormal,
    kBatching,  // While every volume is backlogged.
  };

  explicit DeviceQueue(const CostModel& model)
      : conforming_cost_max_(model.saturation_cost / 2),
        short_cost_max_(model.saturation_cost + kStepRefillInterval),
        weight_cost_max_(model.saturation_cost + kRefillInterval),
        // The last request of the weight phase can overshoot its bound by a whole chunk.
        reserved_cost_max_(weight_cost_max_ + kRefillInterval +
                           std::max(model.get_read_cost(kChunkBlockCount),
                                    model.get_write_cost(kChunkBlockCount))),
        batching_cost_(model.batching_cost) {}

  // Returns the least urgent phase that may be dispatched, or nothing if the queue is full.
  // `media_cost` is that of the device's actual requests, with checkpoints and fragments.
  // `scale` multiplies the bounds. Below 1, it applies only to the weight phase.
  std::optional<Phase> get_last_phase(Depth depth = Depth::kNormal, Duration media_cost = {},
                                      double scale = 1) const {
    const auto cost = std::max(outstanding_cost_, media_cost) / scale;
    const auto reserved_cost = outstanding_cost_ / std::max(scale, 1.0);
    if (depth == Depth::kShort) {
      if (cost < short_cost_max_) return Phase::kWeight;
      if (reserved_cost < short_cost_max_) return Phase::kShifted;
      return std::nullopt;
    }
    if (cost < weight_cost_max_) return Phase::kWeight;
    if (depth == Depth::kBatching && cost * scale < batching_cost_) return Phase::kWeight;
    if (reserved_cost < reserved_cost_max_) return Phase::kShifted;
    return std::nullopt;
  }

  // Conforming requests have room of their own, so bulk requests cannot keep them out. Beyond it,
  // the bursts of a lower tier than the tightest are dispatched like bulk requests.
  bool has_conforming_room(double scale = 1, bool is_tightest_tier = true) const {
    return conforming_cost_ < std::max(scale, 1.0) * conforming_cost_max_ ||
           (is_tightest_tier && outstanding_cost_ < weight_cost_max_);
  }

  void add(Duration cost, bool is_conforming = false) {
    outstanding_cost_ += cost;
    if (is_conforming) conforming_cost_ += cost;
  }
  void remove(Duration cost, bool is_conforming = false) { add(-cost, is_conforming); }

 private:
  Duration conforming_cost_max_;
  Duration short_cost_max_;
  Duration weight_cost_max_;
  Duration reserved_cost_max_;
  Duration batching_cost_;
  Duration outstanding_cost_{};
  Duration conforming_cost_{};  // Part of outstanding_cost_.
};

}  // namespace keel::qos
