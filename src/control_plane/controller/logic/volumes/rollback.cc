#include "control_plane/controller/logic/volumes/rollback.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/placement/capacity.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/repair/conversion.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "control_plane/controller/logic/volumes/volume_rename.h"
#include "control_plane/controller/logic/volumes/volumes.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// Returns whether a majority of one of the volume's stripes could still serve a holder.
bool can_serve_holder(const VolumeRecord& volume) {
  return std::ranges::any_of(volume.stripes, [](const StripeRecord& stripe) {
    return !stripe.get_layout().is_majority(stripe.filter_slots(&Member::is_lost));
  });
}

// Returns whether each stripe of `successor` has its replicas on the same stores as in `volume`.
bool has_same_replica_stores(const VolumeRecord& volume, const VolumeRecord& successor) {
  const auto get_store_ids = [](const StripeRecord& stripe) {
    std::set<StoreId> store_ids;
    for (const std::uint32_t slot : stripe.get_layout().get_replicas())
      store_ids.insert(stripe.members[slot].store_id);
    return store_ids;
  };
  return std::ranges::equal(volume.stripes, successor.stripes, {}, get_store_ids, get_store_ids);
}

void check_rollback(const VolumeRecord& volume, const api::RollbackRequest& request) {
  if (volume.volume_id != request.volume_id) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("volume \"{}\" has volume_id={}, and not {}; another request has rolled it "
                    "back, or the snapshot belongs to another volume",
                    volume.name, api::format_volume_id(volume.volume_id),
                    api::format_volume_id(request.volume_id)));
  }
  if (const std::string_view holder = volume.lease.get_attachment_holder(); !holder.empty()) {
    throw Error(StatusCode::kConflict,
                fmt::format("volume \"{}\" is attached to \"{}\"; detach it before the rollback, "
                            "or run `keel host release` if that host is dead",
                            volume.name, holder));
  }
  // The successor has other members, so its leases fence no holder of this record.
  if (volume.lease.needs_fencing() && can_serve_holder(volume)) {
    throw Error(StatusCode::kBusy,
                fmt::format("the previous holder of volume \"{}\" is not fenced yet, which needs a "
                            "majority of each stripe; check `keel volume show`, then repeat the "
                            "rollback, or clone the snapshot instead",
                            volume.name));
  }
  if (volume.is_snapshot_pending) {
    throw Error(StatusCode::kBusy,
                fmt::format("a snapshot of volume \"{}\" is pending; wait for it or delete it",
                            volume.name));
  }
}

// The successor gets its whole size at once. Admission objects only to a booking that rises, and
// the volume's stores are already booked with a pending size.
void check_pending_resize(const Context& context, const VolumeRecord& volume,
                          const VolumeRecord& successor) {
  const std::uint64_t granted_bytes = volume.get_granted_allocation().size_bytes;
  if (granted_bytes >= volume.size_bytes) return;
  for (const StripeRecord& stripe : successor.stripes) {
    for (const Member& member : stripe.members) {
      const StoreEntry& store = context.state.get_store(member.store_id);
      if (store.booking.get_bytes() <= get_bookable_bytes(context.policy, store)) continue;
      throw Error(StatusCode::kConflict,
                  fmt::format("volume \"{}\" is still moving for its resize to size_bytes={}, "
                              "which node \"{}\" cannot hold; wait for it, or cancel it by "
                              "returning to size_bytes={}, then repeat the rollback",
                              volume.name, volume.size_bytes, store.node_name, granted_bytes));
    }
  }
}

const SnapshotRecord& get_target_snapshot(const ClusterState& state,
                                          const api::RollbackRequest& request) {
  const ClusterState::SnapshotMap& snapshots = state.get_snapshots(request.snapshot_volume_id);
  if (const auto entry = snapshots.find(request.snapshot_id); entry != snapshots.end())
    return entry->second;
  throw Error(StatusCode::kNotFound,
              fmt::format("the snapshot with snapshot_id={} does not exist; see `keel snapshot "
                          "list`",
                          to_integer(request.snapshot_id)));
}

void add_rollback(const Context& context, const api::RollbackRequest& request, Placer& placer,
                  Transaction& transaction) {
  const ClusterState& state = context.state;
  api::validate_name("request_id", request.request_id.value_or(""));
  const VolumeRecord& volume = get_rollback_volume(context, request);
  if (volume.lineage && volume.lineage->rollback_request_id == request.request_id) return;
  check_rollback(volume, request);
  const SnapshotRecord& snapshot = get_target_snapshot(state, request);
  check_not_deleting(state, *state.find_volume(snapshot.volume_id));
  check_family_size(state, volume);
  check_replicated(state, snapshot);

  VolumeRecord predecessor = volume;
  if (predecessor.interim_allocation) cancel_moves(context, predecessor);
  VolumeRecord successor =
      split_lineage(predecessor, context.generate_id<VolumeId>(), *request.request_id);
  inherit_snapshot(context, snapshot, successor);
  set_target_copy_count(successor, volume.get_target_copy_count());
  check_pending_resize(context, volume, successor);
  successor.lineage->base_ranges = list_base_ranges(state, *successor.origin);
  // The predecessor's space counts also if it is deleted, because nodes free it only later.
  placer.refit_volume(volume, predecessor);
  const std::uint64_t granted_iops = volume.get_granted_allocation().reservation_iops;
  const bool is_increase_pending = granted_iops < volume.qos.reservation_iops;
  if (is_increase_pending) placer.disallow_existing_excess();
  placer.place_clone(successor);
  // The successor keeps granted_iops if it starts on the stores that have served them.
  if (is_increase_pending && successor.interim_allocation &&
      (snapshot.volume_id == volume.volume_id || has_same_replica_stores(volume, successor)))
    successor.interim_allocation->reservation_iops = granted_iops;

  // ClusterState needs the predecessor's new key first, as for a rename.
  if (!predecessor.snapshot_ids.empty()) {
    check_name_unused(context, predecessor.name);
    predecessor.reissue_grants();
    transaction.push_back(state.make_write(std::move(predecessor)));
  } else {
    state.add_deleted_io(predecessor, transaction);
  }
  if (snapshot.volume_id != volume.volume_id) add_parent_condition(state, successor, transaction);
  transaction.push_back(state.make_write(std::move(successor)));
}

}  // namespace

Transaction plan_rollback(const Context& context, const api::RollbackRequest& request) {
  return plan_joint_rollback(context, {&request, 1});
}

Transaction plan_joint_rollback(const Context& context,
                                std::span<const api::RollbackRequest> requests) {
  Transaction transaction;
  Placer placer(context);
  for (const api::RollbackRequest& request : requests)
    add_rollback(context, request, placer, transaction);
  if (transaction.empty()) return {};
  transaction.push_back(context.state.make_admission_write());
  return context.state.add_releases(std::move(transaction));
}

const VolumeRecord& get_rollback_volume(const Context& context,
                                        const api::RollbackRequest& request) {
  return context.state.get_current_volume(select_volume(context, "", request.snapshot_volume_id));
}

std::vector<SnapshotRange> list_base_ranges(const ClusterState& state, const OriginRecord& origin) {
  const VolumeRecord* parent = state.find_volume(origin.volume_id);
  if (parent == nullptr) return {};
  std::vector<SnapshotRange> ranges;
  if (parent->lineage) ranges = parent->lineage->base_ranges;
  if (ranges.empty() && parent->get_lineage_id() != parent->volume_id)
    ranges = list_base_ranges(state, *parent->origin);
  std::erase_if(ranges, [&](const SnapshotRange& range) {
    return state.find_volume(range.volume_id) == nullptr;
  });
  ranges.push_back({origin.volume_id, origin.snapshot_id});
  return ranges;
}

std::string format_predecessor_name(VolumeId volume_id) {
  return "predecessor-" + api::format_volume_id(volume_id);
}

VolumeRecord split_lineage(VolumeRecord& volume, VolumeId successor_id,
                           const std::string& request_id) {
  VolumeRecord successor{.name = volume.name,
                         .tenant = volume.tenant,
                         .volume_id = successor_id,
                         .size_bytes = volume.size_bytes,
                         .tier = volume.tier,
                         .qos = volume.qos,
                         .volume_key = volume.volume_key,
                         .create_request_id = volume.create_request_id,
                         .overrides = volume.overrides,
                         .update_request_ids = volume.update_request_ids,
                         .last_snapshot_id = volume.last_snapshot_id,
                         .io = {.totals = std::exchange(volume.io.totals, {})},
                         .lineage = LineageRecord{volume.get_lineage_id(), request_id},
                         .host_names = std::exchange(volume.host_names, {})};
  successor.image_key = volume.image_key;
  successor.labels = std::exchange(volume.labels, {});
  volume.name = format_predecessor_name(volume.volume_id);
  volume.size_bytes = volume.get_granted_allocation().size_bytes;
  volume.interim_allocation.reset();
  volume.overrides.reservation_iops = volume.qos.reservation_iops = 0;
  volume.lineage = {.lineage_id = volume.get_lineage_id(),
                    .is_predecessor = true,
                    .base_ranges = volume.lineage.value_or(LineageRecord{}).base_ranges};
  volume.lease.has_attachment_ended = true;
  volume.lease.restored_standby.reset();
  return successor;
}

}  // namespace keel::controller
