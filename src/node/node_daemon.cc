#include "node/node_daemon.h"

#include <cstdlib>
#include <deque>

#include "common/logging/log.h"
#include "common/reactor/thread.h"
#include "control_plane/metrics/metrics_server.h"
#include "keel/status.h"
#include "node/heartbeat_thread.h"
#include "node/node_metrics.h"
#include "node/shard_thread.h"
#include "node/usage_thread.h"

namespace keel::node {
namespace {

std::vector<unsigned> list_polling_cpus(const NodeConfig& config) {
  std::vector<unsigned> cpus;
  for (const ShardConfig& shard : config.shards) {
    if (shard.cpu) cpus.push_back(*shard.cpu);
    if (shard.xdp_transmit_cpu) cpus.push_back(*shard.xdp_transmit_cpu);
  }
  return cpus;
}

// The controller replaces the members of a store that a heartbeat omits, so the first heartbeat
// waits for all stores. After open_timeout, a device that hangs no longer delays the others.
void wait_for_stores(std::deque<ShardThread>& shards, Duration open_timeout) {
  const auto deadline = std::chrono::steady_clock::now() + open_timeout;
  std::vector<std::string> failures;
  for (ShardThread& shard : shards) {
    shard.wait_until_started();
    const std::optional<api::OfflineShard>& offline = shard.wait_for_report(deadline).offline;
    if (!shard.is_report_pending() && offline && offline->cause == api::OfflineCause::kFailed)
      failures.push_back(offline->reason);
  }
  if (failures.size() == shards.size()) throw Error(StatusCode::kInternal, failures.front());
}

}  // namespace

void exit_after_failure(const std::string& message) {
  logging::log_error("the node cannot continue", {{"error", message}});
  std::_Exit(EXIT_FAILURE);
}

struct NodeDaemon::State {
  NodeConfig config;
  std::optional<ResourcePlanner> planner;
  std::vector<ShardNetwork> networks;
  std::deque<ShardThread> shards;
  std::optional<HeartbeatThread> heartbeat;
  std::optional<UsageThread> usage;
  std::optional<metrics::MetricsServer> metrics;
};

NodeDaemon::NodeDaemon(const NodeConfig& config, const FailureHandler& on_failure)
    : state_(std::make_unique<State>()) {
  state_->config = config;
  state_->networks = ShardNetwork::open_networks(state_->config);
  const std::vector<unsigned> background_cpus =
      reactor::get_background_cpus(list_polling_cpus(config));
  ResourcePlanner& planner = state_->planner.emplace(state_->config, background_cpus);
  for (std::uint32_t index = 0; index < config.shards.size(); ++index)
    state_->shards.emplace_back(state_->config, index, state_->networks[index], planner,
                                on_failure);
  wait_for_stores(state_->shards, config.open_timeout);
  logging::log_info("opened the stores, which serve once the controller accepts them",
                    {{"node", config.name}, {"shard_count", config.shards.size()}});
  state_->heartbeat.emplace(state_->config, state_->shards, background_cpus);
  state_->usage.emplace(state_->config, state_->shards, background_cpus);
  state_->metrics.emplace(
      config.metrics_config,
      [state = state_.get()](metrics::MetricSet& metrics) {
        add_node_metrics(metrics, state->config.name, state->heartbeat->get_node_report());
      },
      background_cpus);
}

NodeDaemon::~NodeDaemon() = default;

}  // namespace keel::node
