#include "bench/bench_command.h"

#include <fmt/core.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <random>

#include "bench/report/report_format.h"
#include "bench/runner.h"
#include "config/files.h"
#include "config/units.h"

namespace keel::bench {
namespace {

struct Arguments {
  std::string scenario_path;
  std::string interface_name = "native";
  std::string cpu_list;
  std::string output_path;
  bool is_json = false;
  bool lists_volumes = false;
  RunOptions run{.random_seed = std::random_device{}()};
};

// Lets the run delete its volumes after SIGINT or SIGTERM. Repeating the signal ends the process.
const std::atomic<bool>& catch_interruption() {
  static std::atomic<bool> is_interrupted;
  struct sigaction action {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  return is_interrupted;
}

RunOptions get_run_options(const Arguments& arguments) {
  RunOptions options = arguments.run;
  const bool is_nbd = arguments.interface_name == "nbd" || !options.nbd_uris.empty();
  options.interface = is_nbd ? Interface::kNbd : Interface::kNative;
  if (!arguments.cpu_list.empty()) options.cpus = config::parse_cpu_list(arguments.cpu_list);
  if (!is_nbd && !options.aggressor_agent_socket.empty()) {
    throw Error(StatusCode::kInvalidArgument, "--aggressor-agent needs --interface nbd");
  }
  return options;
}

void run_bench(const Arguments& arguments) {
  const Scenario scenario = read_scenario(config::Table::load_file(arguments.scenario_path));
  const Report report = run_scenario(scenario, get_run_options(arguments), catch_interruption());
  fmt::print("{}", arguments.is_json ? format_report_json(report)
                                     : format_report_tables(report, arguments.lists_volumes));
  std::fflush(stdout);
  if (!arguments.output_path.empty()) {
    config::write_private_file(arguments.output_path, format_report_json(report));
  }
  if (report.error_count > 0) {
    throw Error(StatusCode::kCorrupt,
                fmt::format("{} wrong blocks or failed requests; the first: {}", report.error_count,
                            report.first_error));
  }
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  RunOptions& run = arguments->run;
  CLI::App& command =
      *app.add_subcommand("bench", "Run a load scenario on new volumes and check every read");
  command.add_option("SCENARIO", arguments->scenario_path, "The scenario's TOML file")->required();
  CLI::Option* interface =
      command.add_option("--interface", arguments->interface_name, "The API to send requests to")
          ->check(CLI::IsMember({"native", "nbd"}))
          ->capture_default_str();
  command.add_option("--directory", run.cluster_directory,
                     "Use this development cluster instead of KEEL_CONFIG; faults need it");
  command
      .add_option("--partition-command", run.partition_command,
                  "The program that performs the faults isolate and reconnect")
      ->check(CLI::ExistingFile);
  command.add_option("--cpus", arguments->cpu_list,
                     "CPUs for the workers, which are pinned and spin if there is one for each");
  command.add_flag("--mix", run.mixes_groups, "Spread every group over all workers");
  command.add_option("--aggressor-agent", run.aggressor_agent_socket,
                     "Attach aggressors through the agent with this control socket");
  command
      .add_option("--uri", run.nbd_uris,
                  "OVERWRITE this NBD export instead of creating a volume; once for each volume")
      ->allow_extra_args(false)
      ->excludes(interface);
  command.add_option("--seed", run.random_seed, "The random seed; a new one by default");
  command.add_flag("--volumes", arguments->lists_volumes, "Print a row for each volume");
  command.add_flag("--json", arguments->is_json, "Print JSON instead of tables");
  command.add_option("--output", arguments->output_path, "Also write the JSON report to this file");
  command.callback([arguments] { run_bench(*arguments); });
}

}  // namespace keel::bench
