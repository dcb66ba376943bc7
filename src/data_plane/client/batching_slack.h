#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/base/time.h"
#include "data_plane/transport/frames.h"

namespace keel::client {

// How long a volume's frames may wait for a full packet, from the time that its requests wait in
// the shards' schedulers anyway. A volume that is backlogged at one shard gains nothing from prompt
// replies of the others, which only the holder can know. See journal/batching.md.
class BatchingSlack {
 public:
  explicit BatchingSlack(std::uint32_t stripe_count) : stripe_queue_times_(stripe_count) {}

  void record_queue_time(std::uint32_t stripe_index, Duration queue_time) {
    for (Duration* mean : {&volume_queue_time_, &stripe_queue_times_[stripe_index]})
      *mean += (queue_time - *mean) / kSampleCount;
  }
  void record_idle_volume() { volume_queue_time_ = {}; }

  // `saturation_time` is how long the client core's own scheduler has been backlogged.
  Duration get_duration(std::uint32_t stripe_index, Duration saturation_time) const {
    // A saturated shard needs the fullest packets. The bound discards a stripe's outdated mean.
    const Duration stripe_slack = std::min(stripe_queue_times_[stripe_index],
                                           volume_queue_time_ * std::ssize(stripe_queue_times_));
    const Duration volume_slack = std::max(volume_queue_time_, saturation_time) / kQueueTimeDivisor;
    return std::min(std::max(stripe_slack, volume_slack), transport::kSlackMax);
  }

 private:
  static constexpr int kSampleCount = 32;
  static constexpr int kQueueTimeDivisor = 4;

  // Exponential moving averages.
  Duration volume_queue_time_{};
  std::vector<Duration> stripe_queue_times_;
};

}  // namespace keel::client
