#include "tools/cli/clients.h"

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "common/config/client_config.h"
#include "common/logging/progress.h"

namespace keel::cli {
namespace {

constexpr Duration kPollInterval = 100ms;

std::optional<std::string> tenant_option;

config::ClientConfig load_config() {
  config::ClientConfig config = config::load_client_config();
  if (tenant_option) api::validate_name("--tenant", config.tenant = *tenant_option);
  return config;
}

api::ControlClientOptions load_control_options() { return api::make_client_options(load_config()); }

}  // namespace

void add_tenant_option(CLI::App& command, const std::string& description) {
  command.add_option("--tenant", tenant_option, description);
}

bool has_tenant_option() { return tenant_option.has_value(); }

api::ControlClient connect_to_controllers() { return api::ControlClient{load_control_options()}; }

agent::AgentClient connect_to_agent() { return agent::make_agent_client(load_config()); }

agent::AttachmentInfo attach_with_progress(const std::string& name,
                                           const agent::AttachOptions& options) {
  const agent::AgentClient client = connect_to_agent();
  agent::AttachmentInfo attachment;
  call_with_progress("waiting for the agent to get the lease and open the stripes",
                     [&] { attachment = client.attach_volume(name, options); });
  return attachment;
}

bool poll_controllers(Duration timeout,
                      const std::function<Pending(api::ControlClient&)>& get_pending) {
  api::ControlClientOptions options = load_control_options();
  options.retry_timeout = 0s;
  api::ControlClient client{options};
  const TimePoint deadline = BootClock::now() + timeout;
  logging::ProgressLine progress;
  while (BootClock::now() < deadline) {
    try {
      const Pending pending = get_pending(client);
      if (!pending) return true;
      progress.show_text(*pending);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kUnavailable) throw;
      progress.show_text(error.what());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return !get_pending(client);
}

void call_with_progress(std::string_view text, const std::function<void()>& call) {
  logging::ProgressLine progress;
  std::future<void> result = std::async(std::launch::async, call);
  while (result.wait_for(kPollInterval) == std::future_status::timeout) progress.show_text(text);
  result.get();
}

}  // namespace keel::cli
