#include <fmt/core.h>

#include <thread>

#include "common/logging/log.h"
#include "front_ends/csi/catalog.h"
#include "front_ends/csi/fields.h"
#include "front_ends/csi/services.h"

namespace keel::csi {
namespace {

using Ids = google::protobuf::RepeatedPtrField<std::string>;

v1::GroupSnapshotEntry describe_group(const api::SnapshotGroupInfo& info) {
  v1::GroupSnapshotEntry entry;
  v1::VolumeGroupSnapshot& group = *entry.mutable_group_snapshot();
  group.set_group_snapshot_id(api::format_group_id(info.group_id));
  for (const api::SnapshotInfo& snapshot : info.snapshots)
    *group.add_snapshots() = describe_snapshot(snapshot);
  *group.mutable_creation_time() = make_timestamp(info.creation_time_ms);
  group.set_ready_to_use(!info.is_pending);
  return entry;
}

template <typename Projection>
bool has_members(const api::SnapshotGroupInfo& group, const Ids& ids, Projection get_id) {
  std::multiset<std::string> actual_ids;
  for (const api::SnapshotInfo& snapshot : group.snapshots)
    actual_ids.insert(std::invoke(get_id, snapshot));
  return actual_ids == std::multiset<std::string>{ids.begin(), ids.end()};
}

v1::GroupSnapshotEntry create_group(api::ControlClient& client,
                                    const v1::CreateVolumeGroupSnapshotRequest& request) {
  api::CreateSnapshotGroupRequest creation{derive_name(require_field("name", request.name()))};
  creation.volume_names.assign(request.source_volume_ids().begin(),
                               request.source_volume_ids().end());
  api::validate_group_request(creation);
  validate_snapshot_parameters(request.parameters());
  // As in ensure_snapshot, a pending group completes or is deleted.
  for (std::vector<api::SnapshotGroupInfo> groups;
       !(groups = client.list_snapshot_groups({.name = creation.name})).empty();) {
    if (!has_members(groups.front(), request.source_volume_ids(),
                     &api::SnapshotInfo::volume_name)) {
      throw CallError(CallCode::kAlreadyExists,
                      fmt::format("group \"{}\" exists with other volumes", creation.name));
    }
    if (!groups.front().is_pending) return describe_group(groups.front());
    std::this_thread::sleep_for(kSnapshotPollInterval);
  }
  for (const std::string& name : creation.volume_names) get_volume(client, name);
  const api::SnapshotGroupInfo group = client.create_snapshot_group(creation);
  logging::log_info("created a snapshot group", {{"name", group.name}});
  return describe_group(group);
}

std::optional<api::SnapshotGroupInfo> find_group(api::ControlClient& client,
                                                 const v1::GroupSnapshotSelector& selector) {
  const std::string& id = require_field("group_snapshot_id", selector.group_snapshot_id());
  auto group = find_object([&] { return client.get_snapshot_group(api::parse_group_id(id)); });
  if (group && !has_members(*group, selector.snapshot_ids(), get_snapshot_id))
    throw CallError(CallCode::kInvalidArgument, "snapshot_ids differs from the group's snapshots");
  return group;
}

v1::GroupSnapshotEntry get_group(api::ControlClient& client,
                                 const v1::GroupSnapshotSelector& selector) {
  if (const auto group = find_group(client, selector)) return describe_group(*group);
  throw CallError(CallCode::kNotFound,
                  fmt::format("group \"{}\" does not exist", selector.group_snapshot_id()));
}

v1::Empty delete_group(api::ControlClient& client, const v1::GroupSnapshotSelector& selector) {
  if (const auto group = find_group(client, selector)) {
    client.delete_snapshot_group(group->group_id);
    logging::log_info("deleted a snapshot group", {{"name", group->name}});
  }
  // This removes the volumes that are marked as deleted, and the rest of a group that has ended
  // because an operator has deleted one of its snapshots.
  for (const std::string& snapshot_id : selector.snapshot_ids())
    delete_snapshot(client, snapshot_id);
  return {};
}

}  // namespace

void add_group_controller_service(Methods& methods, api::ControlClient& client) {
  const auto bind = [&](auto function) { return std::bind_front(function, std::ref(client)); };
  methods.add_exclusive_method<v1::CreateVolumeGroupSnapshotRequest>(
      "GroupController/CreateVolumeGroupSnapshot",
      [](const auto& request) { return "@" + request.name(); }, bind(create_group));
  methods.add_method<v1::GroupSnapshotSelector>("GroupController/GetVolumeGroupSnapshot",
                                                bind(get_group));
  methods.add_method<v1::GroupSnapshotSelector>("GroupController/DeleteVolumeGroupSnapshot",
                                                bind(delete_group));
}

}  // namespace keel::csi
