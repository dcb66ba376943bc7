#include <fmt/format.h>

#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_commands.h"

namespace keel::cli {
namespace {

using Volumes = std::vector<api::VolumeInfo>;

void print_volumes(const Volumes& volumes, Format format) {
  if (format == Format::kJson) return print_control_json(volumes);
  std::vector<Row> rows{{"TENANT", "VOLUME", "HOLDER", "STANDBY", "ASSIGNED TO"}};
  for (const api::VolumeInfo& volume : volumes) {
    rows.push_back(
        {volume.tenant, volume.name, volume.holder.value_or("-"),
         volume.standby_holder.value_or("-"),
         volume.host_names.empty() ? "-" : fmt::to_string(fmt::join(volume.host_names, ","))});
  }
  print_table(rows);
}

Volumes assign_attached_volumes(const std::string& name) {
  api::ControlClient client = connect_to_controllers();
  Volumes volumes = client.list_host_volumes(name);
  for (api::VolumeInfo& volume : volumes) {
    api::ControlClient tenant_client = client.with_tenant(volume.tenant);
    if (is_attached_snapshot(tenant_client, volume))
      volume = tenant_client.get_volume(api::parse_snapshot_name(volume.name).volume_name);
    volume = tenant_client.set_assignment(volume.volume_id, name, /*is_assigned=*/true);
  }
  return volumes;
}

Volumes release_host(const std::string& name) {
  api::ControlClient client = connect_to_controllers();
  Volumes volumes = client.list_host_volumes(name);
  if (volumes.empty()) {
    throw Error(
        StatusCode::kNotFound,
        fmt::format("host \"{}\" has no volume; `keel volume list` shows the holders", name));
  }
  client.release_host(name);
  return volumes;
}

CLI::App& add_host_command(CLI::App& group, const std::string& command_name,
                           const std::string& description,
                           std::function<Volumes(const std::string&)> execute) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command = add_command(group, command_name, description,
                                  [name, execute = std::move(execute)](Format format) {
                                    print_volumes(execute(*name), format);
                                  });
  command
      .add_option("NAME", *name, "The name in its agent's configuration, or a holder's whole name")
      ->required();
  return command;
}

}  // namespace

void add_host_commands(CLI::App& app) {
  CLI::App& group =
      add_group(app, "host", "List, assign and release the volumes of a compute host");
  const auto lists_assigned = std::make_shared<bool>(false);
  add_host_command(group, "show", "Print the volumes that a host has attached",
                   [lists_assigned](const std::string& name) {
                     return connect_to_controllers().list_host_volumes(name, *lists_assigned);
                   })
      .add_flag("--assigned", *lists_assigned, "Print those that are assigned to it instead");
  add_host_command(group, "assign", "Assign to a host the volumes that it has attached",
                   assign_attached_volumes);
  add_host_command(group, "release", "Detach all volumes of a dead host; a live one's I/O fails",
                   release_host);
}

}  // namespace keel::cli
