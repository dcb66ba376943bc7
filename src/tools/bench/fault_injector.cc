#include "tools/bench/fault_injector.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "common/config/units.h"
#include "common/reactor/thread.h"
#include "tools/dev/ports.h"

namespace keel::bench {
namespace {

constexpr Duration kServeTimeout = 60s;
constexpr Duration kPortCheckInterval = 2ms;

std::filesystem::path require_cluster_directory(const RunOptions& options) {
  if (!options.cluster_directory.empty()) return options.cluster_directory;
  throw Error(StatusCode::kInvalidArgument,
              "the scenario has faults, which need the --directory of `keel dev up`");
}

// A shard listens only once it serves.
void wait_until_serving(const dev::ProcessStatus& node) {
  const TimePoint deadline = BootClock::now() + kServeTimeout;
  while (!absl::c_all_of(node.endpoints, dev::is_accepting)) {
    if (BootClock::now() > deadline) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("{} does not serve {} after its start; see {}", node.name,
                              config::format_duration(kServeTimeout), node.log_file.string()));
    }
    std::this_thread::sleep_for(kPortCheckInterval);
  }
}

}  // namespace

FaultInjector::FaultInjector(const Scenario& scenario, const RunOptions& options)
    : directory_(require_cluster_directory(options)),
      partition_command_(options.partition_command),
      cluster_(directory_) {
  for (const Fault& fault : scenario.list_faults()) {
    get_node_status(fault.node_number);
    if (fault.needs_partition_command() && partition_command_.empty()) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("the fault {} needs --partition-command", to_string(fault.action)));
    }
  }
}

void FaultInjector::inject_fault(const Fault& fault, const std::function<void()>& on_start) const {
  const dev::ProcessStatus node = get_node_status(fault.node_number);
  // Cluster's methods take a lock and read files before they send a signal, so it is sent here
  // first, and they only wait for its effect.
  const std::optional<dev::Process> process = cluster_.find_process(node.name);
  on_start();
  switch (fault.action) {
    case FaultAction::kKill:
      if (process) process->send_signal(SIGKILL);
      return cluster_.kill_process(node.name);
    case FaultAction::kPause:
      if (process) process->send_signal(SIGSTOP);
      return cluster_.pause_process(node.name);
    case FaultAction::kResume:
      return cluster_.resume_process(node.name);
    case FaultAction::kStart:
      cluster_.start_process(node.name);
      return wait_until_serving(node);
    case FaultAction::kWipe:
      return cluster_.wipe_node(node.name);
    case FaultAction::kIsolate:
    case FaultAction::kReconnect:
      return run_partition_command(fault.action, node);
  }
}

dev::ProcessStatus FaultInjector::get_node_status(unsigned node_number) const {
  const std::string name = fmt::format("node-{}", node_number);
  for (dev::ProcessStatus& status : cluster_.list_processes()) {
    if (status.name == name) return std::move(status);
  }
  throw Error(StatusCode::kNotFound, fmt::format("a fault names node={}, but {} has no such node",
                                                 node_number, directory_.string()));
}

void FaultInjector::run_partition_command(FaultAction action,
                                          const dev::ProcessStatus& node) const {
  dev::Command command{
      .arguments = {std::filesystem::absolute(partition_command_), std::string{to_string(action)}},
      .working_directory = directory_,
      .log_file = node.log_file,
      .cpus = reactor::get_allowed_cpus()};
  for (const std::uint16_t port : node.ports) command.arguments.push_back(std::to_string(port));
  if (dev::Process::spawn(command).wait_for_success()) return;
  throw Error(StatusCode::kInternal,
              fmt::format("`{} {}` failed; its output is in {}", partition_command_.string(),
                          to_string(action), node.log_file.string()));
}

}  // namespace keel::bench
