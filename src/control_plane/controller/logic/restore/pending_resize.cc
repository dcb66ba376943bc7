#include "control_plane/controller/logic/restore/pending_resize.h"

#include "control_plane/controller/logic/placement/capacity.h"
#include "control_plane/controller/logic/placement/placement.h"
#include "control_plane/controller/logic/restore/volume_verification.h"
#include "keel/status.h"

namespace keel::controller {
namespace {

// The resize may have been granted after the end of the logs. A claim has raised the interim size
// to its holder's. Without one, the members must know no attachment after the one that had ended.
bool may_have_used_pending_size(const ClusterState& state, const VolumeRecord& restored,
                                bool is_claimed, const VolumeRecord& verified) {
  // The members of a rolled-back volume do not show the attachments of its predecessor.
  if (restored.lineage) return true;
  for (const auto& [snapshot_id, snapshot] : state.get_snapshots(restored.volume_id))
    if (snapshot.size_bytes > restored.get_granted_allocation().size_bytes) return true;
  if (is_claimed) return false;
  return !restored.lease.has_attachment_ended ||
         verified.lease.attach_epoch != restored.lease.attach_epoch;
}

bool has_missing_member(const StripeRecord& stripe) {
  return std::ranges::count(stripe.members, kMissingStoreId, &Member::store_id) > 0;
}

// The stores are already booked with the pending size, so refit_volume alone moves no member.
bool try_plan_moves(const Context& context, const VolumeRecord& restored, VolumeRecord& volume) {
  Placer placer(context);
  try {
    placer.refit_volume(restored, volume);
  } catch (const Error&) {
    return false;
  }
  for (std::uint32_t slot = 0; slot < wire::kMemberCount; ++slot) {
    for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
      const Member& member = volume.stripes[index].members[slot];
      const StoreEntry& store = context.state.get_store(member.store_id);
      if (!member.destination && is_overbooked(context, store, placer.get_booking(store)) &&
          placer.plan_move(volume, index, slot, [](const StoreEntry&) { return true; }) == nullptr)
        return false;
    }
  }
  return true;
}

}  // namespace

bool try_resume_resize(const Context& context, const VolumeRecord& restored, bool is_claimed,
                       VolumeRecord& verified) {
  if (restored.get_granted_allocation().size_bytes >= restored.size_bytes ||
      may_have_used_pending_size(context.state, restored, is_claimed, verified) ||
      std::ranges::any_of(verified.stripes, has_missing_member))
    return false;
  VolumeRecord resumed = verified;
  // A claim may have lowered the reservation.
  std::uint64_t& granted_iops = resumed.interim_allocation.value().reservation_iops;
  granted_iops = std::min(granted_iops, resumed.qos.reservation_iops);
  if (!try_plan_moves(context, restored, resumed) || !resumed.has_destination()) return false;
  verified = std::move(resumed);
  return true;
}

}  // namespace keel::controller
