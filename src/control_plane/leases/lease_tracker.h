#pragma once

#include <utility>

#include "control_plane/api/lease.h"
#include "control_plane/api/snapshot_barrier.h"
#include "data_plane/client/engine.h"

namespace keel::leases {

// Returns the arrival of the report's holder, if it waits at the barrier of a group snapshot.
inline std::optional<api::BarrierArrival> find_barrier_arrival(const wire::LeaseReport& report) {
  const std::optional<wire::BarrierProgress>& progress = report.barrier_progress;
  if (!progress || !progress->is_waiting()) return std::nullopt;
  return api::BarrierArrival{progress->barrier.group_id, report.volume_id, report.lease_epoch,
                             progress->stage};
}

// Builds an attached volume's reports to the controller, and applies the answers to it. It performs
// no I/O, so the simulator uses it too.
class LeaseTracker {
 public:
  explicit LeaseTracker(wire::Lease lease) : lease_(std::move(lease)) {}

  // Returns the lease with the latest epoch, and the latest grant of each stripe.
  const wire::Lease& get_lease() const { return lease_; }

  api::HolderReport build_report(const client::AttachedVolume& volume) {
    api::HolderReport report{volume.get_report(), api::get_grants_revision(lease_.stripes)};
    if (std::exchange(needs_claim_, false)) {
      report.claim = lease_;
      // A holder may start to detach before it has taken over.
      report.claim->is_takeover =
          report.report.suspension || volume.get_state() != client::VolumeState::kAttached;
    }
    return report;
  }

  void apply_update(const api::LeaseUpdate& update, client::AttachedVolume& volume) {
    if (update.is_fenced) return volume.fence();
    if (update.lease_epoch != lease_.lease_epoch) return;
    needs_claim_ = update.needs_claim;
    api::merge_grants(lease_, update.grants);
    if (update.next_lease) {
      lease_.lease_epoch = update.next_lease->lease_epoch;
      lease_.is_takeover = update.next_lease->is_takeover;
      lease_.is_standby = false;
      lease_.stripes = update.grants;
      volume.resume(lease_);
    } else if (update.is_suspended) {
      volume.suspend();
    } else {
      volume.update_grants(update.grants);
    }
  }

 private:
  wire::Lease lease_;
  bool needs_claim_ = false;
};

}  // namespace keel::leases
