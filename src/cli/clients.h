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

// What a command still waits for, or nothing if it is done.
using Pending = std::optional<std::string>;

// Shows the result of `get_pending` as progress until there is none, and returns whether that
// happened within `timeout`. Controllers that are unavailable are an error only at the end.
bool poll_controllers(Duration timeout,
                      const std::function<Pending(control::ControlClient&)>& get_pending);

}  // namespace keel::cli
