#pragma once

#include <array>
#include <span>

#include "control_plane/controller/logic/state/cluster_state.h"

namespace keel::controller {

// Compares the bookings of stores with the cluster's. A store's load in a resource is its share of
// the booked amount divided by its share of the capacity, so 1 is even.
class LoadScale {
 public:
  explicit LoadScale(std::span<const StoreEntry* const> stores);

  // Both consider only the resources that the cluster has booked, and return 1 if there is none.
  double get_highest_load(const StoreEntry& store, const Booking& booking) const;
  double get_mean_load(const StoreEntry& store, const Booking& booking) const;
  // Compares only the IOPS and the bytes.
  double get_lower_replica_load(const StoreEntry& store, const Booking& booking) const;

  // Returns the mean of the store's loads, weighted by how much of each resource `demand` takes,
  // as if `fraction` of the demand were added. Moving a member toward a store where this is lower
  // reduces the sum of the squared loads.
  double get_weighted_load(const StoreEntry& store, const Booking& booking, const Demand& demand,
                           double fraction) const;

 private:
  static constexpr std::size_t kResourceCount = 3;
  using Amounts = std::array<double, kResourceCount>;  // Base IOPS, bytes and witnesses.

  static Amounts get_amounts(const Booking& booking);
  Amounts get_loads(const StoreEntry& store, const Amounts& amounts) const;

  Amounts booked_{};
  Amounts capacities_{};
};

}  // namespace keel::controller
