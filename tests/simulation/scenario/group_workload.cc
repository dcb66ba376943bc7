#include <algorithm>

#include "control_plane/controller/logic/volumes/snapshot_groups.h"
#include "simulation/scenario/snapshot_workload.h"

namespace keel::simulation {
namespace {

// Requests are in flight while the holders pass the barrier.
constexpr int kBurstCount = 12;
constexpr Duration kBurstIntervalMax = 1500us;

}  // namespace

void SnapshotWorkload::create_group() {
  const std::string name = fmt::format("group{}", request_count_++);
  api::CreateSnapshotGroupRequest request{.name = name, .request_id = name};
  for (const TrackedVolume& volume : cluster_.get_volumes())
    request.volume_names.push_back(volume.name);
  cluster_.get_control_plane().execute(
      [&](const auto& logic) { return controller::plan_group_creation(logic, request, 0); });
  SnapshotGroupId group_id{};
  for (TrackedVolume& volume : cluster_.get_volumes()) {
    const controller::VolumeRecord& record = cluster_.get_record(volume);
    group_id = record.pending_group.value().barrier.group_id;
    context_.trace("{}: {} requested with snapshot_id={}", volume.name, name,
                   to_integer(record.last_snapshot_id));
    snapshots_.push_back({volume, record.last_snapshot_id, volume.history.get_time()});
    for (LeaseSession* const session : cluster_.list_holders(volume)) session->request_report();
  }
  groups_.push_back({group_id, request.volume_names.size()});
  load_group(group_id, kBurstCount);
}

void SnapshotWorkload::load_group(SnapshotGroupId group_id, int burst_count) {
  if (is_stopped_ || burst_count == 0) return;
  update_snapshots();
  if (std::ranges::count(groups_, group_id, &TrackedGroup::group_id) == 0) return;
  for (const TrackedVolume& volume : cluster_.get_volumes()) workload_.submit_burst(volume);
  context_.loop.schedule(context_.random.draw_duration({}, kBurstIntervalMax),
                         [=, this] { load_group(group_id, burst_count - 1); });
}

void SnapshotWorkload::update_groups() {
  const controller::ClusterState& state = cluster_.get_control_plane().get_state();
  // A restore verifies one volume at a time, and serves no request about snapshots meanwhile.
  if (state.is_restoring()) return;
  groups_.remove_if([&](TrackedGroup& group) {
    const auto members = state.list_group_members(group.group_id);
    const std::size_t pending_count = std::ranges::count_if(members, [&](const auto* member) {
      return state.find_volume(member->volume_id)->is_pending(member->snapshot_id);
    });
    if (pending_count == group.member_count) return false;
    // Only the deletion of a complete member, or a restore, can leave a part.
    const bool is_whole = members.size() == group.member_count;
    const bool may_be_partial =
        group.is_complete || context_.get_probe_count(Probe::kDatabaseRestored) > 0;
    if (pending_count > 0 || (!is_whole && !members.empty() && !may_be_partial)) {
      context_.report_violation(
          fmt::format("partial group: {} of {} snapshots exist, and {} are pending", members.size(),
                      group.member_count, pending_count));
    }
    if (!is_whole && !group.is_complete)
      context_.record_probe(Probe::kGroupFailed, kControllerHost);
    if (is_whole && !std::exchange(group.is_complete, true)) check_group(members);
    return !is_whole;
  });
}

// One power loss of all hosts must explain every snapshot. Each volume can only postpone it.
void SnapshotWorkload::check_group(const std::vector<const controller::SnapshotRecord*>& members) {
  std::uint64_t time = 0;
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (const TrackedSnapshot& snapshot : snapshots_) {
      if (std::ranges::count(members, find_record(snapshot)) == 0) continue;
      const std::uint64_t crash_time = snapshot.volume.history.check_snapshot(
          snapshot.contents, std::max(time, snapshot.request_time),
          snapshot.completion_time.value_or(0), "group snapshot");
      has_moved |= std::exchange(time, crash_time) != crash_time;
    }
  }
  context_.record_probe(Probe::kGroupChecked, kControllerHost);
}

}  // namespace keel::simulation
