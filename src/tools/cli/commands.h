#pragma once

#include <string>

#include "control_plane/api/cluster.h"

namespace CLI {
class App;
}  // namespace CLI

namespace keel::cli {

// Runs the `keel` program. Returns 0, 1 if the command failed, or 2 if the arguments are invalid.
int run_command_line(int argument_count, char** arguments);

// Each function adds subcommands whose callbacks do the work, and throw if they fail.
void add_volume_commands(CLI::App& app);
void add_mapping_commands(CLI::App& volume);
void add_snapshot_commands(CLI::App& app);
void add_snapshot_group_commands(CLI::App& snapshot);
void add_image_commands(CLI::App& app);
void add_tier_commands(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_setup_commands(CLI::App& cluster);
void add_access_commands(CLI::App& app);
void add_host_commands(CLI::App& app);
void add_usage_commands(CLI::App& app);
void add_top_command(CLI::App& app);
void add_backup_commands(CLI::App& controller);
void add_controller_remove_command(CLI::App& controller);
void add_restore_commands(CLI::App& cluster);
void add_node_commands(CLI::App& node);
void add_daemon_commands(CLI::App& node, CLI::App& controller, CLI::App& agent);
void add_dev_commands(CLI::App& app);
void add_generate_commands(CLI::App& app);

enum class Format;

struct AttachFlags {
  bool is_forced = false;
  bool is_over_tcp = false;
  bool prints_read_only_uri = false;
  bool is_vhost = false;
  bool is_nvme = false;
  bool is_standby = false;
  bool allows_reconnect = false;
  bool allows_stale_memory = false;
};

// `flags` and `is_forced` must outlive `command`.
void add_attach_flags(CLI::App& command, AttachFlags& flags);
void add_detach_flag(CLI::App& command, bool& is_forced);
// Both also take VOLUME@SNAPSHOT.
void attach_volume(const std::string& name, const AttachFlags& flags, Format format);
void detach_volume(const std::string& name, bool is_forced, Format format);
// Also removes this host's block device of the volume, whose I/O would wait. That needs
// `is_forced`.
void detach_and_disconnect(const std::string& name, bool is_forced);
// Prints where the volume's requests spend their time.
void explain_volume(const std::string& name, Format format);
// Prints what the stripes with one surviving replica may lack, and salvages them if allowed.
void salvage_volume(const std::string& name, bool accepts_data_loss, Format format);
void print_cluster_status(const api::ClusterStatus& status, Format format);

}  // namespace keel::cli
