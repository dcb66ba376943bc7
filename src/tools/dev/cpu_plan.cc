#include "tools/dev/cpu_plan.h"

#include <algorithm>

namespace keel::dev {

CpuPlan plan_cpus(const std::vector<unsigned>& cpus, const CpuDemand& demand) {
  const auto cpu_count = static_cast<unsigned>(cpus.size());
  const unsigned shard_count = demand.shard_count;
  // One CPU stays free, because etcd's threads would preempt a polling core for whole time slices.
  if (!demand.may_spin || cpu_count < shard_count + demand.agent_core_count.value_or(1) + 1) {
    return {.background_cpus = cpus,
            .agent_core_count =
                demand.agent_core_count.value_or(std::clamp(cpu_count / 2, 1U, shard_count))};
  }

  // For each request the agent serves two sockets and encrypts, so it needs three cores for the
  // reservations of two shards.
  const unsigned spare_count = cpu_count - shard_count;
  const unsigned agent_core_count = demand.agent_core_count.value_or(
      demand.leaves_cpus_for_clients ? std::min(spare_count / 2, shard_count * 3 / 2)
                                     : std::min(spare_count - 1, 2 * shard_count));
  // Polling cores take the highest CPUs, because CPU 0 handles the most interrupts.
  const auto first_shard_cpu = cpus.end() - shard_count;
  const auto first_agent_cpu = first_shard_cpu - agent_core_count;
  return {.background_cpus = {cpus.begin(), first_agent_cpu},
          .shard_cpus = {first_shard_cpu, cpus.end()},
          .agent_cpus = {first_agent_cpu, first_shard_cpu},
          .agent_core_count = agent_core_count};
}

}  // namespace keel::dev
