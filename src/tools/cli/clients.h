#pragma once

#include <functional>

#include "control_plane/api/control_client.h"
#include "front_ends/agent/agent_client.h"

namespace CLI {
class App;
}  // namespace CLI

// The daemons that the client configuration names. Functions throw Error.
namespace keel::cli {

// Adds --tenant, which overrides the configuration in the functions below.
void add_tenant_option(CLI::App& command, const std::string& description =
                                              "The volume's tenant; a tenant's token implies it");
bool has_tenant_option();

api::ControlClient connect_to_controllers();
agent::AgentClient connect_to_agent();

agent::AttachmentInfo attach_with_progress(const std::string& name,
                                           const agent::AttachOptions& options);

// What a command still waits for, or nothing if it is done.
using Pending = std::optional<std::string>;

// Shows the result of `get_pending` as progress until there is none, and returns whether that
// happened within `timeout`. Controllers that are unavailable are an error only at the end.
bool poll_controllers(Duration timeout,
                      const std::function<Pending(api::ControlClient&)>& get_pending);

// Runs `call`, and shows `text` as progress while it blocks.
void call_with_progress(std::string_view text, const std::function<void()>& call);

}  // namespace keel::cli
