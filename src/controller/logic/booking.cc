#include "controller/logic/booking.h"

#include <algorithm>

#include "base/geometry.h"
#include "node/space_limits.h"

namespace keel::controller {
namespace {

// Subtracts `amount` from the entry of `key`, and erases it at zero.
void subtract_from_entry(auto& map, const auto& key, std::uint64_t amount) {
  if ((map[key] -= amount) == 0) map.erase(key);
}

// A map takes 16 bytes a block and a few interior pages, twice that while a checkpoint copies it.
std::uint64_t add_map_bytes(std::uint64_t data_bytes) { return data_bytes + data_bytes / 125; }

}  // namespace

Demand get_demand(const VolumeRecord& volume, std::uint32_t slot) {
  const std::uint64_t stripe_count = volume.stripes.size();
  const std::uint64_t base_iops = divide_rounding_up(volume.qos.reservation_iops, stripe_count);
  const std::uint64_t stripe_bytes = add_map_bytes(
      divide_rounding_up(volume.size_bytes, stripe_count * kChunkBytes) * kChunkBytes);
  const std::uint64_t reserved_bytes = node::kReservedBlocksPerMember * kBlockBytes;
  if (slot == wire::kWitnessSlot) {
    const std::uint64_t quota_bytes = stripe_bytes / node::kWitnessQuotaDivisor;
    return {.is_witness = true,
            .base_iops = base_iops,
            .bytes = quota_bytes + reserved_bytes,
            .failover_bytes = stripe_bytes - quota_bytes};
  }
  return {.base_iops = base_iops,
          .shifted_iops = volume.qos.reservation_iops - base_iops,
          .bytes = stripe_bytes + reserved_bytes};
}

void FailoverLoads::add_load(const DomainPair& domains, std::uint64_t amount) {
  for (const DomainId domain : domains) maximum_ = std::max(maximum_, loads_[domain] += amount);
}

void FailoverLoads::remove_load(const DomainPair& domains, std::uint64_t amount) {
  const bool was_maximum = get_maximum(domains) == maximum_;
  for (const DomainId domain : domains) subtract_from_entry(loads_, domain, amount);
  if (!was_maximum) return;
  maximum_ = 0;
  for (const auto& [domain, load] : loads_) maximum_ = std::max(maximum_, load);
}

std::uint64_t FailoverLoads::get_maximum(const DomainPair& domains) const {
  std::uint64_t maximum = 0;
  for (const DomainId domain : domains)
    if (const auto entry = loads_.find(domain); entry != loads_.end())
      maximum = std::max(maximum, entry->second);
  return maximum;
}

std::uint64_t FailoverLoads::get_maximum_with(const DomainPair& domains,
                                              std::uint64_t amount) const {
  return amount == 0 ? maximum_ : std::max(maximum_, get_maximum(domains) + amount);
}

void Booking::add_demand(const Demand& demand) {
  bytes_ += demand.bytes;
  if (demand.is_witness) {
    ++witness_count_;
    witness_iops_.add_load(demand.replica_domains, demand.base_iops);
    witness_bytes_.add_load(demand.replica_domains, demand.failover_bytes);
    return;
  }
  ++replica_count_;
  replica_bytes_ += demand.bytes;
  base_iops_ += demand.base_iops;
  ++replica_counts_by_shifted_iops_[demand.shifted_iops];
}

void Booking::remove_demand(const Demand& demand) {
  bytes_ -= demand.bytes;
  if (demand.is_witness) {
    --witness_count_;
    witness_iops_.remove_load(demand.replica_domains, demand.base_iops);
    witness_bytes_.remove_load(demand.replica_domains, demand.failover_bytes);
    return;
  }
  --replica_count_;
  replica_bytes_ -= demand.bytes;
  base_iops_ -= demand.base_iops;
  subtract_from_entry(replica_counts_by_shifted_iops_, demand.shifted_iops, 1);
}

std::uint64_t Booking::get_bytes(const Demand& extra) const {
  return bytes_ + extra.bytes +
         witness_bytes_.get_maximum_with(extra.replica_domains, extra.failover_bytes);
}

std::uint64_t Booking::get_iops(const Demand& extra) const {
  const std::uint64_t shifted_iops =
      replica_counts_by_shifted_iops_.empty() ? 0 : replica_counts_by_shifted_iops_.rbegin()->first;
  if (extra.is_witness)
    return base_iops_ + shifted_iops +
           witness_iops_.get_maximum_with(extra.replica_domains, extra.base_iops);
  return base_iops_ + extra.base_iops + std::max(shifted_iops, extra.shifted_iops) +
         witness_iops_.get_maximum();
}

}  // namespace keel::controller
