#include "control_plane/controller/logic/repair/recovery_progress.h"

#include "common/base/geometry.h"
#include "control_plane/controller/logic/monitoring/status.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "control_plane/controller/logic/state/store_filter.h"

namespace keel::controller {
namespace {

const MemberSizes& get_member_sizes(const StoreEntry& store) {
  return store.record.heartbeat.statistics.member_sizes;
}

std::uint64_t estimate_replica_bytes(const Context& context, const VolumeRecord& volume,
                                     const StripeRecord& stripe, std::uint32_t slot) {
  const std::uint32_t source_slot = stripe.get_source_slot(slot);
  // Empty replicas finish at once, so those in progress are fuller than the average.
  const MemberSizes& source =
      get_member_sizes(context.state.get_store(stripe.members[source_slot].store_id));
  if (stripe.is_replacing(slot) && source.source_count > 0)
    return source.source_bytes / source.source_count;
  // The sums of a store that is down still include the members that have been replaced since.
  const Member& replica =
      stripe.members[context.is_live(stripe.members[slot]) ? slot : source_slot];
  const StoreEntry& store = context.state.get_store(replica.store_id);
  return static_cast<double>(get_member_sizes(store).replica_bytes) *
         get_demand(volume, stripe, slot).bytes /
         std::max<std::uint64_t>(store.booking.get_replica_bytes(), 1);
}

// Returns what the pending copies transfer from their start to their end.
std::uint64_t estimate_copy_bytes(const Context& context) {
  const ClusterState& state = context.state;
  const auto is_replaced = [&](const StoreEntry& store) {
    return get_urgency(context, store) != Urgency::kNone;
  };
  const StoreFilter replaced_stores{state, is_replaced};
  std::uint64_t copy_bytes = 0;
  absl::flat_hash_set<StoreId> witness_store_ids;
  for (const VolumeId volume_id : find_affected_volumes(state, is_replaced)) {
    const VolumeRecord& volume = *state.find_volume(volume_id);
    for (const StripeRecord& stripe : volume.stripes) {
      if (volume.pending_copy_count == kCopyCountMax && stripe.get_layout() == kTwoCopies)
        copy_bytes += estimate_replica_bytes(context, volume, stripe, /*slot=*/0);
      for (const std::uint32_t slot : stripe.get_layout().get_replicas()) {
        const Member& member = stripe.members[slot];
        if (member.is_lost || member.destination || replaced_stores.contains(member.store_id)) {
          copy_bytes += estimate_replica_bytes(context, volume, stripe, slot);
        } else if (stripe.excluded_slots.contains(slot)) {
          const std::uint32_t witness_slot = stripe.get_layout().get_witnesses().front();
          witness_store_ids.insert(stripe.members[witness_slot].store_id);
        }
      }
    }
  }
  for (const StoreId store_id : witness_store_ids)
    copy_bytes += get_member_sizes(state.get_store(store_id)).witness_bytes;
  return copy_bytes;
}

}  // namespace

api::RecoveryProgress estimate_recovery_progress(const Context& context) {
  api::RecoveryProgress progress{.remaining_bytes = estimate_copy_bytes(context)};
  for (const StoreId store_id : context.state.get_store_ids()) {
    const StoreEntry& store = context.state.get_store(store_id);
    if (!context.is_up(store)) continue;
    progress.remaining_bytes -=
        std::min(progress.remaining_bytes, get_member_sizes(store).syncing_bytes);
    progress.bytes_per_second += store.sync_bytes_per_second;
  }
  if (progress.bytes_per_second > 0)
    progress.remaining_seconds =
        divide_rounding_up(progress.remaining_bytes, progress.bytes_per_second);
  return progress;
}

}  // namespace keel::controller
