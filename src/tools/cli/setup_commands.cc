#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/logging/progress.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/setup/cluster_files.h"
#include "tools/setup/prometheus_files.h"

namespace keel::cli {
namespace {

void initialize_cluster(const setup::ClusterFilesOptions& options, Format format) {
  const setup::ClusterFilesResult result = setup::write_cluster_files(options);
  const std::filesystem::path client_config =
      options.output_directory / setup::kClientConfigFileName;
  if (format == Format::kJson) {
    return print_json({{"machine_directories", result.machine_directories},
                       {"client_config", client_config},
                       {"is_new_cluster", result.is_new_cluster},
                       {"has_unlimited_host_tokens", result.has_unlimited_host_tokens},
                       {"changed_keys", result.changed_keys},
                       {"edited_keys", result.edited_keys},
                       {"kept_files", result.kept_files}});
  }
  if (result.is_new_cluster)
    fmt::print(
        "Generated the credentials of a new cluster. Do not install them in an existing one.\n");
  if (result.has_unlimited_host_tokens)
    fmt::print(
        "The hosts' tokens lack a host_name. Run `keel host assign` for each host, then "
        "repeat this command with --limit-host-tokens.\n");
  for (const auto& [path, keys] : result.changed_keys)
    fmt::print("Changed {} in {}.\n", fmt::join(keys, ", "), path);
  for (const auto& [path, keys] : result.edited_keys)
    fmt::print("Kept the edit of {} in {}.\n", fmt::join(keys, ", "), path);
  for (const std::filesystem::path& path : result.kept_files)
    fmt::print("Kept {}, which differs from this release's. Delete it to get that.\n",
               path.string());
  fmt::print(
      "Wrote the files of {} machines. Install those in {} in /etc/keel on that machine.\n"
      "Administer the cluster with KEEL_CONFIG={}.\n"
      "For alerts, give Prometheus {}, with alerts.yml, keel-targets.json and metrics.token.\n"
      "Keep {} secret, and back it up: without its cluster.keys no volume can be read.\n",
      result.machine_directories.size(), (options.output_directory / "ADDRESS").string(),
      client_config.string(),
      (options.output_directory / setup::kPrometheusConfigFileName).string(),
      options.output_directory.string());
}

void rotate_cluster_key(Format format) {
  api::ControlClient client = connect_to_controllers();
  api::KeyRotation rotation;
  for (logging::ProgressLine progress;
       (rotation = client.rotate_cluster_key()).remaining_volume_count > 0;) {
    progress.show_text(
        fmt::format("{} volume keys remain", format_count(rotation.remaining_volume_count)));
  }
  if (format == Format::kJson) return print_control_json(rotation);
  fmt::print("The last key in cluster.keys, {}, wraps every volume key.\n",
             rotation.cluster_key_id);
}

}  // namespace

void add_setup_commands(CLI::App& cluster) {
  const auto options = std::make_shared<setup::ClusterFilesOptions>();
  CLI::App& command = add_command(
      cluster, "init", "Write the configuration, certificates, keys and tokens of each machine",
      [options](Format format) { initialize_cluster(*options, format); });
  command
      .add_option("ADDRESS_LIST", options->address_list,
                  "A file with the lines `control ADDRESS`, `storage ADDRESS [FAILURE_DOMAIN]` "
                  "and `compute ADDRESS`")
      ->required();
  command
      .add_option("OUTPUT_DIRECTORY", options->output_directory,
                  "A later run keeps its credentials, settings and edits")
      ->required();
  command.add_option("--settings", options->settings_file,
                     "A TOML file with further keys in [etcd], [controller], [node], [agent] and "
                     "[client], also below [machine.\"ADDRESS\"]");
  command.add_flag("--renew-certificates", options->renews_certificates,
                   "Replace the certificates of the control machines");
  command.add_flag("--limit-host-tokens", options->limits_host_tokens,
                   "Limit the hosts of a cluster from version 0.1.0 to their assigned volumes");
  command.add_flag("--add-cluster-key", options->adds_cluster_key,
                   "Append a key to cluster.keys, for `keel cluster rotate-key`");
  add_command(cluster, "rotate-key", "Wrap every volume key with the last key in cluster.keys",
              rotate_cluster_key);
}

void add_controller_remove_command(CLI::App& controller) {
  const auto name = std::make_shared<std::string>();
  add_command(controller, "remove", "Forget a controller that will not return",
              [name](Format format) {
                connect_to_controllers().remove_controller(*name);
                if (format == Format::kJson) print_json({{"removed", *name}});
              })
      .add_option("NAME", *name, "The controller's name")
      ->required();
}

}  // namespace keel::cli
