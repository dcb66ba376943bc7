#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "control_plane/controller/logic/state/policy.h"
#include "control_plane/controller/logic/state/records.h"

namespace keel::controller {

// The hash of a failure domain's name. A collision would only treat two domains as one.
enum class DomainId : std::uint64_t {};
using DomainList = boost::container::static_vector<DomainId, kMemberCountMax>;

// What one member needs from its store.
struct Demand {
  bool is_witness = false;
  bool survives_two_failures = false;  // Its stripe has three copies.
  bool is_booked = false;       // It only adds replica_domains to a demand that is booked already.
  std::uint64_t base_iops = 0;  // The volume's reservation divided by its stripe count.
  std::uint64_t shifted_iops = 0;  // The rest of the reservation, which skew may bring here.
  std::uint64_t bytes = 0;         // Data, or a witness's quota, with metadata and reserves.
  // The failure domains of the stripe's other replicas, and of a candidate for one. When one fails,
  // a replica takes all the stripe's reads. A witness takes its writes, and may then need
  // failover_bytes more.
  DomainList replica_domains;
  std::uint64_t failover_bytes = 0;
};

// Returns the most blocks of the volume's first size_bytes that one stripe holds.
std::uint64_t get_stripe_block_count(std::uint64_t size_bytes, const VolumeRecord& volume);

// Returns the demand of the stripe's member in `slot`, without its domains.
Demand get_demand(const VolumeRecord& volume, const StripeRecord& stripe, std::uint32_t slot);
// Returns the part of that demand's bytes which the member cannot use while a resize is pending.
std::uint64_t get_pending_bytes(const VolumeRecord& volume, const StripeRecord& stripe,
                                std::uint32_t slot);

// How much more a store's members need of one resource after the loss of each failure domain.
class DomainLoads {
 public:
  // Multiplies the amounts of all replicas and of all witnesses.
  void set_factors(std::uint64_t replica_factor, std::uint64_t witness_factor);
  void add_load(const Demand& demand, std::uint64_t amount);
  void remove_load(const Demand& demand, std::uint64_t amount);

  std::uint64_t get_maximum(const DomainList& domains) const;
  std::uint64_t get_maximum_with(const Demand& demand, std::uint64_t amount) const;
  // Returns the load after the loss of all domains.
  std::uint64_t get_total_with(const Demand& demand, std::uint64_t amount) const;

 private:
  using RolePair = std::array<std::uint64_t, 2>;  // Indexed by Demand::is_witness.

  std::uint64_t get_load(const RolePair& amounts) const {
    return amounts[0] * factors_[0] + amounts[1] * factors_[1];
  }
  void update_maximum();

  absl::flat_hash_map<DomainId, RolePair> amounts_;
  RolePair total_amounts_{};
  RolePair factors_{1, 1};
  std::uint64_t maximum_ = 0;
};

// The same after the loss of one domain for stripes with two copies, and of two for those with
// three.
class FailoverLoads {
 public:
  void set_factors(std::uint64_t replica_factor, std::uint64_t witness_factor) {
    for (DomainLoads& loads : loads_) loads.set_factors(replica_factor, witness_factor);
  }
  void add_load(const Demand& demand, std::uint64_t amount) {
    loads_[demand.survives_two_failures].add_load(demand, amount);
  }
  void remove_load(const Demand& demand, std::uint64_t amount) {
    loads_[demand.survives_two_failures].remove_load(demand, amount);
  }

  // Returns the load after the loss of one of `domains`.
  std::uint64_t get_maximum(const DomainList& domains) const {
    return loads_[0].get_maximum(domains) + loads_[1].get_maximum(domains);
  }
  std::uint64_t get_maximum_with(const Demand& demand, std::uint64_t amount) const;

 private:
  std::array<DomainLoads, 2> loads_;  // Indexed by Demand::survives_two_failures.
};

// The sum of the demands on one store.
class Booking {
 public:
  Booking() { set_replica_cost_percent(100); }

  // See qos::CostModel::get_replica_cost_percent.
  void set_replica_cost_percent(std::uint64_t percent);
  void add_demand(const Demand& demand);
  void remove_demand(const Demand& demand);
  // Adds only the loads under the demand's replica_domains, for a member that is already booked.
  void add_failover_loads(const Demand& demand);

  std::uint64_t get_replica_count() const { return replica_count_; }
  std::uint64_t get_witness_count() const { return witness_count_; }

  // Returns the members' bytes, plus the most that the witnesses hold after the loss of one failure
  // domain; both as if `extra` were added.
  std::uint64_t get_bytes(const Demand& extra = {}) const;
  std::uint64_t get_base_bytes() const { return bytes_; }
  std::uint64_t get_replica_bytes() const { return replica_bytes_; }

  // Returns the base shares of the replicas, plus headroom for at least the largest shifted
  // reservation and the most that the loss of one failure domain adds; all times
  // qos::kReservationMargin, and as if `extra` were added.
  std::uint64_t get_iops(const Demand& extra = {}) const;
  // Return the same as after add_failover_loads.
  std::uint64_t get_iops_with_failover(const Demand& demand) const { return sum_iops(demand, 0); }
  std::uint64_t get_bytes_with_failover(const Demand& demand) const {
    return get_bytes(demand) - demand.bytes;
  }
  std::uint64_t get_base_iops() const { return base_iops_; }
  // Returns what one reserved IOPS books in a cluster of such stores.
  double get_cost_per_reserved_iops(QuorumLayout layout, std::size_t domain_count) const;

  // Return the largest failover load among the domains of `demand` alone.
  std::uint64_t get_failover_iops(const Demand& demand) const {
    return failover_cost_.get_maximum(demand.replica_domains) / 100;
  }
  std::uint64_t get_witness_bytes(const Demand& demand) const {
    return witness_bytes_.get_maximum(demand.replica_domains);
  }

 private:
  std::uint64_t sum_iops(const Demand& extra, std::uint64_t extra_base_iops) const;

  std::uint64_t replica_count_ = 0;
  std::uint64_t witness_count_ = 0;
  std::uint64_t base_iops_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t replica_bytes_ = 0;
  // Few allocations, because a Placer copies the booking of each store that it chooses.
  absl::btree_map<std::uint64_t, std::uint64_t> replica_counts_by_shifted_iops_;
  std::uint64_t replica_cost_percent_ = 0;
  FailoverLoads failover_cost_;  // In hundredths of an IOPS.
  FailoverLoads witness_bytes_;
};

}  // namespace keel::controller
