#include "control_plane/controller/logic/placement/store_load.h"

#include <algorithm>
#include <numeric>

namespace keel::controller {
namespace {

auto make_amounts(auto... values) { return std::array{static_cast<double>(values)...}; }

auto get_capacities(const StoreEntry& store) {
  const api::StoreHeartbeat& heartbeat = store.record.heartbeat;
  return make_amounts(heartbeat.capacity_iops, heartbeat.capacity_bytes, heartbeat.capacity_iops);
}

}  // namespace

LoadScale::LoadScale(std::span<const StoreEntry* const> stores) {
  for (const StoreEntry* store : stores) {
    std::ranges::transform(booked_, get_amounts(store->booking), booked_.begin(), std::plus{});
    std::ranges::transform(capacities_, get_capacities(*store), capacities_.begin(), std::plus{});
  }
}

double LoadScale::get_highest_load(const StoreEntry& store, const Booking& booking) const {
  return booked_ == Amounts{} ? 1 : std::ranges::max(get_loads(store, get_amounts(booking)));
}

double LoadScale::get_mean_load(const StoreEntry& store, const Booking& booking) const {
  if (booked_ == Amounts{}) return 1;
  const Amounts loads = get_loads(store, get_amounts(booking));
  return std::reduce(loads.begin(), loads.end()) /
         (kResourceCount - std::ranges::count(booked_, 0));
}

double LoadScale::get_lower_replica_load(const StoreEntry& store, const Booking& booking) const {
  const Amounts loads = get_loads(store, get_amounts(booking));
  return booked_[0] == 0 ? loads[1] : std::min(loads[0], loads[1]);
}

double LoadScale::get_weighted_load(const StoreEntry& store, const Booking& booking,
                                    const Demand& demand, double fraction) const {
  const Amounts amounts =
      demand.is_witness ? Amounts{0, 0, 1} : make_amounts(demand.base_iops, demand.bytes, 0);
  const Amounts loads = get_loads(store, get_amounts(booking));
  const Amounts added_loads = get_loads(store, amounts);
  double load_sum = 0;
  double weight_sum = 0;
  for (std::size_t index = 0; index < kResourceCount; ++index) {
    if (amounts[index] == 0) continue;
    const double weight = amounts[index] / booked_[index];
    load_sum += weight * (loads[index] + fraction * added_loads[index]);
    weight_sum += weight;
  }
  return load_sum / weight_sum;
}

LoadScale::Amounts LoadScale::get_amounts(const Booking& booking) {
  return make_amounts(booking.get_base_iops(), booking.get_replica_bytes(),
                      booking.get_witness_count());
}

LoadScale::Amounts LoadScale::get_loads(const StoreEntry& store, const Amounts& amounts) const {
  const Amounts capacities = get_capacities(store);
  Amounts loads{};
  for (std::size_t index = 0; index < kResourceCount; ++index)
    if (booked_[index] > 0)
      loads[index] = amounts[index] / booked_[index] * capacities_[index] / capacities[index];
  return loads;
}

}  // namespace keel::controller
