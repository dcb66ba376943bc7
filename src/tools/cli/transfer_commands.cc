#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "common/logging/log.h"
#include "control_plane/api/request_id.h"
#include "tools/cli/clients.h"
#include "tools/cli/image_file.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_commands.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

// Marks the volume that a killed import leaves behind.
constexpr char kImportLabelKey[] = "keel/import";

// Runs `clean_up` if `work` throws, and keeps the error of `work`.
void run_with_cleanup(const std::function<void()>& work, const std::function<void()>& clean_up) {
  try {
    work();
  } catch (const std::exception&) {
    try {
      clean_up();
    } catch (const Error& error) {
      logging::log_warning("the cleanup has failed", {{"error", error.what()}});
    }
    throw;
  }
}

// Attaches a volume or a snapshot on this host for the duration of `use`. After an error, it stays
// attached if `use` has set `is_shared`.
void use_attachment(const std::string& name,
                    const std::function<void(const agent::AttachmentInfo&)>& use,
                    const bool& is_shared = false) {
  const agent::AttachmentInfo attachment = attach_with_progress(name, {});
  // The agent may not yet have noticed that qemu-img has exited.
  const auto detach = [&] { connect_to_agent().detach_volume(name, /*force=*/true); };
  run_with_cleanup([&] { use(attachment); },
                   [&] {
                     if (!is_shared) detach();
                   });
  detach();
}

// Returns whether a client has written or is still connected. Waits for the agent to notice that
// qemu-img has exited.
bool has_had_other_client(const std::string& name) {
  constexpr Duration kDisconnectTimeout = 5s;
  for (const TimePoint deadline = BootClock::now() + kDisconnectTimeout;;) {
    const auto attachment = connect_to_agent().find_attachment(name);
    if (!attachment) return false;
    if (attachment->connection_count == 0) return attachment->is_modified;
    if (BootClock::now() >= deadline) return true;
    std::this_thread::sleep_for(10ms);
  }
}

std::optional<api::VolumeInfo> find_volume(api::ControlClient& client, const std::string& name) {
  try {
    return client.get_volume(name);
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kNotFound) throw;
    return std::nullopt;
  }
}

struct ImportOptions {
  api::CreateVolumeRequest creation;
  std::string path;
  std::optional<std::string> format;
};

void check_size(std::uint64_t size_bytes, const ImageFile& file, const std::string& path) {
  if (size_bytes >= file.get_size_bytes()) return;
  throw Error(StatusCode::kInvalidArgument, fmt::format("{} needs a volume of {} bytes, and not {}",
                                                        path, file.get_size_bytes(), size_bytes));
}

void import_into_existing_volume(const api::VolumeInfo& volume, const ImageFile& file,
                                 const ImportOptions& options) {
  const auto refuse = [&](std::string_view reason) {
    throw Error(
        StatusCode::kConflict,
        fmt::format("volume \"{}\" already exists, and {}; choose another name or delete it",
                    volume.name, reason));
  };
  if (api::encode_json(options.creation) !=
      api::encode_json(api::CreateVolumeRequest{.name = volume.name}))
    refuse("the options apply only to a new one");
  if (volume.holder && !volume.is_held_for_repair) refuse("is attached");
  check_size(volume.size_bytes, file, options.path);
  use_attachment(volume.name, [&](const agent::AttachmentInfo& attachment) {
    if (!is_export_empty(attachment.read_only_uri)) refuse("is not empty");
    file.copy_to_export(attachment.uri);
  });
}

void import_into_new_volume(api::ControlClient& client, const ImageFile& file,
                            const ImportOptions& options) {
  api::CreateVolumeRequest creation = options.creation;
  if (creation.size_bytes == 0) creation.size_bytes = file.get_size_bytes();
  check_size(creation.size_bytes, file, options.path);
  creation.labels.push_back({kImportLabelKey, "incomplete"});
  const VolumeId volume_id = client.create_volume(creation).volume_id;
  run_with_cleanup(
      [&] {
        use_attachment(creation.name, [&](const agent::AttachmentInfo& attachment) {
          file.copy_to_export(attachment.uri);
        });
      },
      [&] { client.delete_volume(creation.name); });
  client.update_volume(
      {.name = creation.name, .volume_id = volume_id, .removed_label_keys = {kImportLabelKey}});
}

void import_volume(const ImportOptions& options, Format format) {
  const std::string& name = options.creation.name;
  api::validate_name("the volume name", name);
  const ImageFile file(options.path, options.format);
  if (file.get_size_bytes() == 0)
    throw Error(StatusCode::kInvalidArgument, fmt::format("{} is empty", options.path));
  api::ControlClient client = connect_to_controllers();
  const std::optional<api::VolumeInfo> volume = find_volume(client, name);
  defer_stop_signals();
  volume ? import_into_existing_volume(*volume, file, options)
         : import_into_new_volume(client, file, options);
  print_volume(client.get_volume(name), format);
}

struct ExportOptions {
  std::string name;
  std::string path;
  std::optional<std::string> format;
  bool is_forced = false;
};

void export_volume(const ExportOptions& options, Format format) {
  api::validate_attachment_name(options.name);
  const fs::path path = options.path;
  if (fs::exists(fs::symlink_status(path)) &&
      !(options.is_forced && fs::is_regular_file(fs::symlink_status(path)))) {
    throw Error(StatusCode::kConflict,
                fmt::format("{} already exists; --force replaces a regular file", options.path));
  }
  const std::string file_format =
      options.format.value_or(path.extension() == ".qcow2" ? kQcow2Format : kRawFormat);
  std::uint64_t size_bytes = 0;
  bool is_shared = false;
  const auto copy_attachment = [&](const agent::AttachmentInfo& attachment) {
    size_bytes = attachment.size_bytes;
    copy_export_to_file(attachment.read_only_uri, path, file_format, [&] {
      // `keel volume attach` on this host returns the same attachment.
      is_shared = !attachment.is_read_only && has_had_other_client(options.name);
      if (!is_shared) return;
      throw Error(StatusCode::kConflict,
                  fmt::format("another client has connected to volume \"{}\" during the export, so "
                              "it stays attached; repeat the export",
                              options.name));
    });
  };
  api::ControlClient client = connect_to_controllers();
  const std::optional<api::VolumeInfo> volume = find_volume(client, options.name);
  const auto attachment = connect_to_agent().find_attachment(options.name);
  defer_stop_signals();
  if (attachment && attachment->is_read_only) {
    copy_attachment(*attachment);
  } else if (!volume || !volume->holder || is_attached_snapshot(client, *volume)) {
    use_attachment(options.name, copy_attachment, is_shared);
  } else {
    // An attached volume changes during the copy.
    const api::SnapshotName snapshot{volume->name, "export-" + api::generate_request_id()};
    client.create_snapshot({snapshot.volume_name, snapshot.name});
    const auto delete_snapshot = [&] { client.delete_snapshot(snapshot); };
    run_with_cleanup([&] { use_attachment(to_string(snapshot), copy_attachment); },
                     delete_snapshot);
    delete_snapshot();
  }
  if (format == Format::kJson)
    print_json({{"exported", options.name}, {"format", file_format}, {"size_bytes", size_bytes}});
}

void add_format_option(CLI::App& command, std::optional<std::string>& format,
                       const std::string& description) {
  command.add_option("--format", format, description)
      ->check(CLI::IsMember({std::string{kRawFormat}, std::string{kQcow2Format}}));
}

void add_import_command(CLI::App& group) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command =
      add_command(group, "import",
                  "Copy a raw or qcow2 file into a new or empty volume, through this host's agent",
                  [options](Format format) { import_volume(*options, format); });
  command.add_option("NAME", options->creation.name, "The volume's name")->required();
  command.add_option("FILE", options->path, "A file or a block device")->required();
  add_format_option(command, options->format, "The default follows the file's first bytes");
  add_creation_options(command, options->creation)->required(false);
}

void add_export_command(CLI::App& group) {
  const auto options = std::make_shared<ExportOptions>();
  CLI::App& command = add_command(
      group, "export", "Copy a volume or a snapshot into a sparse file, through this host's agent",
      [options](Format format) { export_volume(*options, format); });
  command.add_option("NAME", options->name, "The volume's name, or VOLUME@SNAPSHOT")->required();
  command.add_option("FILE", options->path, "The file to create")->required();
  add_format_option(command, options->format, "The default is qcow2 if FILE ends in .qcow2");
  command.add_flag("--force", options->is_forced, "Replace the file if it exists");
}

}  // namespace

void add_transfer_commands(CLI::App& volume) {
  add_import_command(volume);
  add_export_command(volume);
}

}  // namespace keel::cli
