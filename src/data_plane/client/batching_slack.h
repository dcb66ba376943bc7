#pragma once

#include <algorithm>

#include "common/base/time.h"
#include "data_plane/transport/connection.h"

namespace keel::client {

// How long a volume's frames may wait for a full packet: a fraction of the time that its requests
// wait in the shards' schedulers anyway. A volume that is backlogged at one shard gains nothing
// from prompt replies of the others, which only the holder can know. See journal/batching.md.
class BatchingSlack {
 public:
  void record_queue_time(Duration queue_time) {
    mean_queue_time_ += (queue_time - mean_queue_time_) / kSampleCount;
  }

  // `saturation_time` is how long the client core's own scheduler has been backlogged.
  Duration get_duration(Duration saturation_time) const {
    return std::min(std::max(mean_queue_time_, saturation_time) / kQueueTimeDivisor,
                    transport::Connection::kSlackMax);
  }

 private:
  static constexpr int kSampleCount = 32;
  static constexpr int kQueueTimeDivisor = 4;

  Duration mean_queue_time_{};
};

}  // namespace keel::client
