#include "control_plane/controller/logic/repair/full_members.h"

#include "control_plane/controller/logic/repair/maintenance.h"
#include "control_plane/controller/logic/repair/pending_increases.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "control_plane/controller/logic/volumes/clones.h"
#include "data_plane/shard/space_limits.h"

namespace keel::controller {
namespace {

// The members of readers book no space, and get no writes.
std::uint64_t get_reserved_bytes(const StoreEntry& store, bool is_large_witness) {
  return kBlockBytes * shard::get_reserved_block_count(
                           store.members.size() - store.reader_member_count,
                           store.record.heartbeat.capacity_bytes / kBlockBytes, is_large_witness);
}

// A sync leaves the room for each member's writes in flight.
std::uint64_t get_syncable_bytes(const StoreEntry& store) {
  const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
  const std::uint64_t unusable_bytes =
      heartbeat.used_bytes + get_reserved_bytes(store, /*is_large_witness=*/false);
  return heartbeat.capacity_bytes - std::min(heartbeat.capacity_bytes, unusable_bytes);
}

// Nothing updates allocated_bytes while the metered replica of a detached volume is lost, but the
// deletion of a snapshot lowers the booking.
std::uint64_t get_replica_bytes(const VolumeRecord& volume, const StripeRecord& stripe) {
  return std::min(stripe.allocated_bytes, get_demand(volume, stripe, /*slot=*/0).bytes);
}

}  // namespace

bool is_nearly_full(const StoreEntry& store) {
  const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
  const std::uint64_t free_bytes_min =
      std::max({heartbeat.capacity_bytes / 20, std::uint64_t{8} << 20,
                get_reserved_bytes(store, /*is_large_witness=*/true)});
  return heartbeat.used_bytes + free_bytes_min > heartbeat.capacity_bytes;
}

bool is_refusing_syncs(const StoreEntry& store) { return get_syncable_bytes(store) == 0; }

bool has_space_for_copy(const ClusterState& state, const StoreEntry& store,
                        const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot,
                        std::uint32_t running_copy_count) {
  // A lost member's own store frees its space, and any store may have the blocks that it shares.
  if (stripe.get_layout().is_witness(slot) || store.get_id() == stripe.members[slot].store_id)
    return true;
  const std::uint64_t copy_bytes =
      shares_blocks(state, volume) ? 0 : get_replica_bytes(volume, stripe);
  return get_syncable_bytes(store) > (running_copy_count + 1) * copy_bytes;
}

std::optional<StripeRecord> move_unsyncable_replica(const Context& context,
                                                    const VolumeRecord& volume,
                                                    std::size_t stripe_index, Placer& placer,
                                                    const std::set<StoreId>& avoided_store_ids) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  // With several excluded replicas, the next one's turn comes when the first has rejoined.
  const std::uint32_t slot = stripe.get_quorum().get_excluded_replicas().find_first().value_or(0);
  // The end of this move would grant such an increase.
  if (has_unplanned_increase(volume)) return std::nullopt;
  if (!stripe.is_excluding(slot) || stripe.is_replacing(slot) || stripe.members[slot].destination ||
      find_avoided_slot(context.state, stripe) ||
      !std::ranges::all_of(stripe.members,
                           [&](const Member& member) { return context.is_live(member); })) {
    return std::nullopt;
  }
  const StoreEntry& source = context.state.get_store(stripe.members[slot].store_id);
  if (get_urgency(context, source) != Urgency::kNone) return std::nullopt;
  const bool is_full = is_refusing_syncs(source);
  const auto is_leaving = [&](const Member& member) {
    return get_member_urgency(context, member) != Urgency::kNone;
  };
  if (!is_full &&
      !(source.record.heartbeat.has_slow_device && std::ranges::any_of(stripe.members, is_leaving)))
    return std::nullopt;

  const auto is_eligible = [&](const StoreEntry& store) {
    // This move goes first, so it cannot wait for another member to leave its failure domain.
    const auto is_conflicting = [&](const Member& member) {
      return &member != &stripe.members[slot] &&
             context.state.get_store(member.store_id).domain_id == store.domain_id;
    };
    return get_syncable_bytes(store) > get_replica_bytes(volume, stripe) &&
           (is_full || !store.record.heartbeat.has_slow_device) &&
           std::ranges::none_of(stripe.members, is_conflicting);
  };
  const auto is_preferred = [&](const StoreEntry& store) {
    return is_eligible(store) && !avoided_store_ids.contains(store.get_id());
  };
  VolumeRecord changed = volume;
  if (placer.plan_move(changed, stripe_index, slot, is_preferred) == nullptr &&
      (avoided_store_ids.empty() ||
       placer.plan_move(changed, stripe_index, slot, is_eligible) == nullptr)) {
    return std::nullopt;
  }
  return changed.stripes[stripe_index];
}

std::optional<std::string> describe_space_wait(const Context& context, const StripeRecord& stripe) {
  if (stripe.is_available) return std::nullopt;
  const auto member = std::ranges::find(stripe.members, stripe.full_member_id, &Member::member_id);
  if (member == stripe.members.end()) return std::nullopt;
  const StoreEntry& store = context.state.get_store(member->store_id);
  return fmt::format(
      "its failover waits for space on shard {} of node \"{}\"; free space there, or start the "
      "node of the member that is unreachable",
      store.shard_index, store.node_name);
}

}  // namespace keel::controller
