#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "control_plane/api/recovery.h"
#include "control_plane/api/volume.h"

namespace keel::controller {

inline std::vector<api::Tier> get_default_tiers() {
  constexpr std::uint64_t kMiB = 1 << 20;
  return {{"standard", {250, 3'000, 125 * kMiB, 1}, 5'000},
          {"performance", {2'000, 16'000, 500 * kMiB, 4}, 2'000},
          {"premium", {8'000, 64'000, 1'000 * kMiB, 16}, 1'000}};
}

// The settings that decisions depend on. All controllers of a cluster must have the same ones.
struct Policy {
  std::vector<api::Tier> tiers = get_default_tiers();
  std::string default_tier = "standard";
  // Without this permission, a tenant can only choose among the tiers.
  bool tenants_override_rates = false;

  // Admission books up to this multiple of a store's bytes. Infinity disables the check.
  double space_overcommit = 1;
  // The volumes of a compute host share this many stores, and more if they have many members.
  std::uint32_t stores_per_host = 24;
  // Copies a snapshot to further stores once its clones crowd or fill its own. It needs an
  // ImageBuilder, so only the daemon turns it on by default. See journal/images.md.
  bool spreads_clones = false;
  api::RecoverySettings recovery;  // These settings apply until the first update through the API.

  // A node is down after this long without a heartbeat,
  Duration node_timeout = 5s;
  // and its members are replaced after this long.
  Duration replacement_timeout = 10min;
  // A volume that needs repair is taken from a holder that has not reported for this long.
  Duration holder_timeout = 30s;
  // The rebalancer acts on an overload or an imbalance that has lasted for rebalance_delay.
  bool is_rebalancing = true;
  Duration rebalance_delay = 10s;
  // How many replicas are rebuilt onto one store at once, and from one store.
  std::uint32_t rebuilds_per_store = 16;
  // How many volumes the leader holds for repair at once.
  std::uint32_t repair_lease_count_max = 64;
};

}  // namespace keel::controller
