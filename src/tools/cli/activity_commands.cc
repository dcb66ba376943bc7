#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using api::ActivityInfo;
using api::IntervalSummary;

// The names are in the order of kStageFields.
constexpr std::array kStageNames{"Own cap",     "Client queue", "Network",
                                 "Shard queue", "Media",        "Failover"};

// The explanations are in the order of api::Bottleneck.
constexpr std::array kExplanations{
    "The volume offers more than its IOPS cap. `keel volume update --limit-iops` raises it.",
    "The volume offers more than its bandwidth cap. `keel volume update --limit-bandwidth` raises "
    "it.",
    "Requests wait in the holder: its core is busy, they overlap, or more are outstanding than the "
    "shards accept.",
    "Requests spend the most time between the holder and the shards, including both sides' "
    "sockets.",
    "The volume competes for its shards beyond its reservation. `keel volume update` raises the "
    "reservation or the weight.",
    "Requests spend the most time in the media, so nothing throttles the volume.",
    "Requests waited for a stripe to move to other nodes. See `keel cluster status`.",
    "No request completes: a stripe is unavailable or has no space. See `keel volume show`."};

// The descriptions are in the order of api::FaultCause.
constexpr std::array kFaultDescriptions{
    "the network to it, or its core, is slow", "requests wait in its queue", "its disk is slow",
    "the volume has failed over from it", "it is down, or has lost its data"};

struct TopArguments {
  api::ActivityOrder order = api::ActivityOrder::kIops;
  std::uint32_t volume_count_max = 20;
  std::optional<std::uint64_t> update_count;
  std::optional<Duration> interval;
  std::optional<std::string> node_name;
};

std::string format_rate(std::uint64_t bytes_per_second) {
  return fmt::format("{:.1f}", static_cast<double>(bytes_per_second) / (1 << 20));
}

std::string format_latency(std::uint64_t latency_us) {
  return latency_us == 0 ? "-" : fmt::format("{:.3f} ms", static_cast<double>(latency_us) / 1000);
}

std::string format_missed_promises(const ActivityInfo& volume) {
  std::vector<std::string_view> names;
  for (const api::Promise promise : volume.missed_promises) names.push_back(to_string(promise));
  return names.empty() ? "-" : fmt::format("{}", fmt::join(names, ", "));
}

void print_cluster_activity(const api::ClusterActivity& cluster) {
  fmt::print("{} active volumes, {} IOPS, {} MiB/s\n\n", format_count(cluster.active_volume_count),
             format_count(cluster.iops), format_rate(cluster.bytes_per_second));
  std::vector<Row> rows{{"NAME", "TENANT", "IOPS", "RESERVED", "CAP", "MiB/s", "CAP", "READ P99",
                         "WRITE P99", "BUDGET", "BUSY/s", "BOTTLENECK", "MISSED"}};
  for (const ActivityInfo& volume : cluster.volumes) {
    const IntervalSummary& interval = volume.current.value();
    rows.push_back({volume.name, volume.tenant, format_count(interval.iops),
                    format_count(volume.qos.reservation_iops), format_count(volume.qos.limit_iops),
                    format_rate(interval.bytes_per_second),
                    format_rate(volume.qos.limit_bytes_per_second),
                    format_latency(interval.read_p99_us), format_latency(interval.write_p99_us),
                    format_latency(volume.p99_budget_us), format_count(interval.busy_per_second),
                    std::string{to_string(interval.bottleneck)}, format_missed_promises(volume)});
  }
  print_table(rows);
}

void run_top(const TopArguments& arguments, Format format) {
  constexpr std::string_view kClearScreen = "\x1b[H\x1b[J";
  const bool is_interactive = format == Format::kText && isatty(STDOUT_FILENO) == 1;
  const std::uint64_t update_count =
      arguments.update_count.value_or(is_interactive ? UINT64_MAX : 1);
  api::ControlClient client = connect_to_controllers();
  for (std::uint64_t index = 0; index < update_count; ++index) {
    if (index > 0) std::this_thread::sleep_for(arguments.interval.value_or(1s));
    const api::ClusterActivity cluster = client.get_cluster_activity(
        arguments.order, arguments.volume_count_max, {has_tenant_option(), arguments.node_name});
    if (format == Format::kJson) {
      fmt::print("{}\n", api::encode_json(cluster));
    } else {
      fmt::print("{}", is_interactive ? kClearScreen : index > 0 ? "\n" : "");
      print_cluster_activity(cluster);
    }
    flush_output();
  }
}

// Returns the cells of one column, for the rows of print_volume_activity.
Row format_interval(const std::string& title, const IntervalSummary& interval) {
  Row cells{title,
            format_count(interval.iops),
            format_rate(interval.bytes_per_second),
            format_count(interval.busy_per_second),
            format_count(interval.pending_request_count),
            format_latency(interval.read_p99_us),
            format_latency(interval.write_p99_us)};
  std::uint64_t total_us = 0;
  for (const auto field : kStageFields) total_us += interval.mean_latency.*field;
  cells.push_back(format_latency(total_us));
  for (const auto field : kStageFields) {
    const std::uint64_t part_us = interval.mean_latency.*field;
    cells.push_back(part_us == 0 ? "-"
                                 : fmt::format("{} ({:.0f}%)", format_latency(part_us),
                                               100.0 * part_us / total_us));
  }
  cells.emplace_back(to_string(interval.bottleneck));
  return cells;
}

void print_faults(std::string_view title, const std::optional<IntervalSummary>& interval) {
  if (!interval || interval->faults.empty()) return;
  fmt::print("\nAt fault {}:\n", title);
  for (const api::ShardFault& fault : interval->faults) {
    fmt::print("  Shard {} of node {:?}: {}", fault.shard_index, fault.node_name,
               kFaultDescriptions.at(to_integer(fault.cause)));
    if (fault.slow_round_trip_count > 0) {
      fmt::print(" ({} of the {} round trips above the budget, {} on average)",
                 format_count(fault.slow_round_trip_count),
                 format_count(interval->slow_round_trip_count),
                 format_latency(fault.mean_round_trip_us));
    }
    fmt::print("\n");
  }
}

void print_volume_activity(const ActivityInfo& volume) {
  const std::string budget = format_latency(volume.p99_budget_us);
  std::vector<Row> rows{
      {""},
      {fmt::format("IOPS (reserved {}, cap {}):", format_count(volume.qos.reservation_iops),
                   format_count(volume.qos.limit_iops))},
      {fmt::format("MiB/s (cap {}):", format_rate(volume.qos.limit_bytes_per_second))},
      {"Refused as busy, per second:"},
      {"Pending requests:"},
      {fmt::format("Read p99 (budget {}):", budget)},
      {fmt::format("Write p99 (budget {}):", budget)},
      {"Mean latency:"}};
  for (const char* name : kStageNames) rows.push_back({fmt::format("  {}:", name)});
  rows.push_back({"Bottleneck:"});
  const auto add_column = [&](const Row& cells) {
    for (std::size_t index = 0; index < rows.size(); ++index)
      rows[index].push_back(cells.at(index));
  };
  if (volume.current) add_column(format_interval("NOW", *volume.current));
  if (volume.worst) {
    add_column(format_interval(fmt::format("WORST ({} s ago)", volume.worst->age_ms / 1000),
                               *volume.worst));
  }
  rows.push_back({"Missed promises:", format_missed_promises(volume)});
  if (volume.current || volume.worst) fmt::print("{}\n", format_table(rows));
  fmt::print("{}\n", volume.current ? kExplanations.at(to_integer(volume.current->bottleneck))
                     : volume.holder
                         ? "The volume is idle, or its holder does not reach a controller."
                         : "The volume is not attached.");
  print_faults("now", volume.current);
  print_faults("in the worst interval", volume.worst);
}

}  // namespace

void explain_volume(const std::string& name, Format format) {
  const ActivityInfo volume = connect_to_controllers().get_volume_activity(name);
  format == Format::kJson ? print_control_json(volume) : print_volume_activity(volume);
}

void add_top_command(CLI::App& app) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& command = add_command(
      app, "top", "Show the busiest volumes against their promises, and what limits each",
      [arguments](Format format) { run_top(*arguments, format); });
  add_parsed_option(
      command, "--sort", arguments->order, api::parse_activity_order,
      "iops (the default), bandwidth, p99 relative to the budget, or missed promises");
  add_integer_option(command, "--limit", arguments->volume_count_max, 1, api::kActivityCountMax,
                     "The most volumes to show; 20 by default");
  add_integer_option(
      command, "--count", arguments->update_count, 1, UINT64_MAX,
      "Exit after this many updates; by default never on a terminal, and otherwise after one");
  add_tenant_option(command, "Only this tenant's volumes");
  command.add_option("--node", arguments->node_name,
                     "Only the volumes with a replica on this node; the rates are their totals");
  add_seconds_option(command, "--interval", arguments->interval,
                     "The time between updates; 1 s by default");
}

}  // namespace keel::cli
