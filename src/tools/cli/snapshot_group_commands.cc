#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/snapshot_group_commands.h"
#include "tools/cli/snapshot_output.h"

namespace keel::cli {
namespace {

using api::SnapshotGroupInfo;

std::string format_volume_names(const SnapshotGroupInfo& group) {
  std::vector<std::string_view> names;
  for (const api::SnapshotInfo& snapshot : group.snapshots)
    names.emplace_back(snapshot.volume_name);
  return fmt::format("{}", fmt::join(names, " "));
}

void print_group(const SnapshotGroupInfo& group, Format format) {
  if (format == Format::kJson) return print_control_json(group);
  print_table({{"Name:", group.name},
               {"Group:", api::format_group_id(group.group_id)},
               {"Longest pause:", fmt::format("{:.2f} ms", group.pause_us * 1us / 1.0ms)}});
  fmt::print("\n");
  print_snapshot_table(group.snapshots);
}

void print_groups(const api::SnapshotGroupFilter& filter, Format format) {
  const std::vector<SnapshotGroupInfo> groups =
      connect_to_controllers().list_snapshot_groups(filter);
  if (format == Format::kJson) return print_control_json(groups);
  std::vector<Row> rows{{"NAME", "CREATED", "VOLUMES"}};
  for (const SnapshotGroupInfo& group : groups)
    rows.push_back(
        {group.name, format_creation_time(group.snapshots.front()), format_volume_names(group)});
  print_table(rows);
}

void print_group_volumes(const SnapshotGroupInfo& group,
                         const std::vector<api::VolumeInfo>& volumes, Format format) {
  if (format == Format::kJson) return print_control_json(volumes);
  std::vector<Row> rows{{"VOLUME", "CONTENTS"}};
  for (std::size_t index = 0; index < volumes.size(); ++index)
    rows.push_back({volumes[index].name, format_snapshot_name(group.snapshots.at(index))});
  print_table(rows);
}

using GroupHandler = std::function<void(api::ControlClient&, const SnapshotGroupInfo&, Format)>;

CLI::App& add_group_command(CLI::App& snapshot, const std::string& command_name,
                            const std::string& description, GroupHandler handle_command) {
  const auto text = std::make_shared<std::string>();
  CLI::App& command =
      add_command(snapshot, command_name, description,
                  [text, handle_command = std::move(handle_command)](Format format) {
                    api::ControlClient client = connect_to_controllers();
                    handle_command(client, select_group(client, *text), format);
                  });
  command
      .add_option("GROUP", *text, "The group's name, or VOLUME@SNAPSHOT of one of its snapshots")
      ->required();
  return command;
}

void add_creation_command(CLI::App& snapshot) {
  const auto request = std::make_shared<api::CreateSnapshotGroupRequest>();
  CLI::App& command = add_command(
      snapshot, "create-group", "Take snapshots of up to 32 volumes at one instant",
      [request](Format format) {
        SnapshotGroupInfo group;
        call_with_progress("waiting for the volumes' holders to take the snapshots", [&] {
          group = connect_to_controllers().create_snapshot_group(*request);
        });
        print_group(group, format);
      });
  command.add_option("SNAPSHOT", request->name, "The name of the group and of each snapshot")
      ->required();
  command.add_option("VOLUME", request->volume_names, "The volumes' names")->required();
}

void add_clone_command(CLI::App& snapshot) {
  const auto request = std::make_shared<api::CloneSnapshotGroupRequest>();
  const auto suffix = std::make_shared<std::optional<std::string>>();
  CLI::App& command = add_group_command(
      snapshot, "clone-group", "Create a thin volume from each snapshot of a group, or from none",
      [request, suffix](api::ControlClient& client, const SnapshotGroupInfo& group, Format format) {
        request->group_id = group.group_id;
        if (*suffix) {
          for (const api::SnapshotInfo& member : group.snapshots)
            request->names.push_back(member.volume_name + **suffix);
        } else if (request->names.size() != group.snapshots.size()) {
          throw Error(StatusCode::kInvalidArgument,
                      fmt::format("expected --suffix, or one NAME for each of these volumes: {}",
                                  format_volume_names(group)));
        }
        print_group_volumes(group, client.clone_snapshot_group(*request), format);
      });
  CLI::Option* names = command.add_option("NAME", request->names,
                                          "The clones' names, in the order of the group's volumes");
  command.add_option("--suffix", *suffix, "Name each clone after its volume, followed by this")
      ->excludes(names);
  command.add_option("--tier", request->tier, "The clones' tier, instead of their parents' rates");
}

}  // namespace

SnapshotGroupInfo select_group(api::ControlClient& client, const std::string& text) {
  api::SnapshotGroupFilter filter{text};
  if (const std::optional<api::SnapshotName> name = api::split_snapshot_name(text)) {
    api::validate_snapshot_name(*name);
    filter = {name->name, name->volume_name};
  }
  api::validate_name("snapshot name", *filter.name);
  std::vector<SnapshotGroupInfo> groups = client.list_snapshot_groups(filter);
  if (groups.size() == 1) return std::move(groups.front());
  if (groups.empty()) {
    throw Error(StatusCode::kNotFound,
                fmt::format("snapshot group \"{}\" does not exist, or one of its snapshots was "
                            "deleted; see `keel snapshot list-groups`",
                            text));
  }
  throw Error(
      StatusCode::kConflict,
      fmt::format("{} snapshot groups have the name \"{}\"; name one of the group's snapshots, "
                  "such as \"{}\"",
                  groups.size(), text, format_snapshot_name(groups.front().snapshots.front())));
}

void add_snapshot_group_commands(CLI::App& snapshot) {
  add_creation_command(snapshot);
  const auto filter = std::make_shared<api::SnapshotGroupFilter>();
  add_command(snapshot, "list-groups", "Print the snapshot groups of one volume or of all",
              [filter](Format format) { print_groups(*filter, format); })
      .add_option("VOLUME", filter->volume_name, "The volume's name");
  add_group_command(snapshot, "show-group", "Print a group's snapshots",
                    [](api::ControlClient&, const SnapshotGroupInfo& group, Format format) {
                      print_group(group, format);
                    });
  add_clone_command(snapshot);
  add_group_command(
      snapshot, "rollback-group",
      "Discard the contents of a group's detached volumes for its snapshots, of all or of none",
      [](api::ControlClient& client, const SnapshotGroupInfo& group, Format format) {
        print_group_volumes(group, client.roll_back_snapshot_group(group), format);
      });
  add_group_command(snapshot, "delete-group", "Delete all snapshots of a group, or none",
                    [](api::ControlClient& client, const SnapshotGroupInfo& group, Format format) {
                      client.delete_snapshot_group(group.group_id);
                      if (format == Format::kJson) print_json({{"deleted", group.name}});
                    });
}

}  // namespace keel::cli
