#include "control_plane/controller/logic/volumes/clones.h"

#include <fmt/format.h>

#include "control_plane/controller/logic/access/volume_keys.h"
#include "control_plane/controller/logic/leases/attachments.h"
#include "control_plane/controller/logic/volumes/snapshots.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// A repair of version 0.1.0 erased the holder's name. A host that resumes such an attachment gets
// no proof that it is its own, and would fence it for good after kNotFound.
void check_attachment_host(const Context& context, const api::AttachRequest& request) {
  const VolumeRecord* volume =
      context.state.find_volume(request.expected_volume_id.value_or(VolumeId{}));
  if (!context.sees_attached_volumes || volume == nullptr || volume->tenant != context.tenant ||
      !is_active_attachment(volume->lease, request.expected_lease_epoch) ||
      !volume->lease.get_attachment_holder().empty()) {
    return;
  }
  throw Error(StatusCode::kPermissionDenied,
              fmt::format("no record has the host that attached volume \"{}\"; if it is \"{}\", an "
                          "administrator assigns it with `keel volume assign`",
                          request.volume_name, context.host_name.value()));
}

VolumeRecord build_reader(const Context& context, const SnapshotRecord& snapshot,
                          const api::AttachRequest& request) {
  const VolumeRecord& parent = get_snapshot_volume(context.state, snapshot);
  VolumeRecord reader{.name = request.volume_name,
                      .tenant = parent.tenant,
                      .volume_id = context.generate_id<VolumeId>(),
                      .size_bytes = snapshot.size_bytes,
                      .create_request_id = request.request_id.value(),
                      .is_reader = true};
  inherit_rates(parent, reader);
  inherit_snapshot(context, snapshot, reader);
  return reader;
}

// Returns the ancestors of a clone of `parent`. Of too many, it keeps the nearest, which share the
// most blocks with the clone, and the oldest, which the most volumes descend from.
Ancestors list_ancestors(const VolumeRecord& parent, const StripeRecord& parent_stripe) {
  Ancestors ancestors = parent_stripe.ancestors.value_or(Ancestors{});
  const bool is_full = ancestors.back() != Origin{};
  std::shift_right(ancestors.begin(), ancestors.end() - (is_full ? ancestors.size() / 2 : 0), 1);
  ancestors.front() = parent.get_origin(parent_stripe);
  return ancestors;
}

}  // namespace

void check_replicated(const ClusterState& state, const SnapshotRecord& snapshot) {
  const VolumeRecord& volume = *state.find_volume(snapshot.volume_id);
  const auto is_lost = [&](const Member& member) {
    const StoreEntry& store = state.get_store(member.store_id);
    return member.is_lost || !store.is_current || store.node_state == api::NodeState::kRemoved;
  };
  for (const StripeRecord& stripe : volume.stripes) {
    if (stripe.replicated_snapshot_id < snapshot.snapshot_id ||
        !(stripe.filter_slots(is_lost) & stripe.get_layout().get_replicas()).empty()) {
      throw Error(StatusCode::kBusy,
                  fmt::format("snapshot \"{}\" is not known to be on all replicas; clone it when "
                              "`keel volume show` reports its volume as clean",
                              format_snapshot_name(state, snapshot)));
    }
  }
}

void inherit_snapshot(const Context& context, const SnapshotRecord& snapshot, VolumeRecord& clone) {
  const VolumeRecord& parent = *context.state.find_volume(snapshot.volume_id);
  clone.origin = {.name = format_snapshot_name(context.state, snapshot),
                  .volume_id = parent.volume_id,
                  .snapshot_id = snapshot.snapshot_id,
                  .family_id = parent.get_family_id()};
  clone.image_key = parent.image_key;
  if (parent.image && !clone.is_reader) {
    rewrap_keys(*context.cluster_keys, clone.volume_key.cluster_key_id, clone);
  } else {
    clone.volume_key = parent.volume_key;
  }
  // The clone's sequences must be higher than those in the snapshot.
  clone.lease.epoch = parent.lease.epoch;
  clone.stripes.resize(parent.stripes.size());
  clone.pending_copy_count = clone.is_reader ? std::nullopt : parent.pending_copy_count;
  for (std::size_t index = 0; index < clone.stripes.size(); ++index) {
    const StripeRecord& parent_stripe = parent.stripes[index];
    StripeRecord& stripe = clone.stripes[index] = make_stripe(parent_stripe.get_layout());
    stripe.origin_sequence = snapshot.stripes[index].sequence;
    if (parent.origin) stripe.ancestors = list_ancestors(parent, parent_stripe);
    for (const std::uint32_t slot : stripe.get_layout().get_members()) {
      const StoreId store_id = parent_stripe.members[slot].store_id;
      stripe.members[slot] = {context.generate_id<MemberId>(), store_id,
                              /*is_lost=*/store_id == kMissingStoreId};
    }
    stripe.is_clean =
        parent_stripe.is_clean &&
        std::ranges::all_of(stripe.get_layout().get_replicas(), [&](std::uint32_t slot) {
          return context.is_reachable(stripe.members[slot]);
        });
  }
}

void inherit_rates(const VolumeRecord& volume, VolumeRecord& reader) {
  reader.tier = volume.tier;
  reader.qos = volume.qos;
  reader.overrides = volume.overrides;
  reader.overrides.reservation_iops = reader.qos.reservation_iops = 0;
}

void add_parent_condition(const ClusterState& state, const VolumeRecord& clone,
                          Transaction& transaction) {
  const VolumeRecord& parent = *state.find_volume(clone.origin->volume_id);
  const auto add_condition = [&](const VolumeRecord& volume) {
    if (std::ranges::count(transaction, get_record_key(volume), &Write::key) == 0)
      transaction.push_back(state.make_write(volume));
  };
  add_condition(parent);
  if (clone.is_reader) add_condition(state.get_current_volume(parent));
}

VolumeRecord get_attachment_record(const Context& context, const api::AttachRequest& request) {
  if (const VolumeRecord* volume = context.find_volume(request.volume_name)) return *volume;
  check_attachment_host(context, request);
  const std::optional<api::SnapshotName> name = api::split_snapshot_name(request.volume_name);
  if (!name || context.find_volume(name->volume_name) == nullptr)
    return context.get_volume(request.volume_name);
  return build_reader(context, get_complete_snapshot(context, *name), request);
}

void check_writable(const VolumeRecord& volume) {
  if (volume.is_predecessor()) {
    throw Error(StatusCode::kConflict,
                fmt::format("a rollback has replaced volume \"{}\", which only keeps snapshots; "
                            "repeat the command with the volume's own name",
                            volume.name));
  }
  if (!volume.is_reader) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("\"{}\" is a snapshot, and not a volume; see `keel snapshot --help`",
                          volume.name));
}

bool has_waiting_reader(const Context& context, const VolumeRecord& volume) {
  for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
    const StripeRecord& stripe = volume.stripes[index];
    const auto is_waiting = [&](VolumeId clone_id) {
      const VolumeRecord& clone = *context.state.find_volume(clone_id);
      return clone.is_reader && !clone.stripes[index].is_available &&
             stripe.replicated_snapshot_id < clone.origin->snapshot_id;
    };
    if (stripe.replicated_snapshot_id < volume.last_snapshot_id &&
        context.has_live_majority(stripe) &&
        std::ranges::any_of(context.state.get_clone_ids(volume.volume_id), is_waiting))
      return true;
  }
  return false;
}

bool shares_blocks(const ClusterState& state, const VolumeRecord& volume) {
  return state.get_family_size(volume.get_family_id()) > 1 + volume.snapshot_ids.size();
}

}  // namespace keel::controller
