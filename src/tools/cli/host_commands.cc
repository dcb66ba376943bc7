#include <fmt/format.h>

#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using Volumes = std::vector<api::VolumeInfo>;

void print_volumes(const Volumes& volumes, Format format) {
  if (format == Format::kJson) return print_control_json(volumes);
  std::vector<Row> rows{{"TENANT", "VOLUME", "HOLDER", "STANDBY"}};
  for (const api::VolumeInfo& volume : volumes) {
    rows.push_back({volume.tenant, volume.name, volume.holder.value_or("-"),
                    volume.standby_holder.value_or("-")});
  }
  print_table(rows);
}

Volumes list_host_volumes(const std::string& name) {
  return connect_to_controllers().list_host_volumes(name);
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

void add_host_command(CLI::App& group, const std::string& command_name,
                      const std::string& description, Volumes (*execute)(const std::string&)) {
  const auto name = std::make_shared<std::string>();
  add_command(group, command_name, description,
              [name, execute](Format format) { print_volumes(execute(*name), format); })
      .add_option("NAME", *name, "The name in its agent's configuration, or a holder's whole name")
      ->required();
}

}  // namespace

void add_host_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "host", "List and release the volumes of a compute host");
  add_host_command(group, "show", "Print the volumes that a host has attached", list_host_volumes);
  add_host_command(group, "release", "Detach all volumes of a dead host; a live one's I/O fails",
                   release_host);
}

}  // namespace keel::cli
