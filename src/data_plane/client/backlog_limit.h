#pragma once

#include <cstdint>

#include "common/base/time.h"
#include "data_plane/client/stall_allowance.h"
#include "data_plane/qos/rate_tag.h"
#include "keel/statistics.h"

namespace keel::client {

// Decides which requests of one volume get kBusy because they would wait too long. It performs no
// I/O. See journal/busy-by-time.md and journal/flow-control.md.
//
// A request above the reservation is refused if the backlog takes over kLatencyTarget to complete.
// One within the reservation is refused only if the volume also has a standing queue, which neither
// the latency of the path nor a stall explains.
class BacklogLimit {
 public:
  // Leaves room for the estimate's error below the 50 ms that an accepted request may wait.
  static constexpr Duration kLatencyTarget = 10ms;

  struct Backlog {
    std::uint32_t request_count = 0;  // The incomplete ones.
    // The blocks of the oldest request and all later ones, even if those have completed. A backlog
    // collects at the slowest shard, and the requests to the others must not dilute it.
    std::uint64_t block_count = 0;
    Duration oldest_age{};  // Without the volume's own caps.
    std::uint64_t incomplete_block_count = 0;
  };

  struct Completion {
    std::uint64_t found_block_count = 1;  // The backlog on its arrival, with itself.
    std::uint64_t end_block_number = 1;   // The volume had then accepted this many blocks.
    TimePoint arrival_time;
    RequestTimes times;
    Duration base_round_trip{};  // To its stripe, without any queue.
    bool is_oldest = true;
    std::uint32_t block_count = 1;
  };

  // `core_stalls` has the deadlines that the volume's core has missed.
  explicit BacklogLimit(const StallAllowance& core_stalls) : core_stalls_(core_stalls) {}

  void set_reservation(std::uint64_t iops);

  // Returns whether a further request is refused. `is_conforming` is by qos::ArrivalCurve.
  bool is_exceeded(const Backlog& backlog, bool is_conforming, TimePoint now) const;
  void record_acceptance(std::uint32_t block_count, TimePoint now);
  std::uint64_t get_accepted_block_count() const { return accepted_block_count_; }
  void record_refusal(bool is_backlog_conforming, TimePoint now);
  // `request_count` still includes the completed request.
  void record_completion(const Completion& completion, std::uint32_t request_count, TimePoint now);

  // Returns the latency of a request that waits in no queue.
  Duration get_base_latency() const { return media_time_ + base_round_trip_; }

 private:
  using Time = std::chrono::duration<double, std::nano>;

  static constexpr Time kTimePerBlockMin = 1us;  // The rate of a client core.

  // Returns the part of `age` that a shorter backlog would have saved.
  Duration get_queue_time(Duration age) const;
  // Whether the time in the network explains this much in flight.
  bool fits_path(const Backlog& backlog) const;
  void update_completion_rate(const Completion& completion, TimePoint now);
  void update_time_per_block(const Completion& completion, TimePoint now);
  void detect_standing_queue(const Completion& completion, std::uint32_t request_count,
                             TimePoint now);

  const StallAllowance& core_stalls_;
  qos::RateTag accepted_tag_;
  std::uint64_t accepted_block_count_ = 0;
  Duration media_time_{};  // The highest among the last completed requests.
  Duration base_round_trip_{};
  // The lowest time in the network since the last stall that was as long. A path that becomes
  // longer starts with such a stall, and a queue does not.
  Duration path_time_{};
  Time mean_network_time_{};
  // Two decaying sums, whose quotient is the completion rate while the volume has a backlog.
  double recent_block_count_ = 0;
  Time recent_busy_time_{};
  TimePoint recent_completion_time_;

  // The rest describes the completions of the volume's oldest request.
  TimePoint completion_time_;
  std::uint64_t end_block_number_ = 0;
  // The mean queue time divided by the mean backlog is the time that a block adds.
  double mean_block_count_ = 1;
  Time mean_queue_time_{};
  Time time_per_block_ = kTimePerBlockMin;
  StallAllowance stalls_;
  Duration standing_time_{};      // The queue that the last one has found.
  TimePoint late_time_ = kNever;  // Since this time, each has been late.
  TimePoint standing_queue_end_ = kImmediately;
};

}  // namespace keel::client
