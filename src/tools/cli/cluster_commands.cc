#include <fmt/format.h>

#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/health_wait.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using config::format_size;

void add_restore_rows(const api::RestoreStatus& restore, std::vector<Row>& rows) {
  if (restore.phase != api::RestorePhase::kFinished) {
    rows.push_back(
        {"Restore:",
         fmt::format("{}; {} nodes have not reported; holders have claimed {} of {} volumes",
                     to_string(restore.phase), restore.unreported_node_count,
                     format_count(restore.claimed_volume_count),
                     format_count(restore.unverified_volume_count))});
  }
  if (restore.orphan_member_count > 0) {
    rows.push_back({"Orphans:", fmt::format("{} members with {} belong to no volume",
                                            format_count(restore.orphan_member_count),
                                            format_size(restore.orphan_bytes))});
  }
}

void add_release_rows(const api::ClusterStatus& status, std::vector<Row>& rows) {
  FeatureLevel common_level = status.releases.empty() ? 0 : UINT8_MAX;
  for (const api::ReleaseCount& count : status.releases) {
    common_level = std::min(common_level, count.release.highest_level);
    rows.push_back({"Version:", fmt::format("{} ({} controllers, {} nodes, {} holders)",
                                            count.release.version, count.controller_count,
                                            count.node_count, format_count(count.holder_count))});
  }
  std::string level = fmt::format("level {}", status.feature_level);
  if (common_level > status.feature_level)
    level += fmt::format("; `keel cluster upgrade` can raise it to {}", common_level);
  rows.push_back({"Features:", level});
}

void add_upgrade_command(CLI::App& group) {
  const auto request = std::make_shared<api::UpgradeRequest>();
  CLI::App& command = add_command(
      group, "upgrade", "Raise the feature level, after which earlier releases are refused",
      [request](Format format) {
        const api::UpgradeResult result = connect_to_controllers().upgrade_cluster(*request);
        if (format == Format::kJson) return print_control_json(result);
        fmt::print("The cluster has feature level {}.\n", result.feature_level);
      });
  add_integer_option(command, "--level", request->feature_level, kFirstFeatureLevel, UINT8_MAX,
                     "The level; by default the highest that any daemon supports");
  command.add_flag("--ignore-down", request->ignores_down_daemons,
                   "Do not wait for nodes and controllers that are down");
}

void wait_until_healthy(Duration timeout, Format format) {
  const api::ClusterStatus status = wait_for_healthy_status(timeout);
  print_cluster_status(status, format);
  if (status.is_healthy) return;
  throw Error(StatusCode::kUnavailable,
              fmt::format("the cluster is not healthy after {}: {}",
                          config::format_duration(timeout), fmt::join(status.problems, "; ")));
}

void print_recovery_settings(const api::RecoverySettings& settings, Format format) {
  if (format == Format::kJson) return print_control_json(settings);
  print_table(
      {{"Reservation:", fmt::format("{}% of each shard", settings.reservation_percent)},
       {"Limit:", fmt::format("{}% of each shard, and at least {}/s", settings.limit_percent,
                              format_size(settings.limit_min_bytes_per_second))}});
}

void add_recovery_command(CLI::App& group) {
  const auto request = std::make_shared<api::UpdateRecoveryRequest>();
  CLI::App& command =
      add_command(group, "recovery", "Print or change the budget of resyncs and rebuilds",
                  [request](Format format) {
                    api::ControlClient client = connect_to_controllers();
                    const bool is_update = request->reservation_percent || request->limit_percent ||
                                           request->limit_min_bytes_per_second;
                    print_recovery_settings(is_update ? client.update_recovery_settings(*request)
                                                      : client.get_recovery_settings(),
                                            format);
                  });
  add_integer_option(command, "--reservation-percent", request->reservation_percent, 1,
                     api::kRecoveryReservationPercentMax,
                     "The share of a saturated shard that recovery gets");
  add_integer_option(command, "--limit-percent", request->limit_percent, 1, 100,
                     "The highest share of a shard that recovery gets");
  add_parsed_option(command, "--limit-min", request->limit_min_bytes_per_second,
                    config::parse_bandwidth,
                    "A floor under that limit in bytes per second, such as 200MiB")
      ->type_name("SIZE");
}

}  // namespace

void print_cluster_status(const api::ClusterStatus& status, Format format) {
  if (format == Format::kJson) return print_control_json(status);
  std::vector<Row> rows{
      {"Health:", status.is_healthy ? "healthy" : "unhealthy"},
      {"Leader:", status.leader.value_or("-")},
      {"Nodes:", fmt::format("{} of {} up", status.up_node_count, status.node_count)},
      {"Volumes:", fmt::format("{} ({} attached)", format_count(status.volume_count),
                               format_count(status.attached_volume_count))},
      {"Stripes:",
       fmt::format("{} ({} degraded, {} unavailable, {} being rebuilt)",
                   format_count(status.stripe_count), format_count(status.degraded_stripe_count),
                   format_count(status.unavailable_stripe_count),
                   format_count(status.replacement_count))},
      {"Recovery:", format_recovery(status.recovery)},
      {"Balance:", fmt::format("{} members moving, {} shards overloaded",
                               format_count(status.moving_member_count),
                               format_count(status.overloaded_shard_count))},
      {"IOPS:",
       fmt::format("{} reserved of {} reservable; capacity {}", format_count(status.reserved_iops),
                   format_count(status.reservable_iops), format_count(status.capacity_iops))},
      {"Space:",
       fmt::format("{} used, {} booked; capacity {}", format_size(status.used_bytes),
                   format_size(status.booked_bytes), format_size(status.capacity_bytes))}};
  if (status.overcommitted_iops > 0) {
    rows.push_back(
        {"Warning:", fmt::format("the measured capacity is only {} IOPS, so not all that is "
                                 "reservable can be served at once",
                                 format_count(status.capacity_iops - status.overcommitted_iops))});
  }
  add_release_rows(status, rows);
  add_restore_rows(status.restore, rows);
  for (const std::string& problem : status.problems) rows.push_back({"Problem:", problem});
  for (const std::string& problem : status.backup_problems) rows.push_back({"Backups:", problem});
  print_table(rows);
}

void add_cluster_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "cluster", "Inspect and tune the cluster");
  add_recovery_command(group);
  add_upgrade_command(group);
  add_restore_commands(group);
  const auto timeout = std::make_shared<std::optional<Duration>>();
  CLI::App& command =
      add_command(group, "status", "Print health and capacity", [timeout](Format format) {
        if (*timeout) return wait_until_healthy(**timeout, format);
        print_cluster_status(connect_to_controllers().get_cluster_status(), format);
      });
  add_seconds_option(command, "--wait-healthy", *timeout,
                     "Wait until every daemon is up and every volume is clean, or fail");
}

}  // namespace keel::cli
