#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "controller/logic/policy.h"
#include "controller/logic/records.h"

namespace keel::controller {

// What one member needs from its store.
struct Demand {
  bool is_witness = false;
  std::uint64_t base_iops = 0;     // The volume's reservation divided by its stripe count.
  std::uint64_t shifted_iops = 0;  // The rest of the reservation, which skew may bring here.
  std::uint64_t bytes = 0;         // Zero for a witness.
  // A witness takes the stripe's writes when one of these fails.
  std::vector<std::string> replica_domains;
};

// Returns the demand of the member in `slot` of any of the volume's stripes, without its domains.
Demand get_demand(const VolumeRecord& volume, std::uint32_t slot);

// The sum of the demands on one store.
class Booking {
 public:
  void add_demand(const Demand& demand);
  void remove_demand(const Demand& demand);

  std::uint64_t get_replica_count() const { return replica_count_; }
  std::uint64_t get_witness_count() const { return witness_count_; }
  std::uint64_t get_bytes() const { return bytes_; }

  // Returns the base shares of the replicas, plus the largest shifted reservation, plus the largest
  // witness load that the loss of one failure domain causes; all as if `extra` were added.
  std::uint64_t get_iops(const Demand& extra = {}) const;
  std::uint64_t get_base_iops() const { return base_iops_; }
  // Returns the largest witness load among the domains of `demand` alone.
  std::uint64_t get_witness_iops(const Demand& demand) const;

 private:
  std::uint64_t replica_count_ = 0;
  std::uint64_t witness_count_ = 0;
  std::uint64_t base_iops_ = 0;
  std::uint64_t bytes_ = 0;
  std::map<std::uint64_t, std::uint64_t> replica_counts_by_shifted_iops_;
  absl::flat_hash_map<std::string, std::uint64_t> witness_iops_by_domain_;
  std::uint64_t witness_iops_max_ = 0;
};

node::RecoveryBudget get_recovery_budget(const Policy& policy, std::uint64_t capacity_iops);

}  // namespace keel::controller
