#pragma once

#include <chrono>
#include <cstdint>

namespace keel {

// Where requests spent the time from their submission to their completion. The parts add up to
// that time. A request of several pieces counts the path of the piece that completed last.
struct RequestTimes {
  std::chrono::nanoseconds own_cap{};  // Held back by the volume's IOPS cap or bandwidth cap.
  // Waiting for the client's core, a shard's credit window or an overlapping request.
  std::chrono::nanoseconds client_queue{};
  std::chrono::nanoseconds network{};      // Both ways, including the sockets at both ends.
  std::chrono::nanoseconds shard_queue{};  // Waiting for a shard's scheduler.
  std::chrono::nanoseconds media{};        // From the dispatch until the data was read or durable.
  std::chrono::nanoseconds failover{};     // Waiting for a stripe to change its serving nodes.
};

// Totals since the attach. A time wraps around after 2^64 ns, which a full queue of 4,096 requests
// accumulates in 52 days, so subtract two readings as unsigned numbers.
struct VolumeStatistics {
  std::uint64_t request_count = 0;  // Completed requests of any operation.
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
  std::uint64_t read_bytes = 0;
  std::uint64_t write_bytes = 0;
  std::uint64_t busy_count = 0;  // Submissions that returned kBusy.
  // How often a stripe has moved its I/O away from a failed storage node.
  std::uint64_t failover_count = 0;
  std::uint64_t pending_request_count = 0;  // Not a total: the requests that are incomplete now.
  RequestTimes times;                       // The sums over the completed requests.
};

}  // namespace keel
