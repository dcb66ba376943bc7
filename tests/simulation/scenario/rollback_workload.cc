#include <algorithm>

#include "control_plane/controller/logic/volumes/snapshots.h"
#include "simulation/scenario/snapshot_workload.h"

namespace keel::simulation {
namespace {

constexpr std::size_t kCreatedVolumeCountMax = 8;
constexpr int kAttemptCountMax = 8;
constexpr Duration kRetryDelayMax = 100ms;
constexpr Duration kFencingRetryDelayMax = 2s;

}  // namespace

void SnapshotWorkload::start_rollback(const TrackedSnapshot& snapshot) {
  if (!scenario_.has_small_stores) try_rollback(snapshot.volume, snapshot.snapshot_id, 1);
}

// The first attempt finds the volume attached, and must be refused. Faults attach it again at any
// time. Its holder detaches or is released, and former holders keep running after the rollback.
void SnapshotWorkload::try_rollback(const TrackedVolume& owner, SnapshotId snapshot_id,
                                    int attempt_count) {
  update_snapshots();
  const auto snapshot = std::ranges::find_if(snapshots_, [&](const TrackedSnapshot& each) {
    return &each.volume == &owner && each.snapshot_id == snapshot_id;
  });
  if (is_stopped_ || snapshot == snapshots_.end() || !snapshot->completion_time ||
      cluster_.get_created_volume_count() >= kCreatedVolumeCountMax ||
      check_copies(*snapshot) == 0) {
    return;
  }
  const controller::SnapshotRecord& record = *find_record(*snapshot);
  const std::string& name =
      controller::get_snapshot_volume(cluster_.get_control_plane().get_state(), record).name;
  TrackedVolume& volume = *std::ranges::find(cluster_.get_volumes(), name, &TrackedVolume::name);
  // An attach in progress would get the successor's lease, and keep the predecessor's history.
  for (const SimulatedClient& client : cluster_.get_clients()) {
    for (const auto& session : client.get_sessions()) {
      if (&session->get_volume() == &volume && session->find_attached_volume() == nullptr)
        session->start_detach({});
    }
  }
  const std::vector<LeaseSession*> holders = cluster_.list_holders(volume);
  const auto holder = std::ranges::find_if(holders, &LeaseSession::is_current);
  try {
    TrackedVolume& successor = cluster_.roll_back_volume(volume, record);
    if (holder != holders.end())
      context_.report_violation(fmt::format("wrong rollback: {} is attached", successor.name));
    return start_clone(successor, *snapshot);
  } catch (const Error& refusal) {
    context_.trace("{}", refusal.what());
  }
  if (attempt_count == kAttemptCountMax) {
    return cluster_.get_clients().front().create_session(volume).request_lease();
  }
  const bool needs_fencing = cluster_.get_record(volume).lease.needs_fencing();
  if (holder != holders.end()) {
    const controller::VolumeRecord& attached = cluster_.get_record(volume);
    if (!attached.lease.standby && context_.random.draw_chance(0.3)) {
      cluster_.get_control_plane().release_holder(attached.volume_id, (*holder)->get_holder_name());
    } else {
      (*holder)->start_detach(context_.random.draw_from<Duration>({0s, 1s}));
    }
  }
  const Duration delay_max = needs_fencing ? kFencingRetryDelayMax : kRetryDelayMax;
  context_.loop.schedule(context_.random.draw_duration({}, delay_max), [=, this, &owner] {
    try_rollback(owner, snapshot_id, attempt_count + 1);
  });
}

}  // namespace keel::simulation
