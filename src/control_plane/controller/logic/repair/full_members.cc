#include "control_plane/controller/logic/repair/full_members.h"

#include "control_plane/controller/logic/repair/maintenance.h"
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

}  // namespace

bool is_nearly_full(const StoreEntry& store) {
  const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
  const std::uint64_t free_bytes_min =
      std::max({heartbeat.capacity_bytes / 20, std::uint64_t{8} << 20,
                get_reserved_bytes(store, /*is_large_witness=*/true)});
  return heartbeat.used_bytes + free_bytes_min > heartbeat.capacity_bytes;
}

std::optional<StripeRecord> move_full_stale_replica(const Context& context,
                                                    const VolumeRecord& volume,
                                                    std::size_t stripe_index, Placer& placer) {
  const StripeRecord& stripe = volume.stripes[stripe_index];
  const std::uint32_t slot = stripe.excluded_slot;
  if (stripe.is_clean || slot == wire::kWitnessSlot || volume.is_reader || stripe.candidate ||
      stripe.has_destination() || find_avoided_slot(context.state, stripe) ||
      !std::ranges::all_of(stripe.members,
                           [&](const Member& member) { return context.is_live(member); }) ||
      get_syncable_bytes(context.state.get_store(stripe.members[slot].store_id)) > 0) {
    return std::nullopt;
  }
  VolumeRecord changed = volume;
  const auto has_space = [&](const StoreEntry& store) {
    return get_syncable_bytes(store) > stripe.allocated_bytes;
  };
  if (placer.plan_move(changed, stripe_index, slot, has_space) == nullptr) return std::nullopt;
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
