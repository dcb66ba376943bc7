#include "tools/cli/volume_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/base/geometry.h"
#include "common/config/units.h"
#include "control_plane/api/request_id.h"
#include "front_ends/mapping/nvme_device.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using api::VolumeInfo;

// A holder confirms an update with its next report, in less than a second.
constexpr Duration kConfirmationTimeout = 3s;

std::string format_holder(const VolumeInfo& volume) {
  return volume.holder.value_or("-") + (volume.is_held_for_repair ? " (repair)" : "");
}

std::string format_bandwidth(const VolumeInfo& volume) {
  return config::format_size(volume.qos.limit_bytes_per_second) + "/s";
}

std::string format_pending_update(const VolumeInfo& volume) {
  if (volume.pending_copy_count && !volume.pending_allocation)
    return fmt::format("the stripes are being converted to {} copies", *volume.pending_copy_count);
  if (!volume.pending_allocation) return "the holder has not confirmed the latest update";
  return fmt::format("{} and a reservation of {} IOPS apply once stripes have moved",
                     config::format_size(volume.pending_allocation->size_bytes),
                     format_count(volume.pending_allocation->reservation_iops));
}

std::string format_tier(const VolumeInfo& volume) {
  std::vector<std::string_view> names;
  if (volume.overrides.reservation_iops) names.emplace_back("reservation");
  if (volume.overrides.limit_iops) names.emplace_back("IOPS limit");
  if (volume.overrides.limit_bytes_per_second) names.emplace_back("bandwidth limit");
  if (volume.overrides.weight) names.emplace_back("weight");
  if (names.empty()) return volume.tier;
  return fmt::format("{} (overridden: {})", volume.tier, fmt::join(names, ", "));
}

std::string format_label(const api::Label& label) { return label.key + '=' + label.value; }

std::string format_member(const api::MemberInfo& member) {
  if (member.node_name.empty()) return "(removed)";
  return fmt::format("{}/{}{}", member.node_name, member.shard_index,
                     member.is_live ? "" : " (down)");
}

// During a conversion, the stripes differ in their numbers of replicas and witnesses.
void print_stripes(const VolumeInfo& volume) {
  std::vector<Row> rows{{"STRIPE", "HEALTH"}};
  for (const api::StripeInfo& stripe : volume.stripes)
    rows.push_back({fmt::to_string(rows.size() - 1), std::string{to_string(stripe.health)}});
  using enum api::SlotRole;
  for (const api::SlotRole role : {kReplica, kWitness, kCandidate}) {
    const std::size_t first_column = rows.front().size();
    for (std::size_t index = 0; index < volume.stripes.size(); ++index) {
      Row& row = rows[index + 1];
      for (const api::MemberInfo& member : volume.stripes[index].members) {
        if (member.role != role) continue;
        if (row.size() < first_column) row.resize(first_column, "-");
        row.push_back(format_member(member));
      }
      if (rows.front().size() < row.size())
        rows.front().resize(row.size(), absl::AsciiStrToUpper(std::string{to_string(role)}));
    }
  }
  print_table(rows);
}

struct ListOptions {
  bool has_all_tenants = false;
  std::optional<std::string> node_name;
  std::vector<std::string> health_names;
  std::vector<std::string> label_selectors;  // KEY or KEY=VALUE.
};

bool is_selected(const VolumeInfo& volume, const ListOptions& options) {
  const auto has_label = [&](const std::string& selector) {
    return std::ranges::any_of(volume.labels, [&](const api::Label& label) {
      return selector == label.key || selector == format_label(label);
    });
  };
  return (options.health_names.empty() ||
          std::ranges::count(options.health_names, to_string(volume.health)) > 0) &&
         std::ranges::all_of(options.label_selectors, has_label);
}

void list_volumes(const ListOptions& options, Format format) {
  const bool has_all_tenants = options.has_all_tenants;
  std::vector<VolumeInfo> volumes = connect_to_controllers().list_volumes(
      has_all_tenants ? api::TenantScope::kAll : api::TenantScope::kOne, options.node_name);
  std::erase_if(volumes, [&](const VolumeInfo& volume) { return !is_selected(volume, options); });
  if (format == Format::kJson) return print_control_json(volumes);
  std::vector<Row> rows{{"NAME", "SIZE", "TIER", "RESERVED IOPS", "IOPS LIMIT", "BANDWIDTH LIMIT",
                         "STRIPES", "HEALTH", "ATTACHED TO"}};
  for (const VolumeInfo& volume : volumes) {
    rows.push_back({volume.name, config::format_size(volume.size_bytes), volume.tier,
                    format_count(volume.qos.reservation_iops), format_count(volume.qos.limit_iops),
                    format_bandwidth(volume), format_count(volume.stripe_count),
                    std::string{to_string(volume.health)}, format_holder(volume)});
    if (has_all_tenants) rows.back().insert(rows.back().begin(), volume.tenant);
  }
  if (has_all_tenants) rows.front().insert(rows.front().begin(), "TENANT");
  print_table(rows);
}

// Adds a command whose first argument is a volume's name.
CLI::App& add_volume_command(CLI::App& group, const std::string& command_name,
                             const std::string& description,
                             std::function<void(const std::string&, Format)> handle_command) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command =
      add_command(group, command_name, description,
                  [name, handle_command = std::move(handle_command)](Format format) {
                    api::validate_name("the volume name", *name);
                    handle_command(*name, format);
                  });
  command.add_option("NAME", *name, "The volume's name")->required();
  return command;
}

CLI::Option* add_size_option(CLI::App& command, auto& size_bytes) {
  return add_parsed_option(command, "--size", size_bytes, config::parse_size,
                           "Such as 50GiB, up to 64TiB; units are powers of 1024")
      ->type_name("SIZE")
      ->required();
}

// Adds --tier and its overrides. `on_reset` receives each rate that is given as "tier".
void add_rate_options(CLI::App& command, auto& request,
                      const std::function<void(api::Rate)>& on_reset) {
  const auto add_rate = [&](const std::string& name, api::Rate rate,
                            std::optional<std::uint64_t>& value, auto parse_value,
                            const std::string& description) {
    const auto parse = [=](const std::string& text) -> std::optional<std::uint64_t> {
      if (text != "tier") return parse_value(text);
      on_reset(rate);
      return std::nullopt;
    };
    return add_parsed_option(command, name, value, parse, description)->type_name("N");
  };
  const auto make_parser = [](std::uint64_t minimum, std::uint64_t maximum) {
    return [=](const std::string& text) { return parse_decimal(text, minimum, maximum); };
  };
  using api::Rate;
  command.add_option("--tier", request.tier,
                     "standard, performance, premium or a configured tier; sets the rates");
  add_rate("--reservation-iops", Rate::kReservationIops, request.reservation_iops,
           make_parser(0, qos::kLimitIopsMax), "Guaranteed 4 KiB requests per second");
  add_rate("--limit-iops", Rate::kLimitIops, request.limit_iops, make_parser(1, qos::kLimitIopsMax),
           "Cap on requests per second");
  add_rate("--limit-bandwidth", Rate::kLimitBytesPerSecond, request.limit_bytes_per_second,
           config::parse_bandwidth, "Cap on bytes per second, such as 200MiB")
      ->type_name("SIZE");
  add_rate("--weight", Rate::kWeight, request.weight, make_parser(1, qos::kWeightMax),
           "Share of the spare capacity, from 1 to 1000");
}

void add_copies_option(CLI::App& command, std::optional<std::uint32_t>& copy_count) {
  add_integer_option(
      command, "--copies", copy_count, kCopyCountMin, kCopyCountMax,
      "2, or 3 to survive two failures, which needs 5 failure domains; the default is the tier's");
}

// Unlike a vector's option, it takes one value each time, and does not split it at brackets.
void add_repeated_option(CLI::App& command, const std::string& name, const std::string& type_name,
                         const std::string& description,
                         const std::function<void(const std::string&)>& add_value) {
  command.add_option_function<std::string>(name, add_value, description + "; it may be repeated")
      ->type_name(type_name)
      ->trigger_on_parse();
}

// `labels` must outlive `command`.
void add_label_option(CLI::App& command, std::vector<api::Label>& labels) {
  add_repeated_option(command, "--label", "KEY=VALUE", "Set a label",
                      [&labels](const std::string& text) {
                        const std::size_t index = text.find('=');
                        if (index == std::string::npos)
                          throw CLI::ValidationError("--label", "expected KEY=VALUE");
                        labels.push_back({text.substr(0, index), text.substr(index + 1)});
                      });
}

void print_preview(const api::CreationPreview& preview, Format format) {
  if (format == Format::kJson) return print_control_json(preview);
  fmt::print("The volume would be admitted, with tier {}, {} reserved IOPS and stripe_count={}.\n",
             preview.tier, format_count(preview.qos.reservation_iops), preview.stripe_count);
  fmt::print("{} {} more would fit.\n", preview.refusal ? "About" : "At least",
             format_count(preview.further_volume_count));
  if (preview.refusal) fmt::print("The next would be refused: {}\n", *preview.refusal);
}

void add_create_command(CLI::App& group) {
  const auto is_dry_run = std::make_shared<bool>(false);
  const auto request = std::make_shared<api::CreateVolumeRequest>();
  CLI::App& command = add_volume_command(
      group, "create", "Create a thin volume",
      [request, is_dry_run](const std::string& name, Format format) {
        request->name = name;
        if (*is_dry_run)
          return print_preview(connect_to_controllers().preview_creation(*request), format);
        print_volume(connect_to_controllers().create_volume(*request), format);
      });
  add_creation_options(command, *request);
  command.add_flag("--dry-run", *is_dry_run,
                   "Only check that it would be admitted, and print how many more would fit");
}

struct CloneOptions {
  api::CreateVolumeRequest request;
  std::optional<std::string> tenant;
};

// A copy of the origin may take longer than the client's retries.
VolumeInfo create_clone(api::ControlClient& client, const api::CreateVolumeRequest& request) {
  while (true) {
    try {
      return client.create_volume(request);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kUnavailable ||
          !absl::StrContains(error.what(), api::kImageCopyReason))
        throw;
    }
  }
}

void clone_volume(CloneOptions options, Format format) {
  api::ControlClient client = connect_to_controllers();
  api::CreateVolumeRequest& request = options.request;
  request.request_id = api::generate_request_id();
  if (options.tenant) {
    api::validate_name("--to-tenant", *options.tenant);
    if (std::string own_tenant = client.get_tenant().name; own_tenant != *options.tenant)
      request.origin_tenant = std::move(own_tenant);
  }
  api::ControlClient tenant_client =
      options.tenant ? client.with_tenant(*options.tenant) : connect_to_controllers();
  VolumeInfo volume;
  call_with_progress("waiting for the controller, which may be copying the origin",
                     [&] { volume = create_clone(tenant_client, request); });
  print_volume(volume, format);
}

void add_clone_command(CLI::App& group) {
  const auto options = std::make_shared<CloneOptions>();
  CLI::App& command =
      add_command(group, "clone",
                  "Create a thin volume from an image, or from a snapshot with its size and rates",
                  [options](Format format) { clone_volume(*options, format); });
  command.add_option("ORIGIN", options->request.origin, "VOLUME@SNAPSHOT, or an image's name")
      ->required();
  command.add_option("NAME", options->request.name, "The new volume's name")->required();
  add_creation_options(command, options->request)->required(false);
  command.add_option("--to-tenant", options->tenant,
                     "Create it in this tenant, as an administrator");
}

void add_rollback_command(CLI::App& group) {
  const auto name = std::make_shared<std::string>();
  add_command(group, "rollback",
              "Discard a detached volume's contents for those of a snapshot; all snapshots stay",
              [name](Format format) {
                const api::SnapshotName snapshot_name = api::parse_snapshot_name(*name);
                print_volume(connect_to_controllers().roll_back_volume(snapshot_name), format);
              })
      .add_option("SNAPSHOT", *name, "VOLUME@SNAPSHOT")
      ->required();
}

struct UpdateOptions {
  api::UpdateVolumeRequest request;
  std::optional<Duration> timeout;
};

void update_volume(const UpdateOptions& options, Format format) {
  VolumeInfo volume = connect_to_controllers().update_volume(options.request);
  if (volume.is_update_pending) {
    poll_controllers(
        options.timeout.value_or(kConfirmationTimeout), [&](api::ControlClient& client) -> Pending {
          volume = client.get_volume(volume.volume_id);
          if (!volume.is_update_pending) return std::nullopt;
          if (volume.pending_copy_count) return format_pending_update(volume);
          return volume.pending_allocation ? "members are moving to stores with room"
                                           : "the holder has not yet confirmed the update";
        });
  }
  print_volume(volume, format);
  if (!options.timeout || !volume.is_update_pending) return;
  throw Error(
      StatusCode::kUnavailable,
      fmt::format("the update is accepted, but still pending after {}: {}",
                  config::format_duration(*options.timeout), format_pending_update(volume)));
}

// Returns the group for the command's settings, of which at least one is required.
CLI::App& add_changing_command(CLI::App& group, const std::string& command_name,
                               const std::string& description,
                               const std::shared_ptr<UpdateOptions>& options) {
  CLI::App& command = add_volume_command(group, command_name, description,
                                         [options](const std::string& name, Format format) {
                                           options->request.name = name;
                                           update_volume(*options, format);
                                         });
  add_seconds_option(command, "--wait", options->timeout,
                     "Wait until the change is in effect, or fail");
  return *command.add_option_group("Settings")->require_option();
}

void add_update_command(CLI::App& group) {
  const auto options = std::make_shared<UpdateOptions>();
  api::UpdateVolumeRequest& request = options->request;
  CLI::App& settings = add_changing_command(
      group, "update",
      "Change a volume's tier, rates, copies or labels; the rate \"tier\" removes an override",
      options);
  add_rate_options(settings, request,
                   [&request](api::Rate rate) { request.reset_rates.push_back(rate); });
  add_copies_option(settings, request.copy_count);
  add_label_option(settings, request.labels);
  add_repeated_option(
      settings, "--remove-label", "KEY", "Remove a label",
      [&request](const std::string& key) { request.removed_label_keys.push_back(key); });
}

void add_resize_command(CLI::App& group) {
  const auto options = std::make_shared<UpdateOptions>();
  add_size_option(
      add_changing_command(group, "resize", "Grow a volume, also while it is attached", options),
      options->request.size_bytes);
}

void add_attach_command(CLI::App& group) {
  const auto flags = std::make_shared<AttachFlags>();
  CLI::App& command = add_volume_command(
      group, "attach", "Export a volume through this host's agent, and print its NBD URI",
      [flags](const std::string& name, Format format) { attach_volume(name, *flags, format); });
  add_attach_flags(command, *flags);
  command
      .add_flag("--standby", flags->is_standby,
                "For a live migration to this host: the lease follows the requests")
      ->excludes("--force", "--nvme");
  command
      .add_flag("--allow-reconnect", flags->allows_reconnect,
                "Let clients that were fenced, or disconnected by force, continue")
      ->excludes("--nvme");
  command
      .add_flag("--allow-stale-memory", flags->allows_stale_memory,
                "Until the detach, serve a migrated guest whose memory can lack the data of reads")
      ->needs("--vhost");
}

void add_salvage_command(CLI::App& group) {
  const auto accepts_data_loss = std::make_shared<bool>(false);
  add_volume_command(group, "salvage", "Recover the stripes of which only one replica is left",
                     [accepts_data_loss](const std::string& name, Format format) {
                       salvage_volume(name, *accepts_data_loss, format);
                     })
      .add_flag("--accept-data-loss", *accepts_data_loss,
                "Without it, only print what may be missing");
}

void add_detach_command(CLI::App& group) {
  const auto is_forced = std::make_shared<bool>(false);
  CLI::App& command =
      add_volume_command(group, "detach", "Close a volume's export and release its lease",
                         [is_forced](const std::string& name, Format format) {
                           detach_volume(name, *is_forced, format);
                         });
  add_detach_flag(command, *is_forced);
}

void add_rename_command(CLI::App& group) {
  const auto new_name = std::make_shared<std::string>();
  CLI::App& command = add_volume_command(
      group, "rename", "Rename a volume, also while it is attached",
      [new_name](const std::string& name, Format format) {
        api::validate_name("new_name", *new_name);
        print_volume(connect_to_controllers().update_volume({.name = name, .new_name = *new_name}),
                     format);
      });
  command.add_option("NEW_NAME", *new_name, "A name that the tenant does not use")->required();
}

void add_assignment_command(CLI::App& group, const std::string& command_name,
                            const std::string& description, bool is_assigned) {
  const auto host_name = std::make_shared<std::string>();
  const auto is_forced = std::make_shared<bool>(false);
  CLI::App& command = add_volume_command(
      group, command_name, description, [=](const std::string& name, Format format) {
        api::ControlClient client = connect_to_controllers();
        const VolumeId volume_id = client.get_volume(name).volume_id;
        print_volume(client.set_assignment(volume_id, *host_name, is_assigned, *is_forced), format);
      });
  command.add_option("HOST", *host_name, "The name in its agent's configuration and in its token")
      ->required();
  if (!is_assigned)
    command.add_flag("--force", *is_forced, "Also detach it from that host, whose I/O then fails");
}

void add_list_command(CLI::App& group) {
  const auto options = std::make_shared<ListOptions>();
  CLI::App& command = add_command(group, "list", "Print a tenant's volumes",
                                  [options](Format format) { list_volumes(*options, format); });
  command.add_flag("--all-tenants", options->has_all_tenants,
                   "Print those of every tenant, as an administrator");
  command.add_option("--node", options->node_name, "Only those with a member on this node");
  command.add_option("--health", options->health_names, "Only those with one of these values")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"clean", "unconfirmed", "degraded", "unavailable"}));
  add_repeated_option(
      command, "--label", "KEY[=VALUE]", "Only those with this label",
      [options](const std::string& text) { options->label_selectors.push_back(text); });
}

void add_delete_command(CLI::App& group) {
  const auto deletes_snapshots = std::make_shared<bool>(false);
  add_volume_command(group, "delete", "Delete a detached volume and its data",
                     [deletes_snapshots](const std::string& name, Format format) {
                       connect_to_controllers().delete_volume(name, *deletes_snapshots);
                       if (format == Format::kJson) print_json({{"deleted", name}});
                     })
      .add_flag("--with-snapshots", *deletes_snapshots, "Delete its snapshots first");
}

agent::Protocol get_protocol(const AttachFlags& flags) {
  if (flags.is_nvme) return agent::Protocol::kNvme;
  return flags.is_vhost ? agent::Protocol::kVhost : agent::Protocol::kNbd;
}

void print_nvme_attachment(const agent::AttachmentInfo& attachment, Format format) {
  const nvme::Address address = nvme::parse_uri(attachment.uri);
  if (format == Format::kText)
    return fmt::print("{}\n", fmt::join(mapping::make_connect_arguments(address), " "));
  nlohmann::json json = attachment;
  json["nvme"] = {{"transport", "tcp"},
                  {"traddr", format_address(address.endpoint)},
                  {"trsvcid", fmt::to_string(address.endpoint.port)},
                  {"nqn", address.nqn},
                  {"public_nqn", nvme::get_public_nqn(address.nqn)}};
  print_json(json);
}

}  // namespace

bool is_attached_snapshot(api::ControlClient& client, const VolumeInfo& volume) {
  // A clone can have its origin's name too: that of an image, or of another tenant's snapshot.
  const std::optional<api::SnapshotName> name = api::split_snapshot_name(volume.name);
  if (!name || volume.origin != volume.name) return false;
  try {
    client.get_snapshot(*name);
    return true;
  } catch (const Error& error) {
    if (error.get_code() != StatusCode::kNotFound) throw;
    return false;
  }
}

void print_volume(const VolumeInfo& volume, Format format) {
  if (format == Format::kJson) return print_control_json(volume);
  std::vector<Row> rows{
      {"Name:", volume.name},
      {"Tenant:", volume.tenant},
      {"ID:", api::format_volume_id(volume.volume_id)},
      {"Size:", fmt::format("{} ({} bytes)", config::format_size(volume.size_bytes),
                            format_count(volume.size_bytes))},
      {"Tier:", format_tier(volume)},
      {"Copies:", format_count(volume.copy_count)},
      {"Reservation:", format_count(volume.qos.reservation_iops) + " IOPS"},
      {"Limits:",
       fmt::format("{} IOPS, {}", format_count(volume.qos.limit_iops), format_bandwidth(volume))},
      {"Weight:", format_count(volume.qos.weight)},
      {"p99 budget:", config::format_duration(volume.p99_budget_us * 1us)},
      {"Health:", std::string{to_string(volume.health)}},
      {"Attached to:", format_holder(volume)}};
  if (volume.standby_holder) rows.push_back({"In standby:", *volume.standby_holder});
  if (!volume.host_names.empty())
    rows.push_back({"Assigned to:", fmt::to_string(fmt::join(volume.host_names, ", "))});
  for (const api::Label& label : volume.labels) rows.push_back({"Label:", format_label(label)});
  if (volume.origin) rows.push_back({"Cloned from:", *volume.origin});
  if (!volume.predecessors.empty())
    rows.push_back({"Predecessors:", fmt::to_string(fmt::join(volume.predecessors, ", "))});
  if (volume.successor) rows.push_back({"Keeps snapshots of:", *volume.successor});
  if (volume.snapshot_count > 0)
    rows.push_back({"Snapshots:", format_count(volume.snapshot_count)});
  if (volume.is_update_pending) rows.push_back({"Pending:", format_pending_update(volume)});
  rows.emplace_back();
  print_table(rows);
  print_stripes(volume);
}

CLI::Option* add_creation_options(CLI::App& command, api::CreateVolumeRequest& request) {
  CLI::Option* size_option = add_size_option(command, request.size_bytes);
  add_rate_options(command, request, [](api::Rate) {});
  add_integer_option(command, "--stripes", request.stripe_count, 1, kStripeCountMax,
                     "From 1 to 32; the default follows the size and the caps");
  add_copies_option(command, request.copy_count);
  command.add_option("--host", request.host_name,
                     "Assign it to this compute host, and place it with that host's volumes");
  add_label_option(command, request.labels);
  return size_option;
}

void add_attach_flags(CLI::App& command, AttachFlags& flags) {
  command.add_flag("--force", flags.is_forced, "Take it from its holder, whose I/O then fails");
  command.add_flag("--tcp", flags.is_over_tcp,
                   "Also export it over TCP with TLS, and print that URI");
  command.add_flag("--read-only-uri", flags.prints_read_only_uri,
                   "Print the URI for backups and other readers, which never disconnect a writer");
  command
      .add_flag("--vhost", flags.is_vhost,
                "Export it as a vhost-user-blk device instead, and print its socket")
      ->excludes("--tcp", "--read-only-uri");
  command
      .add_flag("--nvme", flags.is_nvme,
                "Export it over NVMe/TCP instead, and print the arguments of `nvme connect`")
      ->excludes("--tcp", "--read-only-uri", "--vhost");
}

void attach_volume(const std::string& name, const AttachFlags& flags, Format format) {
  agent::AttachmentInfo attachment =
      attach_with_progress(name, {.is_forced = flags.is_forced,
                                  .protocol = get_protocol(flags),
                                  .is_standby = flags.is_standby,
                                  .allows_reconnect = flags.allows_reconnect,
                                  .allows_stale_memory = flags.allows_stale_memory});
  if (flags.is_nvme) return print_nvme_attachment(attachment, format);
  if (flags.is_over_tcp) attachment = connect_to_agent().export_over_tcp(name);
  if (format == Format::kJson) return print_json(attachment);
  fmt::print("{}\n", flags.prints_read_only_uri ? attachment.read_only_uri : attachment.uri);
}

void add_detach_flag(CLI::App& command, bool& is_forced) {
  command.add_flag("--force", is_forced, "Disconnect its clients, whose I/O then fails");
}

void detach_volume(const std::string& name, bool is_forced, Format format) {
  call_with_progress("waiting for the agent to close the export and release the lease",
                     [&] { detach_and_disconnect(name, is_forced); });
  if (format == Format::kJson) print_json({{"detached", name}});
}

void add_volume_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "volume", "Create, attach, inspect, change and delete volumes");
  add_create_command(group);
  add_clone_command(group);
  add_transfer_commands(group);
  add_rollback_command(group);
  add_update_command(group);
  add_resize_command(group);
  add_rename_command(group);
  add_assignment_command(group, "assign", "Let a compute host attach a volume and its snapshots",
                         true);
  add_assignment_command(group, "unassign", "End the assignment of a volume to a host", false);
  add_attach_command(group);
  add_detach_command(group);
  add_mapping_commands(group);
  add_volume_command(group, "show", "Print a volume's settings, health and placement",
                     [](const std::string& name, Format format) {
                       print_volume(connect_to_controllers().get_volume(name), format);
                     });
  add_volume_command(group, "explain", "Print where a volume's requests spend their time",
                     explain_volume);
  add_list_command(group);
  add_salvage_command(group);
  add_delete_command(group);
  for (CLI::App* command : group.get_subcommands({})) add_tenant_option(*command);
}

}  // namespace keel::cli
