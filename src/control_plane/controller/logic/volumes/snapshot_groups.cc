#include "control_plane/controller/logic/volumes/snapshot_groups.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/leases/leases.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

using wire::BarrierStage;

// A page ends with the volume at which it has examined this many volumes and snapshots,
constexpr std::size_t kPageRecordCountMax = 20'000;
// or has described this many snapshots.
constexpr std::size_t kPageMemberCountMax = 1000;

void check_distinct(std::vector<std::string> volume_names) {
  std::ranges::sort(volume_names);
  const auto duplicate = std::ranges::adjacent_find(volume_names);
  if (duplicate == volume_names.end()) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("volume \"{}\" is listed twice", *duplicate));
}

void check_member_count(std::string_view parameter, std::size_t count,
                        const GroupMembers& members) {
  if (count == members.size()) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("{} has {} elements; expected {}, one for each snapshot of the group",
                          parameter, count, members.size()));
}

std::vector<std::string> list_volume_names(const Context& context,
                                           const api::CreateSnapshotGroupRequest& request) {
  api::validate_group_request(request);
  std::vector<std::string> names = request.volume_names;
  for (const VolumeId volume_id : request.volume_ids)
    names.push_back(select_volume(context, "", volume_id).name);
  check_distinct(names);
  return names;
}

// A later holder cannot know whether the previous one has released completions too early.
bool has_failed(const VolumeRecord& volume) {
  const std::optional<PendingGroupRecord>& group = volume.pending_group;
  return !group || group->is_aborted ||
         (!group->pause_us && volume.lease.epoch > group->lease_epoch);
}

// Returns null unless `report` describes the barrier of the volume's pending group.
const wire::BarrierProgress* find_progress(const wire::LeaseReport& report,
                                           const VolumeRecord& volume) {
  const std::optional<wire::BarrierProgress>& progress = report.barrier_progress;
  return progress && progress->barrier == find_snapshot_barrier(volume) ? &*progress : nullptr;
}

}  // namespace

Transaction plan_group_creation(const Context& context,
                                const api::CreateSnapshotGroupRequest& request,
                                std::uint64_t creation_time_ms) {
  const ClusterState& state = context.state;
  const std::vector<std::string> volume_names = list_volume_names(context, request);
  if (state.is_deleted_creation(context.tenant, request.request_id.value_or(""))) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("snapshot group \"{}\" was deleted, or has failed because a volume's holder "
                    "was replaced, stalled for {} s at the barrier, or did not take its snapshot "
                    "within {} s; check `keel volume show`, then create it again",
                    request.name, wire::kBarrierTimeout.count(), api::kSnapshotTimeout.count()));
  }
  const auto make_request = [&](const std::string& volume_name) {
    return api::CreateSnapshotRequest{volume_name, request.name, request.request_id};
  };
  const auto is_created = [&](const std::string& volume_name) {
    return is_snapshot_created(context, make_request(volume_name));
  };
  if (std::ranges::count_if(volume_names, is_created) > 0) return {};
  check_snapshot_limits(context, volume_names.size());

  const wire::SnapshotBarrier barrier{context.generate_id<SnapshotGroupId>(),
                                      static_cast<std::uint32_t>(volume_names.size())};
  Placer placer(context);
  Transaction transaction;
  for (std::uint32_t index = 0; index < barrier.member_count; ++index) {
    VolumeRecord volume = context.get_volume(volume_names[index]);
    SnapshotRecord snapshot =
        start_snapshot(context, make_request(volume.name), creation_time_ms, placer, volume);
    snapshot.group = {barrier.group_id, index, barrier.member_count};
    const bool is_held = volume.lease.holder_kind != HolderKind::kNone;
    volume.pending_group = {barrier, is_held ? volume.lease.epoch : get_next_epoch(volume)};
    transaction.push_back(state.make_write(std::move(snapshot)));
    transaction.push_back(state.make_write(std::move(volume)));
  }
  transaction.push_back(state.make_admission_write());
  return transaction;
}

GroupMembers get_created_group(const Context& context,
                               const api::CreateSnapshotGroupRequest& request) {
  GroupMembers snapshots;
  for (const std::string& volume_name : list_volume_names(context, request))
    snapshots.push_back(
        find_snapshot(context, to_string(api::SnapshotName{volume_name, request.name})));
  const SnapshotRecord* first = snapshots.front();
  if (first != nullptr && is_in_group(context.state, *first) &&
      snapshots == context.state.list_group_members(first->group->group_id))
    return snapshots;
  throw Error(StatusCode::kConflict,
              fmt::format("request_id \"{}\" has created other snapshots; use a new request_id",
                          request.request_id.value_or("")));
}

std::optional<wire::SnapshotBarrier> find_snapshot_barrier(const VolumeRecord& volume) {
  const std::optional<PendingGroupRecord>& group = volume.pending_group;
  if (!group || group->lease_epoch != volume.lease.epoch) return std::nullopt;
  return group->barrier;
}

void apply_barrier_progress(const wire::LeaseReport& report, VolumeRecord& volume) {
  const wire::BarrierProgress* progress = find_progress(report, volume);
  if (progress == nullptr) return;
  if (progress->stage == BarrierStage::kReleased)
    volume.pending_group->pause_us = progress->pause_us;
  volume.pending_group->is_aborted |= progress->stage == BarrierStage::kAborted;
}

// Only a holder's own final report, which has the stripes, proves that it has queued no markers.
void pass_barrier_to_next_lease(const wire::LeaseReport& report, VolumeRecord& volume) {
  const wire::BarrierProgress* progress = find_progress(report, volume);
  if (find_snapshot_barrier(volume) && !report.stripes.empty() &&
      (progress == nullptr || progress->stage < BarrierStage::kMarked))
    volume.pending_group->lease_epoch = get_successor(volume.lease.get_last_epoch());
}

Transaction plan_group_decision(const ClusterState& state, const VolumeRecord& volume) {
  if (!volume.pending_group || state.is_restoring()) return {};
  const wire::SnapshotBarrier& barrier = volume.pending_group->barrier;
  const GroupMembers members = state.list_group_members(barrier.group_id);
  std::vector<const VolumeRecord*> volumes;
  for (const SnapshotRecord* member : members)
    volumes.push_back(state.find_volume(member->volume_id));
  if (members.size() < barrier.member_count ||
      std::ranges::any_of(volumes, [](const VolumeRecord* member) { return has_failed(*member); }))
    return plan_joint_deletion(state, members);
  if (!std::ranges::all_of(
          volumes, [](const VolumeRecord* member) { return member->pending_group->is_taken; }))
    return {};
  Transaction transaction;
  for (const VolumeRecord* member : volumes) {
    VolumeRecord completed = *member;
    completed.end_pending_snapshot();
    transaction.push_back(state.make_write(std::move(completed)));
  }
  return transaction;
}

bool is_in_group(const ClusterState& state, const SnapshotRecord& snapshot) {
  return snapshot.group &&
         state.list_group_members(snapshot.group->group_id).size() == snapshot.group->member_count;
}

GroupMembers list_visible_members(const Context& context, SnapshotGroupId group_id) {
  const GroupMembers members = context.state.list_group_members(group_id);
  const auto is_visible = [&](const SnapshotRecord* member) {
    return context.find_volume(member->volume_id) != nullptr;
  };
  return std::ranges::all_of(members, is_visible) ? members : GroupMembers{};
}

GroupMembers get_group(const Context& context, SnapshotGroupId group_id) {
  GroupMembers members = list_visible_members(context, group_id);
  if (!members.empty() && is_in_group(context.state, *members.front())) return members;
  throw Error(StatusCode::kNotFound,
              fmt::format("the snapshot group with group_id={} does not exist, or one of its "
                          "snapshots was deleted; see `keel snapshot list-groups`",
                          api::format_group_id(group_id)));
}

api::SnapshotGroupInfo describe_group(const ClusterState& state, const GroupMembers& members) {
  const SnapshotRecord& first = *members.front();
  api::SnapshotGroupInfo info{.group_id = first.group.value().group_id,
                              .name = first.name,
                              .creation_time_ms = first.creation_time_ms};
  for (const SnapshotRecord* member : members) {
    info.snapshots.push_back(describe_snapshot(state, *member));
    info.volume_ids.push_back(get_snapshot_volume(state, *member).volume_id);
    info.is_pending |= info.snapshots.back().is_pending;
    info.pause_us = std::max(info.pause_us, member->group.value().pause_us);
  }
  return info;
}

api::SnapshotGroupPage list_group_page(const Context& context,
                                       const api::SnapshotGroupFilter& filter,
                                       std::string_view start_after) {
  const ClusterState& state = context.state;
  api::SnapshotGroupPage page;
  std::size_t record_count = 0;
  std::size_t member_count = 0;
  const auto add_groups = [&](const VolumeRecord& volume) {
    ++record_count;
    for (const SnapshotRecord* snapshot : list_snapshot_records(state, volume)) {
      ++record_count;
      if (!snapshot->group || (filter.name && filter.name != snapshot->name) ||
          (!filter.volume_name && snapshot->group->member_index > 0))
        continue;
      const GroupMembers members = list_visible_members(context, snapshot->group->group_id);
      if (members.size() < snapshot->group->member_count) continue;
      page.groups.push_back(describe_group(state, members));
      member_count += members.size();
    }
  };
  if (filter.volume_name) {
    add_groups(context.get_volume(*filter.volume_name));
    return page;
  }
  const ClusterState::VolumeMap& volumes = state.get_volumes();
  for (auto entry = volumes.upper_bound(qualify_name(context.tenant, start_after));
       entry != volumes.end() && entry->second->tenant == context.tenant; ++entry) {
    const VolumeRecord& volume = *entry->second;
    if (volume.is_predecessor() || !context.is_visible(volume)) continue;
    add_groups(volume);
    if (record_count < kPageRecordCountMax && member_count < kPageMemberCountMax) continue;
    page.next_start_after = volume.name;
    break;
  }
  return page;
}

std::vector<api::CreateVolumeRequest> list_group_clones(
    const Context& context, const api::CloneSnapshotGroupRequest& request) {
  const GroupMembers members = get_group(context, request.group_id);
  check_member_count("names", request.names.size(), members);
  check_distinct(request.names);
  std::vector<api::CreateVolumeRequest> clones;
  for (std::size_t index = 0; index < members.size(); ++index) {
    clones.push_back({.name = request.names[index],
                      .tier = request.tier,
                      .request_id = fmt::format("{}/{}", request.request_id.value(), index),
                      .origin = format_snapshot_name(context.state, *members[index]),
                      .host_name = request.host_name});
  }
  return clones;
}

std::vector<api::RollbackRequest> list_group_rollbacks(const Context& context,
                                                       const api::GroupRollbackRequest& request) {
  const GroupMembers members = get_group(context, request.group_id);
  check_member_count("volume_ids", request.volume_ids.size(), members);
  std::vector<api::RollbackRequest> rollbacks;
  for (std::size_t index = 0; index < members.size(); ++index) {
    rollbacks.push_back({request.volume_ids[index], members[index]->volume_id,
                         members[index]->snapshot_id, request.request_id});
  }
  return rollbacks;
}

}  // namespace keel::controller
