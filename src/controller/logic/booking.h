#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <map>

#include "controller/logic/policy.h"
#include "controller/logic/records.h"

namespace keel::controller {

// The hash of a failure domain's name. A collision would only treat two domains as one.
enum class DomainId : std::uint64_t {};
using DomainPair = std::array<DomainId, 2>;

// What one member needs from its store.
struct Demand {
  bool is_witness = false;
  std::uint64_t base_iops = 0;     // The volume's reservation divided by its stripe count.
  std::uint64_t shifted_iops = 0;  // The rest of the reservation, which skew may bring here.
  std::uint64_t bytes = 0;         // Data, or a witness's quota, with metadata and reserves.
  // A witness takes the stripe's writes when one of these fails, and may then need this much more.
  DomainPair replica_domains{};
  std::uint64_t failover_bytes = 0;
};

// Returns the demand of the member in `slot` of any of the volume's stripes, without its domains.
Demand get_demand(const VolumeRecord& volume, std::uint32_t slot);

// What a store's witnesses need of one resource after the loss of each failure domain.
class FailoverLoads {
 public:
  void add_load(const DomainPair& domains, std::uint64_t amount);
  void remove_load(const DomainPair& domains, std::uint64_t amount);

  std::uint64_t get_maximum() const { return maximum_; }
  std::uint64_t get_maximum(const DomainPair& domains) const;
  std::uint64_t get_maximum_with(const DomainPair& domains, std::uint64_t amount) const;

 private:
  absl::flat_hash_map<DomainId, std::uint64_t> loads_;
  std::uint64_t maximum_ = 0;
};

// The sum of the demands on one store.
class Booking {
 public:
  void add_demand(const Demand& demand);
  void remove_demand(const Demand& demand);

  std::uint64_t get_replica_count() const { return replica_count_; }
  std::uint64_t get_witness_count() const { return witness_count_; }

  // Returns the members' bytes, plus the most that the witnesses hold after the loss of one failure
  // domain; both as if `extra` were added.
  std::uint64_t get_bytes(const Demand& extra = {}) const;
  std::uint64_t get_base_bytes() const { return bytes_; }
  std::uint64_t get_replica_bytes() const { return replica_bytes_; }

  // Returns the base shares of the replicas, plus the largest shifted reservation, plus the largest
  // witness load that the loss of one failure domain causes; all as if `extra` were added.
  std::uint64_t get_iops(const Demand& extra = {}) const;
  std::uint64_t get_base_iops() const { return base_iops_; }

  // Return the largest witness load among the domains of `demand` alone.
  std::uint64_t get_witness_iops(const Demand& demand) const {
    return witness_iops_.get_maximum(demand.replica_domains);
  }
  std::uint64_t get_witness_bytes(const Demand& demand) const {
    return witness_bytes_.get_maximum(demand.replica_domains);
  }

 private:
  std::uint64_t replica_count_ = 0;
  std::uint64_t witness_count_ = 0;
  std::uint64_t base_iops_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t replica_bytes_ = 0;
  std::map<std::uint64_t, std::uint64_t> replica_counts_by_shifted_iops_;
  FailoverLoads witness_iops_;
  FailoverLoads witness_bytes_;
};

}  // namespace keel::controller
