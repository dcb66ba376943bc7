#include "common/config/units.h"
#include "tools/cli/arguments.h"
#include "tools/cli/clients.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace keel::cli {
namespace {

using api::TenantScope;
using config::format_size;

// Prints a table whose first columns have `titles`, and the cells that get_cells(entry) returns.
void print_usage(const auto& entries, Format format, Row titles, const auto& get_cells) {
  if (format == Format::kJson) return print_control_json(entries);
  titles.insert(titles.end(), {"SIZE", "RESERVED IOPS", "ALLOCATED", "READS", "WRITES",
                               "BYTES READ", "BYTES WRITTEN"});
  std::vector<Row> rows{titles};
  for (const auto& entry : entries) {
    Row& row = rows.emplace_back(get_cells(entry));
    row.insert(row.end(), {format_size(entry.size_bytes), format_count(entry.reservation_iops),
                           format_size(entry.allocated_bytes), format_count(entry.io.read_count),
                           format_count(entry.io.write_count), format_size(entry.io.read_bytes),
                           format_size(entry.io.write_bytes)});
  }
  print_table(rows);
}

void print_volume_usage(TenantScope scope, Format format) {
  print_usage(connect_to_controllers().list_metered_volumes(scope), format,
              {"TENANT", "VOLUME", "TIER"}, [](const api::MeteredVolume& volume) {
                return Row{volume.tenant, volume.name, volume.tier};
              });
}

void print_tenant_usage(TenantScope scope, Format format) {
  print_usage(connect_to_controllers().list_metered_tenants(scope), format, {"TENANT", "VOLUMES"},
              [](const api::MeteredTenant& tenant) {
                return Row{tenant.name, format_count(tenant.volume_count)};
              });
}

void add_usage_command(CLI::App& group, const std::string& name, const std::string& description,
                       void (*print)(TenantScope, Format)) {
  const auto has_all_tenants = std::make_shared<bool>(false);
  CLI::App& command =
      add_command(group, name, description, [has_all_tenants, print](Format format) {
        print(*has_all_tenants ? TenantScope::kAll : TenantScope::kOne, format);
      });
  command.add_flag("--all-tenants", *has_all_tenants, "Cover all tenants; needs the role admin");
  add_tenant_option(command);
}

}  // namespace

void add_usage_commands(CLI::App& app) {
  CLI::App& group =
      add_group(app, "usage", "Report allocated bytes and cumulative I/O, for billing");
  add_usage_command(group, "volumes", "Print the usage of each volume", print_volume_usage);
  add_usage_command(group, "tenants", "Print a tenant's sums, with the I/O of its deleted volumes",
                    print_tenant_usage);
}

}  // namespace keel::cli
