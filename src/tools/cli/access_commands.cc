#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using api::Quota;
using api::TenantInfo;
using api::TokenInfo;

// The token never leaves this process except on standard output.
void create_token(TokenInfo info, Format format) {
  const std::string token = security::generate_token();
  info.sha256 = security::compute_sha256(token);
  if (info.roles.empty() && info.tenant) info.roles = {api::Role::kTenant};
  if (info.roles.empty() && info.node_name) info.roles = {api::Role::kNode};
  if (info.roles.empty() && info.host_name) info.roles = {api::Role::kHost};
  connect_to_controllers().create_token(info);
  if (format == Format::kText) return fmt::print("{}\n", token);
  print_json({{"name", info.name}, {"id", info.get_id()}, {"token", token}});
}

void list_tokens(Format format) {
  const std::vector<TokenInfo> tokens = connect_to_controllers().list_tokens();
  if (format == Format::kJson) return print_control_json(tokens);
  std::vector<Row> rows{{"NAME", "ID", "ROLES", "LIMITED TO"}};
  for (const TokenInfo& token : tokens) {
    rows.push_back(
        {token.name, token.get_id(), api::format_roles(token.roles, ","),
         token.tenant.value_or(token.node_name.value_or(token.host_name.value_or("-")))});
  }
  print_table(rows);
}

void revoke_token(const std::string& name_or_id, Format format) {
  api::ControlClient client = connect_to_controllers();
  std::vector<TokenInfo> tokens = client.list_tokens();
  std::erase_if(tokens, [&](const TokenInfo& token) {
    return token.name != name_or_id && token.get_id() != name_or_id;
  });
  if (tokens.size() != 1) {
    // The argument is not quoted, because it may be a token that was given by mistake.
    throw Error(
        tokens.empty() ? StatusCode::kNotFound : StatusCode::kConflict,
        fmt::format("{} valid tokens have this name or ID; give an ID from `keel token list`",
                    tokens.size()));
  }
  client.revoke_token(tokens[0].sha256);
  if (format == Format::kJson) print_json({{"revoked", tokens[0].get_id()}});
}

void add_token_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "token", "Create, list and revoke tokens of the control API");
  const auto info = std::make_shared<TokenInfo>();
  CLI::App& create = add_command(group, "create", "Print a new token, which cannot be shown again",
                                 [info](Format format) { create_token(*info, format); });
  create.add_option("NAME", info->name, "Identifies the token in lists and in the audit log")
      ->required();
  CLI::App& scope = *create.add_option_group("Scope")->require_option();
  const auto add_role = [info](const std::string& text) {
    info->roles.push_back(api::parse_role(text));
    return info->roles;
  };
  add_parsed_option(scope, "--role", info->roles, add_role, "admin, host or node; may be repeated")
      ->type_name("ROLE")
      ->trigger_on_parse();
  scope.add_option("--tenant", info->tenant, "A token for the volumes of this tenant");
  scope.add_option("--host", info->host_name,
                   "A token for the volumes that are assigned to this host");
  scope.add_option("--node", info->node_name, "A token for the storage node of this name");
  add_command(group, "list", "Print every valid token's name, ID and roles", list_tokens);
  add_command(group, "revoke", "Make every controller refuse a token",
              [info](Format format) { revoke_token(info->name, format); })
      .add_option("NAME", info->name, "The token's name or ID")
      ->required();
}

void print_tenants(const std::vector<TenantInfo>& tenants) {
  const auto format_usage = [](std::uint64_t usage, std::optional<std::uint64_t> limit,
                               std::string (*format)(std::uint64_t) = format_count) {
    return format(usage) + (limit ? " of " + format(*limit) : "");
  };
  std::vector<Row> rows{{"NAME", "VOLUMES", "SIZE", "RESERVED IOPS", "SNAPSHOTS"}};
  for (const auto& [name, quota, usage] : tenants) {
    rows.push_back({name, format_usage(usage.volume_count, quota.volume_count),
                    format_usage(usage.size_bytes, quota.size_bytes, config::format_size),
                    format_usage(usage.reservation_iops, quota.reservation_iops),
                    format_usage(usage.snapshot_count, quota.snapshot_count)});
  }
  print_table(rows);
}

void print_tenant(const TenantInfo& tenant, Format format) {
  format == Format::kJson ? print_control_json(tenant) : print_tenants({tenant});
}

struct TenantOptions {
  using Limit = std::optional<std::uint64_t>;

  // A field is absent if its option is, and otherwise holds the new limit.
  std::optional<Limit> volume_count, size_bytes, reservation_iops, snapshot_count;
  std::string name;

  api::TenantRequest make_request(const Quota& previous) const {
    return {name,
            {volume_count.value_or(previous.volume_count), size_bytes.value_or(previous.size_bytes),
             reservation_iops.value_or(previous.reservation_iops),
             snapshot_count.value_or(previous.snapshot_count)}};
  }
};

// Keeps the limits that `options` omits, also if another command changes them meanwhile.
TenantInfo update_quota(const TenantOptions& options) {
  api::ControlClient client = connect_to_controllers().with_tenant(options.name);
  while (true) {
    const Quota previous = client.get_tenant().quota;
    api::TenantRequest request = options.make_request(previous);
    request.expected_quota = previous;
    try {
      return client.update_tenant(request);
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kConflict || client.get_tenant().quota == previous) throw;
    }
  }
}

void add_quota_options(CLI::App& command, TenantOptions& options) {
  const auto add_limit = [&](const char* name, auto& value, auto parse_value,
                             const std::string& description) {
    const auto parse = [=](const std::string& text) {
      return text == "unlimited" ? TenantOptions::Limit{} : parse_value(text);
    };
    return add_parsed_option(command, name, value, parse, description + ", or \"unlimited\"")
        ->type_name("N");
  };
  const auto parse_count = [](const std::string& text) {
    return parse_decimal(text, 0, std::numeric_limits<std::int64_t>::max());
  };
  command.add_option("NAME", options.name, "The tenant's name")->required();
  add_limit("--volumes", options.volume_count, parse_count, "Quota of volumes");
  add_limit("--size", options.size_bytes, config::parse_size, "Quota of the volumes' total size")
      ->type_name("SIZE");
  add_limit("--reservation-iops", options.reservation_iops, parse_count,
            "Quota of the volumes' total reservation");
  add_limit("--snapshots", options.snapshot_count, parse_count, "Quota of snapshots");
}

void add_tenant_commands(CLI::App& app) {
  CLI::App& group = add_group(app, "tenant", "Manage tenants and their quotas");
  const auto options = std::make_shared<TenantOptions>();
  const auto create_tenant = [options](Format format) {
    print_tenant(connect_to_controllers().create_tenant(options->make_request({})), format);
  };
  const auto update_tenant = [options](Format format) {
    print_tenant(update_quota(*options), format);
  };
  const auto show_tenant = [options](Format format) {
    api::ControlClient client = connect_to_controllers();
    print_tenant(options->name.empty() ? client.get_tenant()
                                       : client.with_tenant(options->name).get_tenant(),
                 format);
  };
  const auto delete_tenant = [options](Format format) {
    connect_to_controllers().delete_tenant(options->name);
    if (format == Format::kJson) print_json({{"deleted", options->name}});
  };
  add_quota_options(add_command(group, "create", "Create a tenant", create_tenant), *options);
  add_quota_options(add_command(group, "update", "Change a tenant's quota", update_tenant),
                    *options);
  add_command(group, "show", "Print a tenant's usage and quota", show_tenant)
      .add_option("NAME", options->name, "The default is the caller's tenant");
  add_command(group, "list", "Print every tenant's usage and quota", [](Format format) {
    const std::vector<TenantInfo> tenants = connect_to_controllers().list_tenants();
    format == Format::kJson ? print_control_json(tenants) : print_tenants(tenants);
  });
  add_command(group, "delete", "Delete a tenant that has no volumes or tokens", delete_tenant)
      .add_option("NAME", options->name, "The tenant's name")
      ->required();
}

}  // namespace

void add_access_commands(CLI::App& app) {
  add_tenant_commands(app);
  add_token_commands(app);
}

}  // namespace keel::cli
