#pragma once

#include <functional>

#include "agent/agent_client.h"
#include "control/control_client.h"

namespace CLI {
class App;
}  // namespace CLI

// The daemons that the client configuration names. Functions throw Error.
namespace keel::cli {

// Adds --tenant, which overrides the configuration in the functions below.
void add_tenant_option(CLI::App& command);

control::ControlClient connect_to_controllers();
agent::AgentClient connect_to_agent();

// Calls `is_done` until it returns true or `timeout` has passed, and returns its last result.
// Controllers that are unavailable are an error only at the end.
bool poll_controllers(Duration timeout,
                      const std::function<bool(control::ControlClient&)>& is_done);

}  // namespace keel::cli
