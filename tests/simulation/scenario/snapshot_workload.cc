#include "simulation/scenario/snapshot_workload.h"

#include <algorithm>

#include "control_plane/controller/logic/volumes/snapshots.h"

namespace keel::simulation {
namespace {

constexpr std::size_t kVolumeCountMax = 4;

}  // namespace

void SnapshotWorkload::start() {
  for (std::uint32_t index = 0; index < scenario_.snapshot_action_count; ++index) {
    context_.loop.schedule(context_.random.draw_duration({}, scenario_.fault_period),
                           [this] { run_action(); });
  }
}

// Trims free nothing that a snapshot holds, so a full store needs the snapshots deleted.
void SnapshotWorkload::stop() {
  is_stopped_ = true;
  update_snapshots();
  if (!scenario_.has_small_stores) return;
  for (TrackedSnapshot& snapshot : snapshots_) delete_snapshot(snapshot);
}

TrackedVolume* SnapshotWorkload::choose_reader() {
  update_snapshots();
  if (snapshots_.empty()) return nullptr;
  TrackedSnapshot& snapshot =
      context_.random.draw_chance(0.5) ? snapshots_.back() : draw_snapshot();
  if (!snapshot.completion_time || check_copies(snapshot) == 0 ||
      find_record(snapshot)->size_bytes < snapshot.volume.layout.get_volume_bytes()) {
    return nullptr;
  }
  TrackedVolume& reader = cluster_.add_reader(snapshot.volume, find_record(snapshot)->name);
  reader.history.start_from(snapshot.contents, 0);
  context_.record_probe(Probe::kSnapshotAttached, kControllerHost);
  return &reader;
}

bool SnapshotWorkload::check_redundancy() {
  return cluster_.expect_progress("the replicas have exactly the kept snapshots", [&] {
    update_snapshots();
    const auto is_redundant = [&](TrackedSnapshot& snapshot) {
      return snapshot.completion_time &&
             check_copies(snapshot) == cluster_.get_record(snapshot.volume).get_target_copy_count();
    };
    return std::ranges::none_of(cluster_.get_nodes(),
                                [&](const auto& node) { return has_deleted_snapshot(node); }) &&
           std::ranges::all_of(snapshots_, is_redundant);
  });
}

void SnapshotWorkload::run_action() {
  if (is_stopped_) return;
  update_snapshots();
  const std::uint64_t choice = context_.random.draw_below(5);
  try {
    if (choice == 0 && cluster_.get_volumes().size() > 1) return create_group();
    if (choice < 2 || snapshots_.empty()) return create_snapshot();
    TrackedSnapshot& snapshot = draw_snapshot();
    if (choice == 4) return start_rollback(snapshot);
    choice == 2 ? clone_snapshot(snapshot) : delete_snapshot(snapshot);
  } catch (const Error& refusal) {
    context_.trace("{}", refusal.what());
  }
}

SnapshotWorkload::TrackedSnapshot& SnapshotWorkload::draw_snapshot() {
  return *std::next(snapshots_.begin(), context_.random.draw_below(snapshots_.size()));
}

void SnapshotWorkload::create_snapshot() {
  TrackedVolume& volume = cluster_.draw_volume();
  const std::string name = fmt::format("snapshot{}", request_count_++);
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_snapshot_creation(logic, {volume.name, name, name}, 0);
  });
  const SnapshotId snapshot_id = cluster_.get_record(volume).last_snapshot_id;
  context_.trace("{}: {} requested with snapshot_id={}", volume.name, name,
                 to_integer(snapshot_id));
  snapshots_.push_back({volume, snapshot_id, volume.history.get_time()});
  // The holder then hears of it while requests are in flight.
  workload_.submit_burst(volume);
  for (LeaseSession* const session : cluster_.list_holders(volume)) session->request_report();
}

void SnapshotWorkload::clone_snapshot(TrackedSnapshot& snapshot) {
  if (!snapshot.completion_time || scenario_.has_small_stores ||
      cluster_.get_volumes().size() == kVolumeCountMax || check_copies(snapshot) == 0) {
    return;
  }
  const std::string origin = controller::format_snapshot_name(
      cluster_.get_control_plane().get_state(), *find_record(snapshot));
  TrackedVolume& clone =
      cluster_.create_volume({.reservation_iops = 0, .origin = origin}, snapshot.volume.layout);
  context_.trace("{}: is a clone of {}", clone.name, origin);
  start_clone(clone, snapshot);
}

void SnapshotWorkload::start_clone(TrackedVolume& clone, const TrackedSnapshot& snapshot) {
  clone.history.start_from(snapshot.contents, cluster_.get_created_volume_count() * 1'000'000);
  for (const TrackedVolume::Trim& trim : snapshot.volume.trims)
    clone.trims.push_back({.range = trim.range});
  on_clone_(clone);
}

void SnapshotWorkload::delete_snapshot(TrackedSnapshot& snapshot) {
  if (snapshot.completion_time) check_copies(snapshot);
  const VolumeId volume_id = cluster_.get_record(snapshot.volume).volume_id;
  cluster_.get_control_plane().execute([&](const auto& logic) {
    return controller::plan_snapshot_deletion(logic, volume_id, snapshot.snapshot_id);
  });
  context_.trace("{}: snapshot_id={} deleted", snapshot.volume.name,
                 to_integer(snapshot.snapshot_id));
}

void SnapshotWorkload::update_snapshots() {
  snapshots_.remove_if([&](const auto& snapshot) { return find_record(snapshot) == nullptr; });
  for (TrackedSnapshot& snapshot : snapshots_) {
    if (snapshot.completion_time ||
        cluster_.get_record(snapshot.volume).is_pending(snapshot.snapshot_id)) {
      continue;
    }
    snapshot.completion_time = snapshot.volume.history.get_time();
    check_copies(snapshot);
  }
  update_groups();
}

const controller::SnapshotRecord* SnapshotWorkload::find_record(
    const TrackedSnapshot& snapshot) const {
  const controller::VolumeRecord* const volume = cluster_.find_record(snapshot.volume);
  if (volume == nullptr) return nullptr;
  const auto& records = cluster_.get_control_plane().get_state().get_snapshots(volume->volume_id);
  const auto entry = records.find(snapshot.snapshot_id);
  return entry == records.end() ? nullptr : &entry->second;
}

std::size_t SnapshotWorkload::check_copies(TrackedSnapshot& snapshot) {
  const auto copies = disk_checker_.read_snapshot(snapshot.volume, *find_record(snapshot));
  snapshot.contents.resize(copies.size());
  std::size_t copy_count = kCopyCountMax;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    copy_count = std::min(copy_count, copies[index].size());
    for (const ContentId content_id : copies[index]) {
      const ContentId expected_id =
          std::exchange(snapshot.contents[index], content_id).value_or(content_id);
      if (content_id == expected_id) continue;
      context_.report_violation(fmt::format(
          "snapshot changed: register {} of snapshot_id={} of {} has content {}; expected {}",
          index, to_integer(snapshot.snapshot_id), snapshot.volume.name, to_integer(content_id),
          to_integer(expected_id)));
    }
  }
  snapshot.volume.history.check_snapshot(snapshot.contents, snapshot.request_time,
                                         snapshot.completion_time.value_or(0));
  context_.record_probe(Probe::kSnapshotChecked, kControllerHost);
  return copy_count;
}

bool SnapshotWorkload::has_deleted_snapshot(const SimulatedNode& node) const {
  store::Store* const store = node.find_serving_store();
  if (store == nullptr) return false;
  const controller::ClusterState& state = cluster_.get_control_plane().get_state();
  return std::ranges::any_of(store->list_members(), [&](const store::MemberStore* member) {
    // A restore leaves the members that it does not choose unchanged.
    if (state.get_orphans().get_records().contains(
            controller::OrphanTable::get_key(member->get_record())))
      return false;
    return member->get_snapshot_count() >
           state.get_snapshots(member->get_record().volume_id).size();
  });
}

}  // namespace keel::simulation
