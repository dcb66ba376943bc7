#include <absl/time/clock.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/config/units.h"
#include "tools/cli/output.h"
#include "tools/cli/snapshot_output.h"
#include "tools/cli/volume_backup_commands.h"

namespace keel::cli {
namespace {

using api::BackupClient;
using api::BackupScheduleInfo;

std::string format_seconds(std::uint64_t seconds) { return config::format_duration(seconds * 1s); }

void print_schedules(const std::vector<BackupScheduleInfo>& schedules, api::TenantScope scope) {
  std::vector<Row> rows{{"TENANT", "NAME", "EVERY", "KEEP", "LAST", "DUE", "VOLUMES", "STATE"}};
  for (const BackupScheduleInfo& info : schedules) {
    const api::BackupSchedule& schedule = info.schedule;
    rows.push_back(
        {info.tenant, schedule.name, format_seconds(schedule.interval_seconds),
         std::to_string(schedule.keep_count) +
             (schedule.keep_seconds ? ", " + format_seconds(*schedule.keep_seconds) : ""),
         info.last_backup_time_ms ? format_time(*info.last_backup_time_ms) : "-",
         format_time(info.due_time_ms), fmt::to_string(fmt::join(schedule.volume_names, " ")),
         (info.is_missed ? "missed" : "ok") + (info.error ? ": " + *info.error : "")});
  }
  print_tenant_table(std::move(rows), scope);
}

// Also takes a number of days, such as "7d".
std::uint64_t parse_seconds(const std::string& text) {
  constexpr std::uint64_t kDayCountMax = 36'500;
  if (text.ends_with('d'))
    return parse_decimal(text.substr(0, text.size() - 1), 1, kDayCountMax) * (24h / 1s);
  const Duration duration = config::parse_duration(text);
  if (duration >= 1s && duration % 1s == 0s) return duration / 1s;
  throw Error(StatusCode::kInvalidArgument, "expected whole seconds, such as 90s, 6h or 7d");
}

// Returns the next such time of day, in milliseconds since the Unix epoch.
std::uint64_t parse_time_of_day(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime("%H:%M", text, &time, nullptr))
    throw Error(StatusCode::kInvalidArgument, "expected a time of day in UTC, such as 02:30");
  const absl::Duration day = absl::Hours(24);
  return absl::ToUnixMillis(time + absl::Ceil(absl::Now() - time, day));
}

void add_set_command(CLI::App& group) {
  const auto schedule = std::make_shared<api::BackupSchedule>();
  schedule->keep_count = 1;
  CLI::App& command = add_backup_command(
      group, "set", "Create a schedule, or replace its settings",
      [schedule](BackupClient& client, Format format) {
        const BackupScheduleInfo info = client.set_schedule(*schedule);
        format == Format::kJson ? print_control_json(info)
                                : print_schedules({info}, api::TenantScope::kOne);
      });
  command.alias("create");
  command.add_option("NAME", schedule->name, "The schedule's name")->required();
  command
      .add_option("VOLUME", schedule->volume_names, "Up to 32 volumes, backed up at one instant")
      ->required();
  add_parsed_option(command, "--every", schedule->interval_seconds, parse_seconds,
                    "The interval, such as 6h or 1d")
      ->type_name("DURATION")
      ->required();
  add_parsed_option(command, "--at", schedule->start_time_ms, parse_time_of_day,
                    "The first backup's time of day in UTC; the default is now")
      ->type_name("HH:MM");
  const CLI::Option* keep_count = add_integer_option(command, "--keep", schedule->keep_count, 1,
                                                     UINT32_MAX, "Keep the newest N backups");
  const CLI::Option* keep_time =
      add_parsed_option(command, "--keep-for", schedule->keep_seconds, parse_seconds,
                        "Keep the backups that are younger than this, such as 30d")
          ->type_name("DURATION");
  command.parse_complete_callback([keep_count, keep_time] {
    if (keep_count->empty() && keep_time->empty()) throw CLI::RequiredError("--keep or --keep-for");
  });
}

}  // namespace

void add_backup_schedule_commands(CLI::App& backup) {
  CLI::App& group = add_group(backup, "schedule", "Take backups regularly, and delete old ones");
  add_set_command(group);
  add_backup_list_command(group, "list", "Print the schedules",
                          [](BackupClient& client, api::TenantScope scope, Format format) {
                            const auto schedules = client.list_schedules(scope);
                            format == Format::kJson ? print_control_json(schedules)
                                                    : print_schedules(schedules, scope);
                          });
  const auto name = std::make_shared<std::string>();
  add_backup_command(
      group, "delete", "Delete a schedule, and keep its backups",
      [name](BackupClient& client, Format format) {
        if (std::ranges::none_of(client.list_schedules(api::TenantScope::kOne),
                                 [&](const auto& info) { return info.schedule.name == *name; })) {
          throw Error(StatusCode::kNotFound,
                      fmt::format("schedule \"{}\" does not exist; see `keel backup schedule list`",
                                  *name));
        }
        client.delete_schedule(*name);
        if (format == Format::kJson) print_json({{"deleted", *name}});
      })
      .add_option("NAME", *name, "The schedule's name")
      ->required();
}

}  // namespace keel::cli
