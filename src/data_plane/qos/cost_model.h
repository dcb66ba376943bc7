#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/time.h"

namespace keel::qos {

// The share of a shard's time that a request takes when the shard is saturated: the larger of its
// media time and its CPU time. A shard serves one second of cost per second.
struct CostModel {
  struct Line {
    Duration per_request;
    Duration per_block;

    Duration get_cost(std::uint32_t block_count) const {
      return per_request + block_count * per_block;
    }
  };

  // The media serves a request in max(per-request time, transfer time).
  Duration media_read;
  Duration media_write;
  Duration media_read_per_block;
  Duration media_write_per_block;
  Line cpu_read;
  Line cpu_write;
  // The outstanding cost at which the media reaches its throughput: by Little's law, the latency
  // of a request on the idle device.
  Duration saturation_cost;
  // The outstanding cost at which group commits are large enough for a disk's write throughput.
  Duration batching_cost{};

  Duration get_read_cost(std::uint32_t block_count) const {
    return std::max(
        {media_read, block_count * media_read_per_block, cpu_read.get_cost(block_count)});
  }
  // A trim has no blocks.
  Duration get_write_cost(std::uint32_t block_count) const {
    return std::max(
        {media_write, block_count * media_write_per_block, cpu_write.get_cost(block_count)});
  }
  // The rate of the costlier 4 KiB operation.
  std::uint64_t get_capacity_iops() const {
    return 1s / std::max(get_read_cost(1), get_write_cost(1));
  }
  // What one request to a clean stripe costs each replica at most, in percent of that operation: a
  // whole write, or half a read. A write that is alone in its packet takes 2.5 times cpu_write, and
  // the lower bound leaves slack for checkpoints. See journal/reservable-iops.md.
  std::uint32_t get_replica_cost_percent() const {
    const Duration write_cost = std::max(get_write_cost(1), cpu_write.get_cost(1) * 5 / 2);
    return std::clamp<Duration::rep>(100 * write_cost / get_read_cost(1), 75, 100);
  }
};

}  // namespace keel::qos
