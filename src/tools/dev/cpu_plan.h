#pragma once

#include <optional>
#include <vector>

namespace keel::dev {

// The CPUs of a cluster's processes. Either every shard and agent core spins on a CPU of its own,
// or none is pinned and all of them block when idle.
struct CpuPlan {
  std::vector<unsigned> background_cpus;  // For etcd, controllers and every unpinned thread.
  std::vector<unsigned> shard_cpus;       // In the order of nodes and shards. Empty if not pinned.
  std::vector<unsigned> agent_cpus;       // Empty if not pinned.
  unsigned agent_core_count = 0;
};

struct CpuDemand {
  unsigned shard_count = 0;
  std::optional<unsigned> agent_core_count;  // By default it follows the CPUs that are left.
  bool may_spin = true;
  bool leaves_cpus_for_clients = true;
};

// `cpus` must be sorted and not empty.
CpuPlan plan_cpus(const std::vector<unsigned>& cpus, const CpuDemand& demand);

}  // namespace keel::dev
