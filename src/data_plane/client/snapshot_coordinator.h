#pragma once

#include <optional>

#include "data_plane/client/request_pipeline.h"

namespace keel::client {

// Decides when one volume's holders queue the markers of a snapshot, and withholds the volume's
// completions at the barrier of a group snapshot. See wire/snapshot_barrier.h.
class SnapshotCoordinator {
 public:
  // The arguments must outlive this object. It schedules `timer` when step() has work to do, or
  // get_progress() has changed.
  SnapshotCoordinator(TimerQueue& timers, Timer& timer, RequestPipeline& pipeline)
      : timers_(timers), timer_(timer), pipeline_(pipeline) {}

  // A snapshot has the size at its request, so no write beyond that may precede its markers.
  bool must_delay(const Request& request) const {
    return request.offset_bytes + request.length_bytes > size_bytes_ &&
           (request.operation == Operation::kWrite || request.operation == Operation::kTrim);
  }
  bool is_withholding() const { return has_stage(wire::BarrierStage::kMarked); }
  const std::optional<wire::BarrierProgress>& get_progress() const { return progress_; }

  // Call it for the first grant of a lease, before the holders get any write.
  void start_lease(const wire::StripeGrant& grant);
  void update_grant(const wire::StripeGrant& grant);
  void pass_barrier(const wire::BarrierPassage& passage);
  void step();
  // Queues no markers for the current snapshot, and stops withholding completions.
  void cancel_snapshot();

 private:
  static constexpr std::uint64_t kUnlimitedBytes = UINT64_MAX;

  bool is_waiting_to_mark() const { return size_bytes_ != kUnlimitedBytes; }
  bool has_stage(wire::BarrierStage stage) const { return progress_ && progress_->stage == stage; }
  void set_stage(wire::BarrierStage stage);
  void queue_markers();
  void end_pause(wire::BarrierStage stage);

  std::uint64_t size_bytes_ = kUnlimitedBytes;  // The snapshot's, until its markers are queued.
  TimerQueue& timers_;
  Timer& timer_;
  RequestPipeline& pipeline_;
  SnapshotId snapshot_id_{};
  std::optional<wire::BarrierProgress> progress_;
  TimePoint pause_start_time_;
};

}  // namespace keel::client
