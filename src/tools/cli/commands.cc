#include "tools/cli/commands.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdio>
#include <iostream>

#include "common/model/release.h"
#include "tools/bench/bench_command.h"
#include "tools/cli/arguments.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_backup_commands.h"

namespace keel::cli {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

// Unlike fmt::print, this does not throw if standard error is a closed pipe or a full disk.
void print_error(std::string_view message) { std::cerr << fmt::format("keel: {}\n", message); }

void configure_process() {
  umask(umask(0) | S_IWOTH);  // Other users must not replace a configuration or a socket.
  std::signal(SIGPIPE, SIG_IGN);
  // There is a connection for each volume and shard, and the usual soft limit is 1,024.
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

void add_commands(CLI::App& app) {
  app.set_version_flag("--version", "keel " + get_release().version);
  app.require_subcommand(1);
  app.footer("KEEL_CONFIG names the client configuration (default: /etc/keel/client.toml).");
  add_volume_commands(app);
  add_snapshot_commands(app);
  add_image_commands(app);
  add_volume_backup_commands(app);
  add_tier_commands(app);
  add_cluster_commands(app);
  add_setup_commands(*app.get_subcommand("cluster"));
  add_access_commands(app);
  add_host_commands(app);
  add_top_command(app);
  add_usage_commands(app);
  CLI::App& node = add_group(app, "node", "List, drain, remove and run storage nodes");
  CLI::App& controller = add_group(
      app, "controller", "Run or remove a controller, and back up or restore its records");
  CLI::App& agent = add_group(app, "agent", "Run a compute host's agent, which exports volumes");
  add_node_commands(node);
  add_backup_commands(controller);
  add_controller_remove_command(controller);
  add_daemon_commands(node, controller, agent);
  add_dev_commands(app);
  bench::add_bench_command(app);
  add_generate_commands(app);
}

int report_usage_error(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  std::string command_line = app.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    command_line += ' ' + command->get_name();
  }
  // A mistyped word also leaves a required one missing, which is what CLI11 reports.
  const std::vector<std::string> unknown_words = app.remaining(true);
  const bool is_mistyped =
      error.get_name() == "RequiredError" && !unknown_words.empty() && unknown_words[0] != "--";
  print_error(fmt::format(
      "{}\nRun `{} --help` for the usage.",
      is_mistyped ? fmt::format("unknown argument \"{}\"", unknown_words[0]) : error.what(),
      command_line));
  return kUsageExitCode;
}

}  // namespace

int run_command_line(int argument_count, char** arguments) {
  configure_process();
  CLI::App app{"Keel: networked block storage with quality of service.", "keel"};
  add_commands(app);
  try {
    app.parse(argument_count, arguments);
    flush_output();
    return 0;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_usage_error(app, error);
  } catch (const std::exception& error) {
    std::fflush(stdout);
    print_error(error.what());
    return kFailureExitCode;
  }
}

}  // namespace keel::cli
