#include "control_plane/controller/logic/access/assignments.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// Returns a reader of one of the volume's snapshots that `host` has attached, or null.
const VolumeRecord* find_attached_reader(const ClusterState& state, const VolumeRecord& volume,
                                         std::string_view host) {
  for (const VolumeRecord* owner : state.list_lineage(volume)) {
    for (const VolumeId clone_id : state.get_clone_ids(owner->volume_id)) {
      const VolumeRecord* clone = state.find_volume(clone_id);
      if (clone->is_reader && is_attached_on_host(clone->lease, host)) return clone;
    }
  }
  return nullptr;
}

// A holder without the assignment would get no further grants, and so stall at the next repair.
void check_detached(const ClusterState& state, const VolumeRecord& volume, std::string_view host) {
  const VolumeRecord* record =
      is_attached_on_host(volume.lease, host) ? &volume : find_attached_reader(state, volume, host);
  if (record == nullptr) return;
  throw Error(StatusCode::kConflict,
              fmt::format("\"{}\" is attached on host \"{}\"; detach it there, use --force to fail "
                          "its I/O, or run `keel host release` if that host is dead",
                          record->name, host));
}

// Only the holder of a lease writes, and a restore raises the last epoch of every volume.
bool is_unwritten(const VolumeRecord& volume) {
  return volume.lease.get_last_epoch() == LeaseEpoch{} &&
         volume.provenance == Provenance::kVerified && !volume.origin && !volume.lineage &&
         volume.last_snapshot_id == SnapshotId{};
}

// Returns the volume with new members on its host's stores, or nothing if it keeps its members.
std::optional<VolumeRecord> relocate_to_host(const Context& context, VolumeRecord volume) try {
  const ClusterState& state = context.state;
  if (state.get_store_ids().size() <= context.policy.stores_per_host || !is_unwritten(volume) ||
      state.get_unsettled_volume_ids().contains(volume.volume_id))
    return std::nullopt;
  Placer{context}.relocate_volume(volume);
  return volume;
} catch (const Error&) {
  return std::nullopt;  // Admission has refused the new members, and the present ones stay booked.
}

}  // namespace

Transaction plan_assignment(const Context& context, const api::AssignmentRequest& request,
                            bool is_assigned) {
  (is_assigned ? api::validate_new_name : api::validate_name)("host_name", request.host_name);
  api::validate_name("request_id", request.request_id.value_or(""));
  VolumeRecord volume = select_volume(context, "", request.volume_id);
  if (std::ranges::count(volume.update_request_ids, *request.request_id) > 0) return {};
  check_writable(volume);
  if (!is_assigned && request.is_forced.value_or(false)) {
    if (const VolumeRecord* reader = find_attached_reader(context.state, volume, request.host_name))
      return context.state.make_deletion(*reader);
    release_volume(volume, request.host_name);
  } else if (!is_assigned && volume.is_assigned_to(request.host_name)) {
    check_detached(context.state, volume, request.host_name);
  }
  append_request_id(volume.update_request_ids, *request.request_id);
  const bool is_new_host = is_assigned && !volume.is_assigned_to(request.host_name);
  set_assignment(volume, request.host_name, is_assigned);
  if (is_assigned && volume.host_names.size() > kVolumeHostCountMax) {
    throw Error(StatusCode::kInsufficientCapacity,
                fmt::format("volume \"{}\" has its maximum of {} hosts; unassign one", volume.name,
                            kVolumeHostCountMax));
  }
  // A holder whose token was limited before this assignment has missed grants.
  if (is_assigned) volume.reissue_grants();
  if (auto relocated = is_new_host ? relocate_to_host(context, volume) : std::nullopt)
    return {context.state.make_write(std::move(*relocated)), context.state.make_admission_write()};
  return {context.state.make_write(std::move(volume))};
}

void set_assignment(VolumeRecord& volume, std::string_view host_name, bool is_assigned) {
  if (!is_assigned) {
    std::erase(volume.host_names, host_name);
  } else if (!volume.is_assigned_to(host_name)) {
    volume.host_names.emplace_back(host_name);
  }
}

std::vector<const VolumeRecord*> list_assigned_volumes(const ClusterState& state,
                                                       std::string_view host_name) {
  std::vector<const VolumeRecord*> volumes = state.list_host_volumes(host_name);
  std::erase_if(volumes,
                [&](const VolumeRecord* volume) { return !volume->is_assigned_to(host_name); });
  return volumes;
}

}  // namespace keel::controller
