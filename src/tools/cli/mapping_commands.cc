#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "common/config/files.h"
#include "control_plane/api/snapshot.h"
#include "front_ends/mapping/mapping.h"
#include "front_ends/mapping/subprocess.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using namespace mapping;

// Has a file of arguments for each instance of keel-map@.service.
const std::filesystem::path kMappingDirectory = "/etc/keel/mappings";

struct MappingOptions {
  std::string name;
  bool is_forced = false;
  bool is_persistent = false;
};

std::string get_unit_name(const std::string& serial_number) {
  return fmt::format("keel-map@{}.service", serial_number);
}

std::string format_unit_arguments(const std::string& name) {
  return fmt::format("--tenant={}\n--\n{}\n", connect_to_agent().get_tenant(), name);
}

// The unit starts now, so that it unmaps the volume at the next shutdown.
void add_persistent_mapping(const std::string& name, const std::string& serial_number) {
  create_directories(kMappingDirectory);
  config::write_private_file(kMappingDirectory / serial_number, format_unit_arguments(name));
  run_subprocess({"systemctl", "enable", "--quiet", "--now", get_unit_name(serial_number)});
}

// Returns whether there was one. Without an attachment, only its name identifies it.
bool remove_persistent_mapping(const std::string& name, const std::string& serial_number) {
  bool has_removed = false;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator{kMappingDirectory, ignored}) {
    const std::string entry_serial_number = entry.path().filename();
    if (serial_number.empty() ? config::read_text_file(entry) != format_unit_arguments(name)
                              : entry_serial_number != serial_number) {
      continue;
    }
    // Without the file, the unit's stop does not unmap a volume that has its old name.
    std::filesystem::remove(entry);
    run_subprocess(
        {"systemctl", "disable", "--quiet", "--now", get_unit_name(entry_serial_number)});
    has_removed = true;
  }
  return has_removed;
}

void map_volume(const MappingOptions& options, Format format) {
  prepare_initiator();
  const agent::AttachmentInfo attachment = attach_with_progress(
      options.name, {.is_forced = options.is_forced, .protocol = agent::Protocol::kNvme});
  const DevicePaths paths = connect_attachment(attachment, options.is_forced);
  if (options.is_persistent && attachment.is_read_only) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the snapshot is mapped at {}, but not persistently, because each "
                            "attachment of a snapshot has another path; map a clone instead",
                            paths.stable_path.native()));
  }
  if (options.is_persistent) add_persistent_mapping(options.name, attachment.serial_number);
  if (format == Format::kText) return fmt::print("{}\n", paths.stable_path.native());
  print_json({{"volume_name", attachment.volume_name},
              {"tenant", attachment.tenant},
              {"size_bytes", attachment.size_bytes},
              {"path", paths.stable_path.native()},
              {"device", paths.device.native()}});
}

void unmap_volume(const MappingOptions& options, Format format) {
  const agent::AgentClient client = connect_to_agent();
  const std::optional<agent::AttachmentInfo> attachment = client.find_attachment(options.name);
  if (attachment) disconnect_attachment(*attachment);
  const bool was_persistent =
      !options.is_persistent &&
      remove_persistent_mapping(options.name, attachment ? attachment->serial_number : "");
  // It also reports a volume that is not attached, and releases a lease that is left over.
  if (attachment || !was_persistent)
    detach_volume(options.name, /*is_forced=*/false, Format::kText);
  if (format == Format::kJson) print_json({{"unmapped", options.name}});
}

CLI::App& add_mapping_command(CLI::App& group, const std::string& command_name,
                              const std::string& description,
                              const std::shared_ptr<MappingOptions>& options,
                              void (*handle_command)(const MappingOptions&, Format)) {
  CLI::App& command =
      add_command(group, command_name, description, [options, handle_command](Format format) {
        api::validate_attachment_name(options->name);
        handle_command(*options, format);
      });
  command.add_option("NAME", options->name, "The volume's name, or VOLUME@SNAPSHOT")->required();
  return command;
}

}  // namespace

void add_mapping_commands(CLI::App& volume) {
  const auto options = std::make_shared<MappingOptions>();
  CLI::App& map = add_mapping_command(
      volume, "map", "Attach a volume as a block device of this host, and print its path", options,
      map_volume);
  map.add_flag("--force", options->is_forced, "Take it from its holder, whose I/O then fails");
  map.add_flag("--persistent", options->is_persistent, "Map it again at each boot, until an unmap");
  add_mapping_command(volume, "unmap", "Remove a volume's block device, and detach the volume",
                      options, unmap_volume)
      .add_flag("--keep-persistent", options->is_persistent,
                "Leave a persistent mapping in place for the next boot");
}

void detach_and_disconnect(const std::string& name, bool is_forced) {
  const agent::AgentClient client = connect_to_agent();
  std::vector<KernelController> controllers = list_kernel_controllers();
  const auto attachment = controllers.empty() ? std::nullopt : client.find_attachment(name);
  std::erase_if(controllers, [&](const KernelController& controller) {
    return !attachment || controller.serial_number != attachment->serial_number;
  });
  // The agent does not count a controller that has yet to reconnect.
  if (!controllers.empty() && !is_forced) {
    throw Error(StatusCode::kConflict,
                "the volume is a block device of this host; use `keel volume unmap`, or --force to "
                "fail its I/O");
  }
  client.detach_volume(name, is_forced);
  for (const KernelController& controller : controllers) delete_controller(controller);
}

}  // namespace keel::cli
