#include <nlohmann/json.hpp>

#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/snapshot_output.h"

namespace keel::cli {
namespace {

using api::SnapshotInfo;
using api::SnapshotName;

void print_snapshot(const SnapshotInfo& snapshot, Format format) {
  if (format == Format::kJson) return print_control_json(snapshot);
  print_table({{"Name:", format_snapshot_name(snapshot)},
               {"Created:", format_creation_time(snapshot)},
               {"Size:", config::format_size(snapshot.size_bytes)},
               {"Allocated:", config::format_size(snapshot.allocated_bytes)},
               {"Booked:", config::format_size(snapshot.booked_bytes)},
               {"Attached to:", snapshot.holder.value_or("-")},
               {"Group:", snapshot.group_id ? api::format_group_id(*snapshot.group_id) : "-"}});
}

void create_snapshot(const SnapshotName& name, Format format) {
  SnapshotInfo snapshot;
  call_with_progress("waiting for the volume's holder to take the snapshot", [&] {
    snapshot = connect_to_controllers().create_snapshot({name.volume_name, name.name});
  });
  print_snapshot(snapshot, format);
}

std::vector<SnapshotInfo> list_all_snapshots(api::ControlClient& client) {
  std::vector<SnapshotInfo> snapshots;
  for (const api::VolumeInfo& volume : client.list_volumes()) {
    if (volume.snapshot_count == 0) continue;
    try {
      std::ranges::move(client.list_snapshots(volume.name), std::back_inserter(snapshots));
    } catch (const Error& error) {
      // kNotFound means that the volume was just deleted.
      if (error.get_code() != StatusCode::kNotFound) throw;
    }
  }
  return snapshots;
}

void print_snapshots(const std::optional<std::string>& volume_name, Format format) {
  api::ControlClient client = connect_to_controllers();
  const std::vector<SnapshotInfo> snapshots =
      volume_name ? client.list_snapshots(*volume_name) : list_all_snapshots(client);
  if (format == Format::kJson) return print_control_json(snapshots);
  print_snapshot_table(snapshots);
}

// Adds a command whose arguments are VOLUME SNAPSHOT, or VOLUME@SNAPSHOT.
CLI::App& add_snapshot_command(CLI::App& group, const std::string& command_name,
                               const std::string& description,
                               std::function<void(const SnapshotName&, Format)> handle_command) {
  const auto words = std::make_shared<std::pair<std::string, std::optional<std::string>>>();
  CLI::App& command = add_command(
      group, command_name, description,
      [words, handle_command = std::move(handle_command)](Format format) {
        const SnapshotName name = words->second ? SnapshotName{words->first, *words->second}
                                                : api::parse_snapshot_name(words->first);
        api::validate_snapshot_name(name);
        handle_command(name, format);
      });
  command.add_option("VOLUME", words->first, "The volume's name, or VOLUME@SNAPSHOT")->required();
  command.add_option("SNAPSHOT", words->second, "The snapshot's name");
  return command;
}

}  // namespace

void add_snapshot_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "snapshot", "Create, attach, inspect and delete snapshots");
  add_snapshot_command(group, "create", "Take a crash-consistent snapshot of a volume",
                       create_snapshot);
  const auto volume_name = std::make_shared<std::optional<std::string>>();
  add_command(group, "list", "Print the snapshots of one volume or of all, the oldest first",
              [volume_name](Format format) { print_snapshots(*volume_name, format); })
      .add_option("VOLUME", *volume_name, "The volume's name");
  add_snapshot_command(group, "show", "Print a snapshot's time, size and space",
                       [](const SnapshotName& name, Format format) {
                         print_snapshot(connect_to_controllers().get_snapshot(name), format);
                       });
  const auto flags = std::make_shared<AttachFlags>();
  CLI::App& attach = add_snapshot_command(
      group, "attach", "Export a snapshot read-only through this host's agent, and print its URI",
      [flags](const SnapshotName& name, Format format) {
        attach_volume(to_string(name), *flags, format);
      });
  add_attach_flags(attach, *flags);
  const auto is_forced = std::make_shared<bool>(false);
  CLI::App& detach = add_snapshot_command(group, "detach", "Close a snapshot's export",
                                          [is_forced](const SnapshotName& name, Format format) {
                                            detach_volume(to_string(name), *is_forced, format);
                                          });
  add_detach_flag(detach, *is_forced);
  add_snapshot_command(group, "delete", "Delete a snapshot; its clones keep their data",
                       [](const SnapshotName& name, Format format) {
                         connect_to_controllers().delete_snapshot(name);
                         if (format == Format::kJson) print_json({{"deleted", to_string(name)}});
                       });
  add_snapshot_group_commands(group);
  for (CLI::App* command : group.get_subcommands({})) add_tenant_option(*command);
}

}  // namespace keel::cli
