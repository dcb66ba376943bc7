#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "control_plane/controller/backup/backup.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using controller::BackupSummary;
using controller::ControllerConfig;

CLI::App& add_file_command(
    CLI::App& group, const std::string& name, const std::string& description,
    std::function<BackupSummary(const ControllerConfig&, const std::filesystem::path&)>
        handle_command) {
  struct Arguments {
    std::string config_file;
    std::string backup_file;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      group, name, description,
      [arguments, handle_command = std::move(handle_command)](Format format) {
        const BackupSummary summary = handle_command(
            controller::load_controller_config(arguments->config_file), arguments->backup_file);
        for (const std::string& warning : summary.warnings) fmt::print(stderr, "{}\n", warning);
        if (format == Format::kJson) {
          return print_json({{"revision", summary.revision},
                             {"record_count", summary.record_count},
                             {"volume_count", summary.volume_count}});
        }
        fmt::print("Copied {} records of revision {}, with {} volumes.\n",
                   format_count(summary.record_count), to_integer(summary.revision),
                   format_count(summary.volume_count));
      });
  command.add_option("FILE", arguments->backup_file, "The backup")->required();
  command.add_option("--config", arguments->config_file, "A controller's TOML configuration")
      ->type_name("FILE")
      ->required();
  return command;
}

StoreId parse_store_id(const std::string& text) {
  if (std::uint64_t value = 0; absl::SimpleHexAtoi(text, &value) && value != 0)
    return StoreId{value};
  throw CLI::ValidationError(
      "--accept-store",
      fmt::format("\"{}\" is not a store's identifier of 16 hexadecimal digits", text));
}

void finish_restore(Duration timeout, bool omits_offline_shards, bool allows_incomplete_logs,
                    Format format) {
  connect_to_controllers().finish_restore(omits_offline_shards, allows_incomplete_logs);
  api::ClusterStatus status;
  const bool is_finished = poll_controllers(timeout, [&](api::ControlClient& client) -> Pending {
    status = client.get_cluster_status();
    if (status.restore.phase == api::RestorePhase::kFinished) return std::nullopt;
    return fmt::format("{} volumes left to verify",
                       format_count(status.restore.unverified_volume_count));
  });
  print_cluster_status(status, format);
  if (!is_finished)
    throw Error(StatusCode::kUnavailable,
                "the restore continues; repeat the command to wait for it");
}

}  // namespace

void add_backup_commands(CLI::App& controller) {
  add_file_command(controller, "backup", "Copy the control plane's records from etcd to a file",
                   [](const ControllerConfig& config, const std::filesystem::path& path) {
                     BackupSummary summary;
                     call_with_progress("reading the records from etcd",
                                        [&] { summary = controller::write_backup(config, path); });
                     return summary;
                   });

  const auto options = std::make_shared<controller::RestoreOptions>();
  CLI::App& restore = add_file_command(
      controller, "restore", "Copy a backup to etcd; `keel cluster finish-restore` must follow",
      [options](const ControllerConfig& config, const std::filesystem::path& path) {
        return controller::restore_backup(config, path, *options);
      });
  restore
      .add_option("--audit-log", options->audit_logs,
                  "The controllers' audit logs, with the effect logs beside them")
      ->type_name("FILE")
      ->required();
  restore.add_flag("--allow-incomplete-logs", options->allows_incomplete_logs,
                   "Continue although the audit logs may lack confirmed changes");
  restore
      .add_option_function<std::vector<std::string>>(
          "--accept-store",
          [options](const std::vector<std::string>& texts) {
            std::ranges::transform(texts, std::back_inserter(options->accepted_store_ids),
                                   parse_store_id);
          },
          "Stores of this cluster that neither the backup, the logs nor a node names")
      ->type_name("ID");
  restore.add_flag("--force", options->is_forced, "Replace a database that has volumes");
}

void add_restore_commands(CLI::App& cluster) {
  const auto timeout = std::make_shared<std::optional<Duration>>();
  const auto omits_offline_shards = std::make_shared<bool>();
  const auto allows_incomplete_logs = std::make_shared<bool>();
  CLI::App& finish =
      add_command(cluster, "finish-restore", "Confirm that all nodes are present after a restore",
                  [timeout, omits_offline_shards, allows_incomplete_logs](Format format) {
                    finish_restore(timeout->value_or(10min), *omits_offline_shards,
                                   *allows_incomplete_logs, format);
                  });
  add_seconds_option(finish, "--wait", *timeout, "Fail after this long; 10 minutes by default");
  finish.add_flag("--without-offline-shards", *omits_offline_shards,
                  "Give up the stores of the shards that are offline");
  finish.add_flag("--allow-incomplete-logs", *allows_incomplete_logs,
                  "Continue although the audit logs may lack confirmed changes");

  add_command(cluster, "discard-orphans", "Delete the data for which a restore found no volume",
              [](Format format) {
                api::ControlClient client = connect_to_controllers();
                client.discard_orphans();
                print_cluster_status(client.get_cluster_status(), format);
              });
}

}  // namespace keel::cli
