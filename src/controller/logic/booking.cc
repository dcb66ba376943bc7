#include "controller/logic/booking.h"

#include <algorithm>

#include "base/geometry.h"

namespace keel::controller {
namespace {

// Subtracts `amount` from the entry of `key`, and erases it at zero.
void subtract_from_entry(auto& map, const auto& key, std::uint64_t amount) {
  if ((map[key] -= amount) == 0) map.erase(key);
}

}  // namespace

Demand get_demand(const VolumeRecord& volume, std::uint32_t slot) {
  const std::uint64_t stripe_count = volume.stripes.size();
  const std::uint64_t base_iops = divide_rounding_up(volume.qos.reservation_iops, stripe_count);
  if (slot == wire::kWitnessSlot) return {.is_witness = true, .base_iops = base_iops};
  return {.base_iops = base_iops,
          .shifted_iops = volume.qos.reservation_iops - base_iops,
          .bytes = divide_rounding_up(volume.size_bytes, stripe_count * kChunkBytes) * kChunkBytes};
}

void Booking::add_demand(const Demand& demand) {
  if (demand.is_witness) {
    ++witness_count_;
    for (const std::string& domain : demand.replica_domains) {
      witness_iops_max_ =
          std::max(witness_iops_max_, witness_iops_by_domain_[domain] += demand.base_iops);
    }
    return;
  }
  ++replica_count_;
  base_iops_ += demand.base_iops;
  bytes_ += demand.bytes;
  ++replica_counts_by_shifted_iops_[demand.shifted_iops];
}

void Booking::remove_demand(const Demand& demand) {
  if (demand.is_witness) {
    --witness_count_;
    for (const std::string& domain : demand.replica_domains)
      subtract_from_entry(witness_iops_by_domain_, domain, demand.base_iops);
    witness_iops_max_ = 0;
    for (const auto& [domain, iops] : witness_iops_by_domain_)
      witness_iops_max_ = std::max(witness_iops_max_, iops);
    return;
  }
  --replica_count_;
  base_iops_ -= demand.base_iops;
  bytes_ -= demand.bytes;
  subtract_from_entry(replica_counts_by_shifted_iops_, demand.shifted_iops, 1);
}

std::uint64_t Booking::get_iops(const Demand& extra) const {
  const std::uint64_t shifted_iops =
      replica_counts_by_shifted_iops_.empty() ? 0 : replica_counts_by_shifted_iops_.rbegin()->first;
  if (extra.is_witness) {
    return base_iops_ + shifted_iops +
           std::max(witness_iops_max_, get_witness_iops(extra) + extra.base_iops);
  }
  return base_iops_ + extra.base_iops + std::max(shifted_iops, extra.shifted_iops) +
         witness_iops_max_;
}

std::uint64_t Booking::get_witness_iops(const Demand& demand) const {
  std::uint64_t iops = 0;
  for (const std::string& domain : demand.replica_domains) {
    const auto entry = witness_iops_by_domain_.find(domain);
    if (entry != witness_iops_by_domain_.end()) iops = std::max(iops, entry->second);
  }
  return iops;
}

node::RecoveryBudget get_recovery_budget(const Policy& policy, std::uint64_t capacity_iops) {
  return {divide_rounding_up(capacity_iops * policy.recovery_reservation_percent, 100),
          std::max(divide_rounding_up(capacity_iops * policy.recovery_limit_percent, 100),
                   policy.recovery_limit_min_bytes_per_second / kBlockBytes)};
}

}  // namespace keel::controller
