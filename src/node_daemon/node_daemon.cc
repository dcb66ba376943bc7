#include "node_daemon/node_daemon.h"

#include <cstdlib>
#include <deque>

#include "logging/log.h"
#include "metrics/metrics_server.h"
#include "node_daemon/heartbeat_thread.h"
#include "node_daemon/node_metrics.h"
#include "node_daemon/shard_thread.h"
#include "node_daemon/usage_thread.h"
#include "reactor/thread.h"

namespace keel::node_daemon {
namespace {

std::vector<unsigned> list_polling_cpus(const NodeConfig& config) {
  std::vector<unsigned> cpus;
  for (const ShardConfig& shard : config.shards) {
    if (shard.cpu) cpus.push_back(*shard.cpu);
  }
  return cpus;
}

}  // namespace

void exit_after_failure(const std::string& message) {
  logging::log_error("the node cannot continue", {{"error", message}});
  std::_Exit(EXIT_FAILURE);
}

struct NodeDaemon::State {
  NodeConfig config;
  std::deque<ShardThread> shards;
  std::optional<HeartbeatThread> heartbeat;
  std::optional<UsageThread> usage;
  std::optional<metrics::MetricsServer> metrics;
};

NodeDaemon::NodeDaemon(const NodeConfig& config, const FailureHandler& on_failure)
    : state_(std::make_unique<State>()) {
  state_->config = config;
  const std::vector<unsigned> background_cpus =
      reactor::get_background_cpus(list_polling_cpus(config));
  const std::vector<ShardResources> resources = determine_resources(config, background_cpus);
  for (std::size_t index = 0; index < config.shards.size(); ++index) {
    state_->shards.emplace_back(state_->config, index, resources[index], on_failure);
  }
  for (ShardThread& shard : state_->shards) shard.wait_until_open();
  logging::log_info("opened the stores, which serve once the controller accepts them",
                    {{"node", config.name}, {"store_count", config.shards.size()}});
  state_->heartbeat.emplace(state_->config, state_->shards, background_cpus);
  state_->usage.emplace(state_->config, state_->shards, background_cpus);
  state_->metrics.emplace(
      config.metrics_listen,
      [state = state_.get()](metrics::MetricSet& metrics) {
        add_node_metrics(metrics, state->config.name, state->heartbeat->get_node_report());
      },
      background_cpus);
}

NodeDaemon::~NodeDaemon() = default;

}  // namespace keel::node_daemon
