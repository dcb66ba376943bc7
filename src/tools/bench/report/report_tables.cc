#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "common/config/units.h"
#include "tools/bench/report/report_format.h"
#include "tools/bench/report/time_units.h"

namespace keel::bench {
namespace {

// A run with at most this many volumes always has a row for each.
constexpr std::uint64_t kListedVolumeCountMax = 16;

using Row = std::vector<std::string>;

// Aligns the first column to the left and the others to the right.
std::string align_columns(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    text += fmt::format("  {:<{}}", row.front(), widths.front());
    for (std::size_t column = 1; column < row.size(); ++column) {
      text += fmt::format("  {:>{}}", row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

std::string format_ratio(std::optional<double> ratio) {
  return ratio ? fmt::format("{:.2f}", *ratio) : "-";
}

std::string format_microseconds(Duration duration) {
  return duration == 0ns ? "-" : fmt::format("{:.0f}", get_microseconds(duration));
}

std::string format_quantiles(const LatencySummary& latency) {
  if (latency.sample_count == 0) return "-";
  return fmt::format("{:.0f}/{:.0f}/{:.0f}", get_microseconds(latency.p50),
                     get_microseconds(latency.p99), get_microseconds(latency.p999));
}

Row format_load(const std::string& name, const LoadReport& load) {
  const std::vector<std::string_view> missed = load.list_missed_promises();
  return {name,
          fmt::format("{:.0f}", load.iops),
          fmt::format("{:.1f}", load.bytes_per_second / (1 << 20)),
          format_quantiles(load.read_latency),
          format_quantiles(load.write_latency),
          fmt::format("{:.1f}", get_milliseconds(load.longest_stall)),
          fmt::format("{:.2f}", get_seconds(load.longest_stall_start)),
          fmt::to_string(load.failover_count),
          format_ratio(load.p99_budget_ratio),
          format_ratio(load.iops_cap_ratio),
          format_ratio(load.bandwidth_cap_ratio),
          format_ratio(load.reservation_ratio),
          missed.empty() ? "met" : fmt::format("MISSED {}", fmt::join(missed, ","))};
}

std::string format_load_table(const PhaseReport& report, bool lists_volumes) {
  std::vector<Row> rows{{"", "", "", "read us", "write us", "stall", "stall", "fail-", "p99 /",
                         "IOPS", "MiB/s", "IOPS /", ""},
                        {"volume", "IOPS", "MiB/s", "p50/p99/p99.9", "p50/p99/p99.9", "ms", "at s",
                         "overs", "budget", "/ cap", "/ cap", "reserved", "promises"}};
  for (const GroupReport& group : report.groups) {
    if (lists_volumes) {
      for (const LoadReport& volume : group.volumes)
        rows.push_back(format_load(volume.name, volume));
    } else {
      const std::string name = fmt::format("{} x {}", group.volumes.size(), group.total.name);
      rows.push_back(format_load(name, group.total));
    }
  }
  rows.push_back(format_load(report.total.name, report.total));
  return align_columns(rows);
}

Row format_pool(const PoolReport& pool) {
  const bool has_few_samples = pool.latency.sample_count < kPoolSampleCountMin;
  return {fmt::format("{} {}", pool.group_name,
                      pool.operation == Operation::kRead ? "reads" : "writes"),
          fmt::to_string(pool.volume_names.size()),
          fmt::format("{}{}", has_few_samples ? "only " : "", pool.latency.sample_count),
          format_microseconds(pool.latency.p99),
          format_microseconds(pool.p99_budget),
          format_ratio(pool.get_budget_ratio()),
          format_ratio(pool.baseline_ratio),
          format_microseconds(pool.latency.p999)};
}

std::string format_pool_table(const PhaseReport& report) {
  const std::string& baseline = report.phase.baseline;
  std::vector<Row> rows{{"worst pool", "volumes", "samples", "p99 us", "budget us", "/ budget",
                         "/ " + (baseline.empty() ? "baseline" : baseline), "p99.9 us"}};
  for (const GroupReport& group : report.groups) {
    for (const Operation operation : {Operation::kRead, Operation::kWrite}) {
      if (const PoolReport* pool = group.find_worst_pool(operation)) {
        rows.push_back(format_pool(*pool));
      }
    }
  }
  return rows.size() == 1 ? "" : '\n' + align_columns(rows);
}

// Returns the p50, p90, p99 and maximum of the values that `get_value` has for the volumes.
std::string format_distribution(const GroupReport& group, const auto& get_value) {
  std::vector<double> values;
  for (const LoadReport& volume : group.volumes) {
    if (const std::optional<double> value = std::invoke(get_value, volume))
      values.push_back(*value);
  }
  if (values.empty()) return "-";
  std::ranges::sort(values);
  const auto get_percentile = [&](std::size_t percent) {
    return values[divide_rounding_up(values.size() * percent, 100) - 1];
  };
  return fmt::format("{:.2f}/{:.2f}/{:.2f}/{:.2f}", get_percentile(50), get_percentile(90),
                     get_percentile(99), values.back());
}

std::string format_distribution_table(const PhaseReport& report) {
  std::vector<Row> rows{{"volumes' p50/p90/p99/max", "p99 / budget", "stall ms", "IOPS / cap"}};
  const auto get_stall = [](const LoadReport& load) {
    return get_milliseconds(load.longest_stall);
  };
  for (const GroupReport& group : report.groups) {
    if (group.volumes.size() <= kListedVolumeCountMax) continue;
    rows.push_back({group.total.name, format_distribution(group, &LoadReport::p99_budget_ratio),
                    format_distribution(group, get_stall),
                    format_distribution(group, &LoadReport::iops_cap_ratio)});
  }
  return rows.size() == 1 ? "" : '\n' + align_columns(rows);
}

std::string format_worst_window(const std::vector<WindowReport>& windows) {
  const WindowReport worst = std::ranges::max(windows, {}, &WindowReport::p99);
  return fmt::format("{} us from {:.1f} s", format_microseconds(worst.p99),
                     get_seconds(worst.start));
}

std::string format_request_times(const Counters& counters) {
  const auto request_count = counters.find("request_count");
  if (request_count == counters.end() || request_count->second == 0) return "";
  std::vector<std::string> stages;
  for (const std::string stage :
       {"own_cap", "client_queue", "network", "shard_queue", "media", "failover"}) {
    stages.push_back(
        fmt::format("{} {}", stage, counters.at(stage + "_ns") / request_count->second / 1000));
  }
  return fmt::format("  Mean us of a request in the library: {}\n", fmt::join(stages, ", "));
}

std::string format_missing_parts(const std::vector<PartReport>& parts) {
  std::vector<std::size_t> indexes;
  double offered_iops = 0;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (!parts[index].is_missing) continue;
    indexes.push_back(index);
    offered_iops += parts[index].total.offered_iops;
  }
  if (indexes.empty()) return "";
  return fmt::format("  MISSED {:.0f} IOPS of the parts without a result: {}\n", offered_iops,
                     fmt::join(indexes, ", "));
}

std::string format_phase(const PhaseReport& report, std::uint64_t storage_core_count,
                         bool lists_volumes) {
  std::string text = fmt::format("\nPhase {}: {:g} s, {:.0f}% reads", report.phase.name,
                                 get_seconds(report.phase.duration), report.phase.read_share * 100);
  for (const FaultReport& fault : report.faults) {
    text += fmt::format(", {} node {} at {:.1f} s", to_string(fault.fault.action),
                        fault.fault.node_number, get_seconds(fault.fault.time));
  }
  text += '\n' + format_load_table(report, lists_volumes) + format_pool_table(report) +
          format_distribution_table(report) + '\n' + format_missing_parts(report.parts) +
          format_request_times(report.counters);
  if (storage_core_count > 0) {
    text +=
        fmt::format("  IOPS per storage core: {:.0f}\n", report.total.iops / storage_core_count);
  }
  for (const GroupReport& group : report.groups) {
    if (group.read_windows.empty()) continue;
    text += fmt::format("  Worst p99 of {} in 1 s: reads {}, writes {}\n", group.total.name,
                        format_worst_window(group.read_windows),
                        format_worst_window(group.write_windows));
  }
  if (report.total.busy_latency.sample_count > 0) {
    text += fmt::format("  Refused as busy: {} requests, after p50/p99/p99.9 {} us\n",
                        report.total.busy_latency.sample_count,
                        format_quantiles(report.total.busy_latency));
  }
  if (report.in_flight_latency.sample_count > 0) {
    text += fmt::format(
        "  In flight at the first fault: {} requests, {} done within {:g} ms, all within {:.1f} "
        "ms\n",
        report.in_flight_latency.sample_count, report.timely_in_flight_count,
        get_milliseconds(kInFlightLatencyTarget),
        get_milliseconds(report.in_flight_latency.maximum));
  }
  if (const auto& recovery = report.recovery) {
    text += fmt::format(
        "  Resync: {} MiB, {}\n", recovery->resync_bytes >> 20,
        recovery->duration ? fmt::format("healthy after {:.1f} s", get_seconds(*recovery->duration))
                           : "not healthy yet");
  }
  if (report.generator_lateness.sample_count > 0) {
    text += fmt::format("  Generator lateness, included above, p50/p99/p99.9: {} us\n",
                        format_quantiles(report.generator_lateness));
  }
  return text;
}

std::string format_setup(const Report& report) {
  std::string text = fmt::format(
      "Interface: {}. Volumes: {}. Working set: {}. Storage cores: {}. Workers: {}, {}.\n",
      report.interface_name, report.volume_count, config::format_size(report.working_set_bytes),
      report.storage_core_count > 0 ? fmt::to_string(report.storage_core_count) : "unknown",
      report.worker_count,
      report.worker_cpus.empty() ? "not pinned"
                                 : "on CPUs " + config::format_cpu_list(report.worker_cpus));
  if (report.refused_volume_count > 0) {
    text += fmt::format("Admission refused {} further volumes: {}\n", report.refused_volume_count,
                        report.first_refusal);
  }
  return text;
}

}  // namespace

std::string format_report_tables(const Report& report, bool lists_volumes) {
  std::string text = format_setup(report);
  for (const PhaseReport& phase : report.phases) {
    text += format_phase(phase, report.storage_core_count,
                         lists_volumes || report.volume_count <= kListedVolumeCountMax);
  }
  return text +
         fmt::format("\nBlocks read and checked: {}. Wrong blocks and failed requests: {}.\n",
                     report.checked_block_count, report.error_count);
}

}  // namespace keel::bench
