#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/geometry.h"
#include "common/base/intrusive_list.h"
#include "tools/bench/load/block_verifier.h"
#include "tools/bench/load/completion_windows.h"
#include "tools/bench/load/histogram.h"
#include "tools/bench/load/hot_spot.h"
#include "tools/bench/load/latency_timeline.h"
#include "tools/bench/load/size_mix.h"
#include "tools/bench/load/sparse_range.h"
#include "tools/bench/load/transport.h"
#include "tools/bench/load/zipf.h"

namespace keel::bench {

// What a volume does at a fixed interval, beside its reads and writes.
enum class PeriodicAction : std::uint8_t {
  kNone,
  kTrim,       // Waits for its requests, and trims the whole volume.
  kReconnect,  // Waits for its requests, and replaces its connections.
  kStall,      // Stops receiving its replies, or resumes.
};

struct Workload {
  // The mean rate of Poisson arrivals. Zero selects a closed loop.
  double rate_iops = 0;
  // Postpones each arrival to the next multiple of it after Schedule::start, unless it is zero.
  Duration burst_interval{};
  // Delays each burst by a random time below it. It is at most burst_interval.
  Duration burst_jitter{};
  // The most requests in flight. Further arrivals wait, and the wait counts as latency.
  std::uint32_t depth = 1;
  std::uint32_t request_block_count = 1;
  SizeMix size_mix;
  double read_share = 0;
  // A trim or block status in place of every read and write. The verifier does not see it.
  std::optional<Operation> metadata_operation;
  // Draws offsets in units of the request size. Null selects sequential offsets.
  const ZipfDistribution* offsets = nullptr;
  // Added to each drawn offset, so that volumes which share `offsets` have different hot blocks.
  std::uint32_t offset_rotation = 0;
  HotSpot hot_spot;
  SparseRange sparse_range;  // It gets the requests that fit an extent.
  std::uint64_t request_count_max = UINT64_MAX;
  // Whether sequential offsets omit what was never written. Omitted requests count as sent.
  bool skips_unwritten = false;
  // Whether arrivals that are still waiting at Schedule::end are dropped. Dropping them omits the
  // slowest samples, but a volume that offers more than its cap would otherwise run on and on.
  bool drops_backlog = false;
  // Open loop only: arrivals are evenly spaced, and one that is refused with kBusy is not retried.
  bool drops_busy = false;
  // Also receives each latency outside a failover stall. The loads of one worker may share it.
  LatencyTimeline* timeline = nullptr;
  PeriodicAction action = PeriodicAction::kNone;
  Duration action_interval{};
  std::uint64_t volume_bytes = 0;  // The length of a trim.
};

// Requests arrive in [start, end). Those that arrive before measurement_start are the warm-up.
struct Schedule {
  TimePoint start;
  TimePoint measurement_start;
  TimePoint end = kNever;
  // Holds kNever until another thread stores the time of the phase's first fault, which it does
  // before the fault takes effect. Null if the phase has no fault.
  const std::atomic<TimePoint>* fault_time = nullptr;
};

struct Measurement {
  // From the intended send time to the completion.
  Histogram read_latency;
  Histogram write_latency;
  Duration longest_stall{};
  Duration longest_stall_start{};  // The intended send time, after measurement_start.
  // For the requests that were due and incomplete at Schedule::fault_time: from then to completion.
  Histogram in_flight_latency;
  // Open loop only: how long the generator took to submit a request that it was free to submit.
  Histogram lateness;
  // With Workload::drops_busy: from the intended send time to the refusal.
  Histogram busy_latency;
  // The maximum includes the warm-up, and the backlogged minimum does not.
  CompletionWindows windows;
  SlidingWindow sent_half_blocks;         // See Transport::count_sent_blocks.
  std::uint64_t completion_count = 0;     // In [measurement_start, end).
  std::uint64_t completed_bytes = 0;      // Of those completions.
  std::uint64_t changed_block_count = 0;  // Distinct blocks written, warm-up included.
  std::uint64_t action_count = 0;         // Periodic actions, warm-up included.
  std::uint64_t busy_count = 0;
  std::uint64_t checked_block_count = 0;
  // Failed requests and wrong blocks.
  std::uint64_t error_count = 0;
  std::string first_error;
};

class VolumeLoad;
using VolumeLoadList = IntrusiveList<VolumeLoad>;

// Generates, checks and measures the requests of one volume in one phase. Reads no clock, and
// allocates only in its constructor. It must outlive the requests that `transport` has accepted.
class VolumeLoad : public ListNode<> {
 public:
  // The most blocks that one call of run_slice() fills or checks.
  static constexpr std::uint32_t kSliceBlockCount = 16;
  // The most submissions of one call. One that is refused has no block to fill.
  static constexpr std::uint32_t kSliceSubmissionCount = 256;

  VolumeLoad(const Workload& workload, BlockVerifier& verifier, Transport& transport,
             std::size_t volume_index);

  // Whenever a request completes, the load moves itself to `completed_loads`.
  void start(const Schedule& schedule, RandomEngine& random, VolumeLoadList& completed_loads);

  // Records the requests that have completed since the previous call, with completion time `now`.
  void record_completions(TimePoint now);
  // Checks completed reads and submits due requests. Returns how many blocks it processed.
  std::uint32_t run_slice(TimePoint now);

  // Returns when run_slice() has work if no request completes.
  TimePoint get_next_deadline() const;
  bool is_open_loop() const { return workload_.rate_iops > 0; }
  bool is_finished() const {
    return used_slot_count_ == 0 && next_arrival_ == kNever && is_receiving_;
  }
  // Returns how long the load has had incomplete requests without a completion.
  Duration get_stall_duration(TimePoint now) const;
  std::size_t get_volume_index() const { return volume_index_; }

  const Measurement& get_measurement() const { return measurement_; }

 private:
  struct Slot final : Request, ListNode<> {
    void on_completion(Status completion_status) override;

    VolumeLoad* load = nullptr;
    TimePoint intended_time;
    Status status;
    std::uint32_t processed_block_count = 0;  // Progress of preparing, then of checking.
    std::uint32_t block_count = 0;            // Of its data.
    std::uint64_t first_block_index = 0;      // In the verifier.
    BlockVerifier::Version write_version = 0;
    std::vector<BlockVerifier::Version> oldest_versions;  // For each block of a read.
  };

  struct alignas(kBlockBytes) Block {
    std::array<std::byte, kBlockBytes> bytes;
  };

  void schedule_arrival(TimePoint previous_arrival);
  MutableBytes get_block(const Slot& slot, std::uint32_t index) const;
  TimePoint get_request_deadline() const;
  TimePoint get_submission_deadline() const;
  TimePoint get_action_deadline() const;
  void run_action(TimePoint now);
  Slot& take_pending_slot(TimePoint now);
  void accept_arrival(TimePoint now);
  void assign_offset(Slot& slot, std::uint64_t offset, TimePoint now);
  std::uint32_t prepare_blocks(Slot& slot, std::uint32_t block_count_max);
  void submit_pending(TimePoint now);
  void drop_refused_arrival(Slot& slot, TimePoint now);
  void record_completion(Slot& slot, TimePoint now);
  void record_latency(const Slot& slot, TimePoint now);
  std::uint32_t check_blocks(Slot& slot, std::uint32_t block_count_max, TimePoint now);
  void release_slot(Slot& slot, TimePoint now);
  void record_error(const Slot& slot, std::string_view description);

  Workload workload_;
  BlockVerifier& verifier_;
  const std::uint32_t block_bytes_ = verifier_.get_block_bytes();
  Transport& transport_;
  std::size_t volume_index_;
  Schedule schedule_;
  RandomEngine* random_ = nullptr;
  VolumeLoadList* completed_loads_ = nullptr;

  // Arrivals are drawn one at a time, so a backlog of any length takes no memory.
  TimePoint next_arrival_ = kNever;
  TimePoint drawn_arrival_;  // next_arrival_, before it was postponed to a burst.
  std::uint64_t arrival_count_ = 0;
  TimePoint retry_time_ = kImmediately;
  TimePoint unblocked_time_;  // When a full queue or a busy status last stopped delaying arrivals.
  TimePoint progress_time_;

  TimePoint action_time_ = kNever;
  bool is_draining_ = false;  // Arrivals wait, because an action must run alone.
  bool is_receiving_ = true;

  std::unique_ptr<Block[]> blocks_;
  std::vector<Slot> slots_;
  std::uint32_t used_slot_count_ = 0;
  IntrusiveList<Slot> free_slots_;  // Most recently used first, because its buffer is cached.
  Slot* pending_slot_ = nullptr;    // Being prepared, or waiting for retry_time_.
  IntrusiveList<Slot> completed_slots_;
  IntrusiveList<Slot> unchecked_slots_;

  std::vector<bool> is_block_changed_;
  Measurement measurement_;
};

}  // namespace keel::bench
