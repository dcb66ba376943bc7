#include "front_ends/agent/agent_daemon.h"

#include "common/logging/log.h"
#include "control_plane/metrics/metrics_server.h"
#include "front_ends/agent/agent_metrics.h"
#include "front_ends/agent/attachment_manager.h"
#include "front_ends/agent/control_server.h"
#include "front_ends/agent/tls/gateway.h"

namespace keel::agent {
namespace {

std::optional<tls::Gateway> start_gateway(const AgentConfig& config, AttachmentManager& manager) {
  if (!config.nbd_listen) return std::nullopt;
  return std::make_optional<tls::Gateway>(
      *config.nbd_listen, std::bind_front(&AttachmentManager::find_export_access, &manager));
}

}  // namespace

struct AgentDaemon::Components {
  explicit Components(const AgentConfig& config)
      : manager(config),
        gateway(start_gateway(config, manager)),
        metrics_server(config.metrics_config,
                       [this](metrics::MetricSet& metrics) {
                         add_agent_metrics(metrics, manager.sample_volumes(),
                                           manager.sample_cores());
                       }),
        control_server(config.control_socket, config.controller_access, config.name, manager) {}

  AttachmentManager manager;
  std::optional<tls::Gateway> gateway;
  metrics::MetricsServer metrics_server;
  // It starts last, because its answer tells a caller that every address of the agent is served.
  ControlServer control_server;
};

AgentDaemon::AgentDaemon(const AgentConfig& config)
    : components_(std::make_unique<Components>(config)) {
  logging::log_info("the agent is ready",
                    {{"agent", config.name}, {"control_socket", config.control_socket.native()}});
}

// The manager stops first, because the control server waits for the attaches in progress.
AgentDaemon::~AgentDaemon() { components_->manager.stop(); }

}  // namespace keel::agent
