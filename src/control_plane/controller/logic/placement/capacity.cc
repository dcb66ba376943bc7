#include "control_plane/controller/logic/placement/capacity.h"

#include "control_plane/controller/logic/repair/recovery.h"
#include "control_plane/controller/logic/repair/replacement.h"
#include "data_plane/shard/space_limits.h"

namespace keel::controller {
namespace {

double get_usable_bytes(const StoreEntry& store) {
  const std::uint64_t capacity_bytes = store.record.heartbeat.capacity_bytes;
  const std::uint64_t headroom_bytes = capacity_bytes / shard::kHeadroomDivisor;
  return capacity_bytes - headroom_bytes;
}

}  // namespace

std::uint64_t get_recovery_iops(const Context& context, const StoreEntry& store) {
  return get_recovery_budget(context, store.record.heartbeat.capacity_iops).reservation_iops;
}

std::uint64_t get_booked_iops(const Context& context, const StoreEntry& store) {
  return store.booking.get_iops() + get_recovery_iops(context, store);
}

std::uint64_t get_bookable_iops(const Context& context, const StoreEntry& store) {
  return store.record.heartbeat.capacity_iops - get_recovery_iops(context, store);
}

double get_bookable_bytes(const Policy& policy, const StoreEntry& store) {
  return std::max(get_usable_bytes(store) - store.orphan_bytes, 1.0) * policy.space_overcommit;
}

double get_rebuildable_bytes(const Policy& policy, const StoreEntry& store) {
  return get_usable_bytes(store) * policy.space_overcommit;
}

bool is_overbooked(const Context& context, const StoreEntry& store, const Booking& booking) {
  return booking.get_iops() > get_bookable_iops(context, store) ||
         booking.get_bytes() > get_bookable_bytes(context.policy, store);
}

double get_booked_share(const Context& context, const StoreEntry& store, const Booking& booking) {
  return std::max(booking.get_iops() / std::max<double>(get_bookable_iops(context, store), 1),
                  booking.get_bytes() / std::max(get_bookable_bytes(context.policy, store), 1.0));
}

std::uint64_t get_witness_space_bytes(const Context& context, const StoreEntry& store) {
  const double overcommit = context.policy.space_overcommit;
  const Booking& booking = store.booking;
  const std::uint64_t base_bytes = booking.get_base_bytes() - store.pending_bytes;
  double space_bytes = std::max(0.0, get_usable_bytes(store) - base_bytes / overcommit);
  if (booking.get_bytes() <= get_rebuildable_bytes(context.policy, store)) return space_bytes;
  for (const StoreId store_id : context.state.get_store_ids()) {
    const StoreEntry& other = context.state.get_store(store_id);
    if (other.booking.get_replica_count() == 0 || get_urgency(context, other) != Urgency::kLoss)
      continue;
    space_bytes =
        std::max(space_bytes,
                 booking.get_witness_bytes({.replica_domains = {other.domain_id}}) / overcommit);
  }
  return space_bytes;
}

}  // namespace keel::controller
