#pragma once

#include <filesystem>
#include <functional>

#include "tools/bench/runner.h"
#include "tools/bench/scenario/scenario.h"
#include "tools/dev/cluster.h"

namespace keel::bench {

// Applies a scenario's faults to a development cluster. Every method throws Error.
class FaultInjector {
 public:
  // Rejects a scenario with a fault that `options` do not provide for.
  FaultInjector(const Scenario& scenario, const RunOptions& options);

  // Calls `on_start` as late as possible before the fault takes effect: for a signal, directly
  // before the system call. Returns when the fault has taken effect, which for kStart means that
  // every shard of the node serves.
  void inject_fault(const Fault& fault, const std::function<void()>& on_start) const;

 private:
  dev::ProcessStatus get_node_status(unsigned node_number) const;
  void run_partition_command(FaultAction action, const dev::ProcessStatus& node) const;

  std::filesystem::path directory_;
  std::filesystem::path partition_command_;
  dev::Cluster cluster_;
};

}  // namespace keel::bench
