#include "data_plane/client/snapshot_coordinator.h"

#include <algorithm>

namespace keel::client {

using replication::Holder;
using wire::BarrierStage;

void SnapshotCoordinator::start_lease(const wire::StripeGrant& grant) {
  snapshot_id_ = {};
  progress_.reset();
  update_grant(grant);
  // A previous holder may have begun this snapshot, so its markers must precede every write.
  if (is_waiting_to_mark() && !progress_) queue_markers();
}

// A client may have died with writes that still wait here. Without any other, the snapshot must
// equal the volume, so it includes them.
void SnapshotCoordinator::update_grant(const wire::StripeGrant& grant) {
  if (grant.last_snapshot_id < snapshot_id_) return;
  const bool is_new = grant.last_snapshot_id > snapshot_id_;
  snapshot_id_ = grant.last_snapshot_id;
  // The controller gives a snapshot up if the writes or the other holders take too long.
  if (is_new || !grant.is_snapshot_pending) cancel_snapshot();
  if (!is_new || !grant.is_snapshot_pending) return;
  pipeline_.mark_mutations(timer_);
  size_bytes_ = pipeline_.get_size_bytes();
  progress_.reset();
  if (grant.snapshot_barrier) {
    progress_ = {*grant.snapshot_barrier};
    timers_.schedule(timer_, kImmediately);
  } else if (!pipeline_.has_marked_mutations()) {
    queue_markers();
  }
}

void SnapshotCoordinator::pass_barrier(const wire::BarrierPassage& passage) {
  if (!progress_ || !progress_->is_waiting() || progress_->barrier.group_id != passage.group_id ||
      passage.stage < progress_->stage) {
    return;
  }
  if (is_withholding()) return end_pause(BarrierStage::kReleased);
  // A read can reveal a write behind the markers, so reads are withheld too.
  pipeline_.set_completions_withheld(true);
  pause_start_time_ = timers_.get_time();
  queue_markers();
  set_stage(BarrierStage::kMarked);
}

void SnapshotCoordinator::step() {
  if (is_withholding()) {
    const TimePoint deadline = pause_start_time_ + wire::kBarrierTimeout;
    if (timers_.get_time() < deadline) return timers_.schedule(timer_, deadline);
    return end_pause(BarrierStage::kAborted);
  }
  if (!is_waiting_to_mark() || pipeline_.has_marked_mutations()) return;
  if (!progress_) return queue_markers();
  // Until the takeover, a previous holder's writes would precede the markers.
  if (has_stage(BarrierStage::kDraining) &&
      std::ranges::all_of(pipeline_.get_stripes().get_statuses(), &StripeStatus::has_taken_over))
    set_stage(BarrierStage::kDrained);
}

void SnapshotCoordinator::cancel_snapshot() {
  if (is_withholding()) return end_pause(BarrierStage::kAborted);
  if (!is_waiting_to_mark()) return;
  size_bytes_ = kUnlimitedBytes;
  progress_.reset();
  timers_.schedule(timer_, kImmediately);
}

void SnapshotCoordinator::set_stage(BarrierStage stage) {
  progress_->stage = stage;
  timers_.schedule(timer_, kImmediately);
}

// No request is submitted or completed while the cores queue the markers. So if a write is in the
// snapshot, so are all that completed before its submission, on any stripe. A stripe that loses its
// marker loses all later writes too, so the next holder's marker, which precedes its writes,
// completes the same snapshot.
void SnapshotCoordinator::queue_markers() {
  size_bytes_ = kUnlimitedBytes;
  pipeline_.get_stripes().visit_holders(
      [this](std::uint32_t, Holder& holder) { holder.start_snapshot(snapshot_id_); });
}

void SnapshotCoordinator::end_pause(BarrierStage stage) {
  pipeline_.set_completions_withheld(false);
  progress_->pause_us = (timers_.get_time() - pause_start_time_) / 1us;
  set_stage(stage);
}

}  // namespace keel::client
