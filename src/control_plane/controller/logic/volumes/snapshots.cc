#include "control_plane/controller/logic/volumes/snapshots.h"

#include <fmt/format.h>

#include "common/base/geometry.h"
#include "control_plane/controller/logic/access/tenants.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/volume_backups/backup_jobs.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/images.h"
#include "control_plane/controller/logic/volumes/snapshot_groups.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using api::SnapshotName;

void check_creation(const ClusterState& state, const VolumeRecord& volume) {
  check_writable(volume);
  check_not_deleting(state, volume);
  check_not_being_restored(state, volume);
  if (count_snapshots(state, volume) >= kSnapshotCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("volume \"{}\" has its maximum of {} snapshots; delete one",
                            volume.name, kSnapshotCountMax));
  }
  check_family_size(state, volume);
  if (volume.is_snapshot_pending) {
    throw Error(
        StatusCode::kBusy,
        fmt::format("another snapshot of volume \"{}\" is pending; wait for it or delete it",
                    volume.name));
  }
}

// Members learn of deletions only through heartbeats, and refuse a marker at 2 * kSnapshotCountMax
// snapshots, which would block all later writes. So a rotation cannot continue without heartbeats.
void check_deletions_delivered(const Context& context, const VolumeRecord& volume) {
  constexpr std::uint32_t kCheckInterval = kSnapshotCountMax / 2;
  const auto created_count = to_integer(volume.last_snapshot_id);
  if (created_count < kSnapshotCountMax + kCheckInterval || created_count % kCheckInterval != 0)
    return;
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const auto down_count =
        std::ranges::count_if(volume.stripes[index].members, [&](const Member& member) {
          return context.is_down(context.state.get_store(member.store_id));
        });
    if (down_count < volume.stripes[index].get_layout().get_copy_count()) continue;
    throw Error(
        StatusCode::kConflict,
        fmt::format("{} members of stripe {} of volume \"{}\" are down and may still store its "
                    "deleted snapshots; retry when `keel node list` shows their nodes as up",
                    down_count, index, volume.name));
  }
}

// `snapshot_ids` must ascend.
void check_no_reader(const ClusterState& state, VolumeId volume_id,
                     std::span<const SnapshotId> snapshot_ids) {
  for (const VolumeId clone_id : state.get_clone_ids(volume_id)) {
    const VolumeRecord& clone = *state.find_volume(clone_id);
    if (clone.is_reader && !is_image_reader(clone) &&
        std::ranges::binary_search(snapshot_ids, clone.origin->snapshot_id)) {
      throw Error(StatusCode::kConflict,
                  fmt::format("snapshot \"{}\" is attached to \"{}\"; detach it first, after "
                              "`keel snapshot attach --force` if that holder is gone",
                              clone.origin->name, clone.lease.holder));
    }
  }
}

// The next snapshot may share any block that the deleted one had booked.
void transfer_booking(const SnapshotRecord& deleted, SnapshotRecord& next, VolumeRecord& volume) {
  for (std::size_t index = 0; index < next.stripes.size(); ++index) {
    SnapshotStripe& stripe = next.stripes[index];
    const std::uint64_t block_count =
        std::min(deleted.stripes[index].booked_block_count,
                 stripe.allocated_block_count - stripe.booked_block_count);
    stripe.booked_block_count += block_count;
    volume.stripes[index].snapshot_block_count += block_count;
  }
}

void add_deletion(const ClusterState& state, const SnapshotRecord& snapshot,
                  Transaction& transaction) {
  check_no_reader(state, snapshot.volume_id, {&snapshot.snapshot_id, 1});
  VolumeRecord volume = *state.find_volume(snapshot.volume_id);
  if (transaction.empty()) {
    transaction = state.make_deletion(DeletionKind::kSnapshot, get_record_key(snapshot),
                                      volume.tenant, snapshot.create_request_id);
  } else {
    transaction.push_back(state.make_write(get_record_key(snapshot), std::monostate{}));
  }
  if (volume.is_pending(snapshot.snapshot_id)) {
    volume.end_pending_snapshot();
    for (StripeRecord& stripe : volume.stripes) stripe.grant_revision = kCommitRevision;
  }
  std::erase(volume.snapshot_ids, snapshot.snapshot_id);
  for (std::size_t index = 0; index < volume.stripes.size(); ++index)
    volume.stripes[index].snapshot_block_count -= snapshot.stripes[index].booked_block_count;
  const ClusterState::SnapshotMap& snapshots = state.get_snapshots(snapshot.volume_id);
  if (const auto entry = snapshots.upper_bound(snapshot.snapshot_id); entry != snapshots.end()) {
    SnapshotRecord next = entry->second;
    transfer_booking(snapshot, next, volume);
    transaction.push_back(state.make_write(std::move(next)));
  }
  if (volume.is_predecessor() && volume.snapshot_ids.empty()) {
    transaction.push_back(state.make_write(get_record_key(volume), std::monostate{}));
    state.add_deleted_io(volume, transaction);
  } else {
    transaction.push_back(state.make_write(std::move(volume)));
  }
}

}  // namespace

bool is_snapshot_created(const Context& context, const api::CreateSnapshotRequest& request) {
  const SnapshotName snapshot_name{request.volume_name, request.name};
  api::validate_snapshot_name(snapshot_name);
  api::validate_new_name("snapshot name", request.name);
  api::validate_name("request_id", request.request_id.value_or(""));
  context.get_volume(request.volume_name);
  const std::string name = to_string(snapshot_name);
  if (context.state.is_deleted_creation(context.tenant, *request.request_id)) {
    throw Error(StatusCode::kConflict,
                fmt::format("snapshot \"{}\" was deleted, or the volume's holder did not take it "
                            "within {} s; check `keel volume show`, then create it again",
                            name, api::kSnapshotTimeout.count()));
  }
  const SnapshotRecord* snapshot = find_snapshot(context, name);
  if (snapshot != nullptr && snapshot->create_request_id == request.request_id) return true;
  if (snapshot == nullptr && context.state.find_volume(name, context.tenant) == nullptr)
    return false;
  throw Error(StatusCode::kConflict,
              fmt::format("{} \"{}\" already exists; choose another name or delete it",
                          snapshot != nullptr ? "snapshot" : "volume", name));
}

void check_snapshot_limits(const Context& context, std::size_t added_count) {
  if (context.state.get_volume_totals().snapshot_count + added_count > kClusterSnapshotCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("the cluster has its maximum of {} snapshots; delete some",
                            kClusterSnapshotCountMax));
  }
  check_quota(context.state, std::string{context.tenant}, {.snapshot_count = added_count});
}

Transaction plan_snapshot_creation(const Context& context,
                                   const api::CreateSnapshotRequest& request,
                                   std::uint64_t creation_time_ms) {
  if (is_snapshot_created(context, request)) return {};
  check_snapshot_limits(context, 1);
  VolumeRecord volume = context.get_volume(request.volume_name);
  Placer placer(context);
  SnapshotRecord snapshot = start_snapshot(context, request, creation_time_ms, placer, volume);
  const ClusterState& state = context.state;
  return {state.make_write(std::move(snapshot)), state.make_write(std::move(volume)),
          state.make_admission_write()};
}

SnapshotRecord start_snapshot(const Context& context, const api::CreateSnapshotRequest& request,
                              std::uint64_t creation_time_ms, Placer& placer,
                              VolumeRecord& volume) {
  const VolumeRecord& previous = *context.state.find_volume(volume.volume_id);
  check_creation(context.state, previous);
  check_deletions_delivered(context, previous);
  volume.last_snapshot_id = get_successor(volume.last_snapshot_id);
  volume.snapshot_ids.push_back(volume.last_snapshot_id);
  volume.is_snapshot_pending = true;
  SnapshotRecord snapshot{.volume_id = volume.volume_id,
                          .snapshot_id = volume.last_snapshot_id,
                          .name = request.name,
                          .create_request_id = request.request_id.value(),
                          .creation_time_ms = creation_time_ms,
                          .size_bytes = volume.get_granted_allocation().size_bytes};
  // Only the holder's report tells how much of the volume is written.
  const std::uint64_t block_count = get_stripe_block_count(snapshot.size_bytes, volume);
  for (StripeRecord& stripe : volume.stripes) {
    snapshot.stripes.push_back(
        {.allocated_block_count = block_count, .booked_block_count = block_count});
    stripe.snapshot_block_count += block_count;
    stripe.grant_revision = kCommitRevision;
  }
  placer.admit_snapshot(previous, volume);
  return snapshot;
}

Transaction plan_snapshot_deletion(const Context& context, VolumeId volume_id,
                                   SnapshotId snapshot_id) {
  const ClusterState& state = context.state;
  const ClusterState::SnapshotMap& snapshots = state.get_snapshots(volume_id);
  const auto entry = snapshots.find(snapshot_id);
  if (context.find_volume(volume_id) == nullptr || entry == snapshots.end()) return {};
  const SnapshotRecord& snapshot = entry->second;
  if (snapshot.group && state.find_volume(volume_id)->is_pending(snapshot_id))
    return plan_joint_deletion(state, state.list_group_members(snapshot.group->group_id));
  return plan_joint_deletion(state, std::array{&snapshot});
}

Transaction plan_joint_deletion(const ClusterState& state,
                                std::span<const SnapshotRecord* const> snapshots) {
  Transaction transaction;
  for (const SnapshotRecord* snapshot : snapshots) add_deletion(state, *snapshot, transaction);
  for (const SnapshotRecord* snapshot : snapshots) {
    Transaction deletion =
        plan_image_reader_deletion(state, snapshot->volume_id, {&snapshot->snapshot_id, 1});
    if (!deletion.empty()) return deletion;
  }
  return state.add_releases(std::move(transaction));
}

bool is_taken_by_backup(const SnapshotRecord& snapshot) {
  return api::is_backup_snapshot_name(snapshot.name) && snapshot.create_request_id == snapshot.name;
}

void check_snapshots_unused(const ClusterState& state, const VolumeRecord& volume) {
  for (const VolumeRecord* owner : state.list_lineage(volume))
    check_no_reader(state, owner->volume_id, owner->snapshot_ids);
}

void complete_snapshot(const ClusterState& state, const wire::LeaseReport& report,
                       VolumeRecord& volume, Transaction& transaction) {
  // A replica that forks a clone settles its parent up to the snapshot's sequence, which must not
  // reach the writes of a later holder.
  const auto has_later_epoch = [&](const wire::StripeReport& stripe) {
    return get_epoch(stripe.snapshot.sequence) > report.lease_epoch;
  };
  std::optional<PendingGroupRecord>& group = volume.pending_group;
  if (!volume.is_pending(report.get_complete_snapshot_id()) ||
      (group && (!group->pause_us || group->is_taken)) ||
      std::ranges::any_of(report.stripes, has_later_epoch))
    return;
  const std::vector<SnapshotId>& ids = volume.snapshot_ids;
  const SnapshotId previous_id = ids.size() > 1 ? ids[ids.size() - 2] : SnapshotId{};
  SnapshotRecord snapshot = state.get_snapshots(volume.volume_id).at(ids.back());
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const SnapshotSummary& summary = report.stripes[index].snapshot;
    SnapshotStripe& stripe = snapshot.stripes[index];
    volume.stripes[index].snapshot_block_count -= stripe.booked_block_count;
    stripe.sequence = summary.sequence;
    stripe.booked_block_count = stripe.allocated_block_count =
        std::min(stripe.allocated_block_count, summary.allocated_block_count);
    // The member may have compared with a snapshot whose deletion it has not received yet.
    if (summary.previous_snapshot_id == previous_id)
      stripe.booked_block_count = std::min(stripe.booked_block_count, summary.added_block_count);
    volume.stripes[index].snapshot_block_count += stripe.booked_block_count;
  }
  if (group) {
    group->is_taken = true;
    snapshot.group.value().pause_us = *group->pause_us;
  } else {
    volume.end_pending_snapshot();
  }
  transaction.push_back(state.make_write(std::move(snapshot)));
}

const SnapshotRecord& get_snapshot(const Context& context, const SnapshotName& name) {
  api::validate_snapshot_name(name);
  context.get_volume(name.volume_name);
  if (const SnapshotRecord* snapshot = find_snapshot(context, to_string(name))) return *snapshot;
  throw Error(
      StatusCode::kNotFound,
      fmt::format("snapshot \"{}\" does not exist; see `keel snapshot list`", to_string(name)));
}

const SnapshotRecord& get_complete_snapshot(const Context& context, const SnapshotName& name) {
  const SnapshotRecord& snapshot = get_snapshot(context, name);
  if (!context.find_volume(snapshot.volume_id)->is_pending(snapshot.snapshot_id)) return snapshot;
  throw Error(StatusCode::kConflict,
              fmt::format("snapshot \"{}\" is pending; wait until the volume's holder has taken it",
                          to_string(name)));
}

const SnapshotRecord* find_snapshot(const Context& context, std::string_view text) {
  const std::optional<SnapshotName> name = api::split_snapshot_name(text);
  const VolumeRecord* volume = name ? context.find_volume(name->volume_name) : nullptr;
  if (volume == nullptr) return nullptr;
  for (const SnapshotRecord* snapshot : list_snapshot_records(context.state, *volume))
    if (snapshot->name == name->name) return snapshot;
  return nullptr;
}

std::vector<const SnapshotRecord*> list_snapshot_records(const ClusterState& state,
                                                         const VolumeRecord& volume) {
  std::vector<const SnapshotRecord*> snapshots;
  for (const VolumeRecord* owner : state.list_lineage(volume))
    for (const auto& [snapshot_id, snapshot] : state.get_snapshots(owner->volume_id))
      snapshots.push_back(&snapshot);
  return snapshots;
}

std::size_t count_snapshots(const ClusterState& state, const VolumeRecord& volume) {
  std::size_t snapshot_count = 0;
  for (const VolumeRecord* owner : state.list_lineage(volume))
    snapshot_count += owner->snapshot_ids.size();
  return snapshot_count;
}

const VolumeRecord& get_snapshot_volume(const ClusterState& state, const SnapshotRecord& snapshot) {
  return state.get_current_volume(*state.find_volume(snapshot.volume_id));
}

std::string format_snapshot_name(const ClusterState& state, const SnapshotRecord& snapshot) {
  return to_string(SnapshotName{get_snapshot_volume(state, snapshot).name, snapshot.name});
}

void check_family_size(const ClusterState& state, const VolumeRecord& volume) {
  if (state.get_family_size(volume.get_family_id()) < kFamilySizeMax) return;
  throw Error(StatusCode::kInsufficientCapacity,
              fmt::format("volume \"{}\" shares its ancestry with the maximum of {} volumes and "
                          "snapshots; delete some, or copy its data to a new volume",
                          volume.name, kFamilySizeMax));
}

api::SnapshotInfo describe_snapshot(const ClusterState& state, const SnapshotRecord& snapshot) {
  const VolumeRecord& volume = *state.find_volume(snapshot.volume_id);
  api::SnapshotInfo info{.volume_name = get_snapshot_volume(state, snapshot).name,
                         .name = snapshot.name,
                         .volume_id = volume.volume_id,
                         .snapshot_id = snapshot.snapshot_id,
                         .is_pending = volume.is_pending(snapshot.snapshot_id),
                         .creation_time_ms = snapshot.creation_time_ms,
                         .size_bytes = snapshot.size_bytes};
  for (const SnapshotStripe& stripe : snapshot.stripes) {
    info.allocated_bytes += stripe.allocated_block_count * kBlockBytes;
    info.booked_bytes += stripe.booked_block_count * kBlockBytes;
  }
  const std::string reader_name = to_string(SnapshotName{info.volume_name, snapshot.name});
  if (const VolumeRecord* reader = state.find_volume(reader_name, volume.tenant))
    info.holder = reader->lease.holder;
  if (is_in_group(state, snapshot)) info.group_id = snapshot.group->group_id;
  return info;
}

std::vector<api::SnapshotInfo> list_snapshots(const ClusterState& state,
                                              const VolumeRecord& volume) {
  std::vector<api::SnapshotInfo> infos;
  for (const SnapshotRecord* snapshot : list_snapshot_records(state, volume))
    infos.push_back(describe_snapshot(state, *snapshot));
  return infos;
}

}  // namespace keel::controller
