#include "tools/bench/bench_command.h"

#include <fmt/core.h>

#include <atomic>
#include <csignal>
#include <memory>
#include <random>

#include "common/config/files.h"
#include "common/config/units.h"
#include "tools/bench/report/part_file.h"
#include "tools/bench/report/report_format.h"
#include "tools/bench/runner.h"

namespace keel::bench {
namespace {

struct Arguments {
  std::string scenario_path;
  std::string interface_name;
  std::string cpu_list;
  std::string output_path;
  std::pair<std::uint32_t, std::uint32_t> part_index_and_count;
  std::optional<std::string> start_time;
  std::vector<std::filesystem::path> merged_paths;
  bool is_json = false;
  bool lists_volumes = false;
  RunOptions options{.random_seed = std::random_device{}()};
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

Part get_part(const Arguments& arguments, const Scenario& scenario) {
  const auto [index, count] = arguments.part_index_and_count;
  if (index >= count || count > Part::kCountMax) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("--part {}/{}: expected an index from 0 to below a count of at most {}",
                            index, count, Part::kCountMax));
  }
  if (!scenario.list_faults().empty()) {
    throw Error(
        StatusCode::kInvalidArgument,
        "--part cannot inject a scenario's faults; remove them, and cause them from outside");
  }
  return {.index = index, .count = count};
}

Interface get_interface(const Arguments& arguments) {
  if (arguments.interface_name.empty())
    return arguments.options.uris.empty() ? Interface::kNative : Interface::kNbd;
  return static_cast<Interface>(std::ranges::find(kInterfaceNames, arguments.interface_name) -
                                kInterfaceNames.begin());
}

RunOptions get_run_options(const Arguments& arguments, const Scenario& scenario) {
  RunOptions options = arguments.options;
  options.interface = get_interface(arguments);
  const bool is_native = options.interface == Interface::kNative;
  if (!arguments.cpu_list.empty()) options.cpus = config::parse_cpu_list(arguments.cpu_list);
  if (is_native && !(options.aggressor_agent_socket.empty() && options.uris.empty())) {
    throw Error(StatusCode::kInvalidArgument,
                "--uri or --aggressor-agent needs --interface nbd, vhost or nvme");
  }
  if (!is_native && options.worker_client_count > 0) {
    throw Error(StatusCode::kInvalidArgument, "--clients needs --interface native");
  }
  if (!options.volume_set.empty() && !std::ranges::all_of(scenario.groups, &Group::is_prefilled)) {
    throw Error(StatusCode::kInvalidArgument,
                "--volume-set needs prefill in every group, because the volumes keep their data");
  }
  if (arguments.start_time) {
    options.part = get_part(arguments, scenario);
    options.part_path = arguments.output_path;
    options.reads_start_time = arguments.start_time == "-";
    if (!options.reads_start_time)
      options.part->start_time = parse_start_time(*arguments.start_time);
  }
  return options;
}

// Throws Error if the report has a wrong block or a failed request.
void print_report(const Arguments& arguments, const Report& report) {
  fmt::print("{}", arguments.is_json ? format_report_json(report)
                                     : format_report_tables(report, arguments.lists_volumes));
  std::fflush(stdout);
  if (!arguments.output_path.empty() && !arguments.start_time) {
    config::write_private_file(arguments.output_path, format_report_json(report));
  }
  if (report.error_count > 0) {
    throw Error(StatusCode::kCorrupt,
                fmt::format("{} wrong blocks or failed requests; the first: {}", report.error_count,
                            report.first_error));
  }
}

void run_bench(const Arguments& arguments) {
  const Scenario scenario = load_scenario(arguments.scenario_path);
  if (arguments.merged_paths.empty()) {
    const RunOptions options = get_run_options(arguments, scenario);
    return print_report(arguments, run_scenario(scenario, options, catch_interruption()));
  }
  const auto [report, incomplete_indexes] = merge_parts(scenario, arguments.merged_paths);
  print_report(arguments, report);
  if (incomplete_indexes.empty()) return;
  throw Error(StatusCode::kUnavailable,
              fmt::format("{} parts did not finish every phase and the read-back, such as part {}; "
                          "the report counts their load as missed",
                          incomplete_indexes.size(), *incomplete_indexes.begin()));
}

void add_part_options(CLI::App& command, Arguments& arguments) {
  CLI::Option* start_time =
      command.add_option("--start-at", arguments.start_time,
                         "When all parts start the first phase, in seconds since 1970; - reads it "
                         "from standard input after the prefill");
  CLI::Option* part =
      command
          .add_option("--part", arguments.part_index_and_count,
                      "Run a share of the volumes, and write the measurements to --output")
          ->delimiter('/')
          ->type_name("INDEX/COUNT")
          ->needs(start_time, "--output")
          ->excludes("--uri");
  start_time->needs(part);
  command
      .add_option("--merge", arguments.merged_paths,
                  "Run nothing, and report on the files that the parts wrote")
      ->excludes(part);
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  RunOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("bench", "Run a load scenario on new volumes and check every read");
  command.add_option("SCENARIO", arguments->scenario_path, "The scenario's TOML file")->required();
  command
      .add_option("--interface", arguments->interface_name,
                  "The API to send requests to; by default native, or nbd with --uri")
      ->check(
          CLI::IsMember(std::vector<std::string>(kInterfaceNames.begin(), kInterfaceNames.end())));
  command.add_option("--directory", options.cluster_directory,
                     "Use this development cluster instead of KEEL_CONFIG; faults need it");
  command
      .add_option("--partition-command", options.partition_command,
                  "The program that performs the faults isolate and reconnect")
      ->check(CLI::ExistingFile);
  command.add_option("--cpus", arguments->cpu_list,
                     "CPUs for the workers, which are pinned and spin if there is one for each");
  command.add_flag("--mix", options.mixes_groups, "Spread every group over all workers");
  command.add_option("--aggressor-agent", options.aggressor_agent_socket,
                     "Attach aggressors through the agent with this control socket");
  command
      .add_option("--uri", options.uris,
                  "OVERWRITE this export instead of creating a volume; once for each volume")
      ->allow_extra_args(false);
  command
      .add_option("--clients", options.worker_client_count,
                  "Assign each worker's volumes to this many clients, as on separate hosts")
      ->excludes("--uri");
  command.add_option("--volume-set", options.volume_set,
                     "Keep the volumes under this name, and use those that an earlier run kept");
  command.add_option("--seed", options.random_seed, "The random seed; a new one by default");
  command.add_flag("--volumes", arguments->lists_volumes, "Print a row for each volume");
  command.add_flag("--json", arguments->is_json, "Print JSON instead of tables");
  command.add_option("--output", arguments->output_path, "Also write the JSON report to this file");
  add_part_options(command, *arguments);
  command.callback([arguments] { run_bench(*arguments); });
}

}  // namespace keel::bench
