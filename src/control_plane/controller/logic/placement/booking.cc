#include "control_plane/controller/logic/placement/booking.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/geometry.h"
#include "data_plane/shard/space_limits.h"

namespace keel::controller {
namespace {

// The least that a store keeps for skew and failures together, in percent of its base shares. With
// many failure domains both terms are small, but several volumes may skew onto the store at once,
// and its core is slower on a busy machine. See journal/reservable-iops.md.
constexpr std::uint64_t kHeadroomPercentMin = 45;

// A map takes 16 bytes a block and a few interior pages, twice that while a checkpoint copies it.
std::uint64_t get_map_bytes(std::uint64_t data_bytes) { return data_bytes / 125; }

// Each snapshot may have a whole map of its own even if it adds no block: a trim of one block in
// each MiB copies every page.
std::uint64_t get_snapshot_bytes(const VolumeRecord& volume, const StripeRecord& stripe,
                                 std::uint64_t stripe_data_bytes) {
  // The last page of each of five levels is only partly used.
  constexpr std::uint64_t kPartialPageBytes = std::uint64_t{2} * 5 * kBlockBytes;
  return stripe.snapshot_block_count * kBlockBytes +
         volume.snapshot_ids.size() * (get_map_bytes(stripe_data_bytes) + kPartialPageBytes);
}

// An image volume is written once, so it needs space only for its source's data.
std::uint64_t limit_image_bytes(const VolumeRecord& volume, const StripeRecord& stripe,
                                std::uint64_t stripe_data_bytes) {
  return std::min(stripe_data_bytes, volume.has_replicated_snapshot(stripe)
                                         ? stripe.snapshot_block_count * kBlockBytes
                                         : volume.image->source_bytes);
}

Demand get_demand_for_size(const VolumeRecord& volume, const StripeRecord& stripe,
                           std::uint32_t slot, std::uint64_t size_bytes) {
  if (volume.is_reader) return {.is_witness = stripe.get_layout().is_witness(slot)};
  const bool survives_two_failures = stripe.get_layout() == kThreeCopies || stripe.is_adding_copy();
  const std::uint64_t stripe_count = volume.stripes.size();
  const std::uint64_t base_iops = divide_rounding_up(volume.qos.reservation_iops, stripe_count);
  const std::uint64_t data_bytes = get_stripe_block_count(size_bytes, volume) * kBlockBytes;
  const std::uint64_t stripe_bytes =
      (volume.image ? limit_image_bytes(volume, stripe, data_bytes) : data_bytes) +
      get_map_bytes(data_bytes);
  const std::uint64_t snapshot_bytes =
      volume.image ? 0 : get_snapshot_bytes(volume, stripe, data_bytes);
  const std::uint64_t reserved_bytes = shard::kReservedBlocksPerMember * kBlockBytes;
  if (stripe.get_layout().is_witness(slot)) {
    if (volume.image && volume.has_replicated_snapshot(stripe))
      return {.is_witness = true,
              .survives_two_failures = survives_two_failures,
              .bytes = reserved_bytes};
    const std::uint64_t quota_bytes = stripe_bytes / shard::kWitnessQuotaDivisor;
    return {.is_witness = true,
            .survives_two_failures = survives_two_failures,
            .base_iops = base_iops,
            .bytes = quota_bytes + reserved_bytes,
            .failover_bytes = stripe_bytes + snapshot_bytes - quota_bytes};
  }
  return {.survives_two_failures = survives_two_failures,
          .base_iops = base_iops,
          .shifted_iops = volume.qos.reservation_iops - base_iops,
          .bytes = stripe_bytes + snapshot_bytes + reserved_bytes};
}

}  // namespace

std::uint64_t get_stripe_block_count(std::uint64_t size_bytes, const VolumeRecord& volume) {
  return divide_rounding_up(size_bytes, volume.stripes.size() * kChunkBytes) * kChunkBlockCount;
}

Demand get_demand(const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot) {
  return get_demand_for_size(volume, stripe, slot, volume.size_bytes);
}

std::uint64_t get_pending_bytes(const VolumeRecord& volume, const StripeRecord& stripe,
                                std::uint32_t slot) {
  const std::uint64_t granted_size_bytes = volume.get_granted_allocation().size_bytes;
  return get_demand(volume, stripe, slot).bytes -
         get_demand_for_size(volume, stripe, slot, granted_size_bytes).bytes;
}

void DomainLoads::set_factors(std::uint64_t replica_factor, std::uint64_t witness_factor) {
  factors_ = {replica_factor, witness_factor};
  update_maximum();
}

void DomainLoads::add_load(const Demand& demand, std::uint64_t amount) {
  if (!demand.is_booked) total_amounts_[demand.is_witness] += amount;
  for (const DomainId domain : demand.replica_domains) {
    RolePair& amounts = amounts_[domain];
    amounts[demand.is_witness] += amount;
    maximum_ = std::max(maximum_, get_load(amounts));
  }
}

void DomainLoads::remove_load(const Demand& demand, std::uint64_t amount) {
  total_amounts_[demand.is_witness] -= amount;
  const bool was_maximum = get_maximum(demand.replica_domains) == maximum_;
  for (const DomainId domain : demand.replica_domains) {
    RolePair& amounts = amounts_[domain];
    amounts[demand.is_witness] -= amount;
    if (amounts == RolePair{}) amounts_.erase(domain);
  }
  if (was_maximum) update_maximum();
}

std::uint64_t DomainLoads::get_maximum(const DomainList& domains) const {
  std::uint64_t maximum = 0;
  if (amounts_.empty()) return maximum;
  for (const DomainId domain : domains)
    if (const auto entry = amounts_.find(domain); entry != amounts_.end())
      maximum = std::max(maximum, get_load(entry->second));
  return maximum;
}

std::uint64_t DomainLoads::get_maximum_with(const Demand& demand, std::uint64_t amount) const {
  if (amount == 0) return maximum_;
  return std::max(maximum_,
                  get_maximum(demand.replica_domains) + amount * factors_[demand.is_witness]);
}

std::uint64_t DomainLoads::get_total_with(const Demand& demand, std::uint64_t amount) const {
  return get_load(total_amounts_) + (demand.is_booked ? 0 : amount * factors_[demand.is_witness]);
}

void DomainLoads::update_maximum() {
  maximum_ = 0;
  for (const auto& [domain, amounts] : amounts_) maximum_ = std::max(maximum_, get_load(amounts));
}

// Two domains affect at most twice the load of the worst one, and each member at most once.
std::uint64_t FailoverLoads::get_maximum_with(const Demand& demand, std::uint64_t amount) const {
  const std::uint64_t three_copy_amount = demand.survives_two_failures ? amount : 0;
  return loads_[0].get_maximum_with(demand, amount - three_copy_amount) +
         std::min(2 * loads_[1].get_maximum_with(demand, three_copy_amount),
                  loads_[1].get_total_with(demand, three_copy_amount));
}

void Booking::set_replica_cost_percent(std::uint64_t percent) {
  percent = std::clamp<std::uint64_t>(percent, 50, 100);
  if (std::exchange(replica_cost_percent_, percent) != percent)
    failover_cost_.set_factors(100 - percent, percent);
}

void Booking::add_failover_loads(const Demand& demand) {
  failover_cost_.add_load(demand, demand.base_iops);
  if (demand.is_witness) witness_bytes_.add_load(demand, demand.failover_bytes);
}

void Booking::add_demand(const Demand& demand) {
  bytes_ += demand.bytes;
  add_failover_loads(demand);
  if (demand.is_witness) {
    ++witness_count_;
    return;
  }
  ++replica_count_;
  replica_bytes_ += demand.bytes;
  base_iops_ += demand.base_iops;
  ++replica_counts_by_shifted_iops_[demand.shifted_iops];
}

void Booking::remove_demand(const Demand& demand) {
  bytes_ -= demand.bytes;
  failover_cost_.remove_load(demand, demand.base_iops);
  if (demand.is_witness) {
    --witness_count_;
    witness_bytes_.remove_load(demand, demand.failover_bytes);
    return;
  }
  --replica_count_;
  replica_bytes_ -= demand.bytes;
  base_iops_ -= demand.base_iops;
  if (--replica_counts_by_shifted_iops_[demand.shifted_iops] == 0)
    replica_counts_by_shifted_iops_.erase(demand.shifted_iops);
}

std::uint64_t Booking::get_bytes(const Demand& extra) const {
  return bytes_ + extra.bytes + witness_bytes_.get_maximum_with(extra, extra.failover_bytes);
}

std::uint64_t Booking::get_iops(const Demand& extra) const {
  return sum_iops(extra, extra.is_witness ? 0 : extra.base_iops);
}

std::uint64_t Booking::sum_iops(const Demand& extra, std::uint64_t extra_base_iops) const {
  const std::uint64_t shifted_iops =
      replica_counts_by_shifted_iops_.empty() ? 0 : replica_counts_by_shifted_iops_.rbegin()->first;
  const std::uint64_t base_cost = replica_cost_percent_ * (base_iops_ + extra_base_iops);
  const std::uint64_t headroom =
      std::max(100 * std::max(shifted_iops, extra.shifted_iops) +
                   failover_cost_.get_maximum_with(extra, extra.base_iops),
               base_cost * kHeadroomPercentMin / 100);
  return std::llround(qos::kReservationMargin * static_cast<double>(base_cost + headroom) / 100);
}

// Two replicas book the base share. The loss of either adds a whole IOPS on the other and the
// witness together, and of a store's other domains only the largest counts.
//
// With three copies, the loss of each of three replicas adds two IOPS on the four other members.
// FailoverLoads books twice the largest domain, but each member at most once.
double Booking::get_cost_per_reserved_iops(QuorumLayout layout, std::size_t domain_count) const {
  const double replica_cost = replica_cost_percent_ / 100.0;
  const double base_cost = layout.get_copy_count() * replica_cost;
  const double failover_cost =
      layout == kTwoCopies
          ? 2.0 / (domain_count - 1)
          : std::min(2 * 6.0 / (domain_count - 1), 3 * (1 - replica_cost) + 2 * replica_cost);
  const double headroom = std::max(failover_cost, base_cost * kHeadroomPercentMin / 100);
  return qos::kReservationMargin * (base_cost + headroom);
}

}  // namespace keel::controller
