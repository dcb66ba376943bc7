#include "agent/agent_daemon.h"

#include <spdlog/spdlog.h>

#include "agent/attachment_manager.h"
#include "agent/control_server.h"

namespace keel::agent {

struct AgentDaemon::Components {
  explicit Components(const AgentConfig& config)
      : manager(config), control_server(config.control_socket, manager) {}

  AttachmentManager manager;
  ControlServer control_server;
};

AgentDaemon::AgentDaemon(const AgentConfig& config)
    : components_(std::make_unique<Components>(config)) {
  spdlog::info("agent \"{}\" listens on {}", config.name, config.control_socket.native());
}

// The manager stops first, because the control server waits for the attaches in progress.
AgentDaemon::~AgentDaemon() { components_->manager.stop(); }

}  // namespace keel::agent
