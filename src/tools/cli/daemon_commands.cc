#include <systemd/sd-daemon.h>

#include <CLI/CLI.hpp>
#include <type_traits>

#include "common/logging/log.h"
#include "common/model/release.h"
#include "common/reactor/heap.h"
#include "common/reactor/stop_signals.h"
#include "control_plane/controller/controller_daemon.h"
#include "control_plane/controller/server/authenticator.h"
#include "front_ends/agent/agent_daemon.h"
#include "node/deferred_teardown.h"
#include "node/node_daemon.h"
#include "tools/cli/commands.h"

namespace keel::cli {
namespace {

void check_credential_files(const controller::ControllerConfig& config) {
  controller::load_tokens(config.tokens_file);
  security::ClusterKeys::load_file(config.cluster_keys_file);
}

template <typename Daemon, typename Config>
void add_run_command(CLI::App& group, Config (*load_config)(const std::filesystem::path&)) {
  struct Arguments {
    std::string config_file;
    std::string log_level = "info";
    std::string log_format = "text";
    bool is_check_only = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *group.add_subcommand("run", "Run the daemon until SIGTERM or SIGINT");
  command.add_option("--config", arguments->config_file, "The daemon's TOML configuration")
      ->type_name("FILE")
      ->required();
  command.add_option("--log-level", arguments->log_level, "The default is info")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
  command.add_option("--log-format", arguments->log_format, "The default is text")
      ->check(CLI::IsMember({"text", "json"}));
  command.add_flag("--check", arguments->is_check_only, "Validate the configuration and exit");
  command.callback([arguments, load_config, role = group.get_name()] {
    logging::configure_logging(
        arguments->log_format == "json" ? logging::Format::kJson : logging::Format::kText,
        arguments->log_level);
    const Config config = load_config(arguments->config_file);
    if constexpr (std::is_same_v<Daemon, controller::ControllerDaemon>) {
      if (arguments->is_check_only) check_credential_files(config);
      reactor::limit_heap_arenas();
    }
    if (arguments->is_check_only) return;
    const sigset_t signals = reactor::block_stop_signals();
    logging::log_info("starting",
                      {{"role", role}, {"version", get_release().version}, {"pid", getpid()}});
    if constexpr (std::is_same_v<Daemon, node::NodeDaemon>) {
      node::defer_address_space_teardown();
    }
    const Daemon daemon{config};
    sd_notify(/*unset_environment=*/0, "READY=1");
    reactor::wait_for_stop_signal(signals);
  });
}

}  // namespace

void add_daemon_commands(CLI::App& node, CLI::App& controller, CLI::App& agent) {
  add_run_command<node::NodeDaemon>(node, node::load_node_config);
  add_run_command<controller::ControllerDaemon>(controller, controller::load_controller_config);
  add_run_command<agent::AgentDaemon>(agent, agent::load_agent_config);
}

}  // namespace keel::cli
