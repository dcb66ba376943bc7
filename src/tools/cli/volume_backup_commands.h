#pragma once

#include <functional>

#include "control_plane/api/backup_client.h"
#include "tools/cli/arguments.h"

// `keel backup`, which is about volumes. backup_commands.cc has the control plane's backup.

namespace keel::cli {

void add_volume_backup_commands(CLI::App& app);
void add_backup_schedule_commands(CLI::App& backup);

using BackupHandler = std::function<void(api::BackupClient&, Format)>;
using BackupListHandler = std::function<void(api::BackupClient&, api::TenantScope, Format)>;

// Both add a command with --tenant, and the second also with --all-tenants.
CLI::App& add_backup_command(CLI::App& parent, const std::string& name,
                             const std::string& description, BackupHandler handle_command);
CLI::App& add_backup_list_command(CLI::App& parent, const std::string& name,
                                  const std::string& description, BackupListHandler handle_command);
// The first column of `rows` has the tenants, and is printed only for TenantScope::kAll.
void print_tenant_table(std::vector<std::vector<std::string>> rows, api::TenantScope scope);

}  // namespace keel::cli
