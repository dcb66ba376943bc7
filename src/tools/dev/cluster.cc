#include "tools/dev/cluster.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>

#include "control_plane/security/secrets.h"
#include "keel/status.h"
#include "tools/dev/config_files.h"
#include "tools/dev/directories.h"
#include "tools/dev/launcher.h"
#include "tools/dev/layout.h"
#include "tools/dev/ports.h"
#include "tools/dev/process.h"
#include "tools/dev/virtual_network.h"

namespace keel::dev {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kClusterIdBytes = 8;
constexpr Duration kPauseTimeout = 10s;

[[nodiscard]] reactor::FileDescriptor lock_directory(const fs::path& directory) {
  reactor::FileDescriptor lock{open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  if (!lock.is_valid() || TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0) {
    reactor::throw_system_error("lock", directory.string());
  }
  return lock;
}

Layout load_layout(const fs::path& directory) {
  return {directory, load_settings(directory / kSettingsFileName)};
}

ClusterState find_cluster_state(const fs::path& directory) {
  if (!fs::exists(directory / kSettingsFileName)) return ClusterState::kNew;
  for (const Service& service : load_layout(directory).services) {
    if (Process::find(service.get_pid_file())) return ClusterState::kRunning;
  }
  return ClusterState::kStopped;
}

void check_entries_are_absent(const std::vector<fs::path>& entries) {
  for (const fs::path& entry : entries) {
    if (!fs::exists(fs::symlink_status(entry))) continue;
    throw Error(StatusCode::kConflict,
                fmt::format("{} exists, and the cluster would overwrite it; use an empty "
                            "directory",
                            entry.string()));
  }
}

Process find_live_process(const Service& service) {
  std::optional<Process> process = Process::find(service.get_pid_file());
  if (process) return *std::move(process);
  throw Error(StatusCode::kConflict,
              fmt::format("{0} is stopped; start it with `keel dev start {0}`", service.name));
}

}  // namespace

std::string_view to_string(ProcessState state) {
  if (state == ProcessState::kStopped) return "stopped";
  return state == ProcessState::kRunning ? "running" : "paused";
}

Cluster Cluster::start_cluster(const fs::path& directory, const Options& options) {
  fs::create_directories(directory);
  const fs::path absolute_directory = fs::canonical(directory);
  const auto lock = lock_directory(absolute_directory);

  const ClusterState state = find_cluster_state(absolute_directory);
  Settings settings =
      state == ClusterState::kNew ? Settings{} : load_layout(absolute_directory).settings;
  apply_options(options, state, settings);
  // Killed processes leave their network behind, and its settings may change now.
  if (state == ClusterState::kStopped) delete_virtual_network(load_layout(absolute_directory));
  std::optional<PortReservation> ports;
  if (state == ClusterState::kNew) {
    const Layout draft{absolute_directory, settings};
    check_entries_are_absent(draft.list_entries());
    settings.base_port = ports.emplace(draft.count_ports()).get_base_port();
    settings.cluster_id = security::generate_random_hex(kClusterIdBytes);
  }

  const Layout layout{absolute_directory, settings};
  if (state != ClusterState::kRunning) {
    save_settings(settings, absolute_directory / kSettingsFileName);
    write_config_files(layout);
  }
  start_all_services(layout);
  return Cluster{absolute_directory};
}

Cluster::Cluster(const fs::path& directory) {
  if (!fs::exists(directory / kSettingsFileName)) {
    throw Error(StatusCode::kNotFound,
                fmt::format("{} holds no development cluster; create one with `keel dev up`",
                            directory.string()));
  }
  directory_ = fs::canonical(directory);
}

fs::path Cluster::get_client_config_path() const { return directory_ / kClientConfigFileName; }

std::vector<ProcessStatus> Cluster::list_processes() const {
  std::vector<ProcessStatus> statuses;
  for (const Service& service : load_layout(directory_).services) {
    ProcessStatus status{.name = service.name,
                         .cpus = service.cpus,
                         .polling_cpus = service.polling_cpus,
                         .ports = service.ports,
                         .endpoints = service.list_endpoints(),
                         .metrics_port = service.metrics_port,
                         .log_file = service.get_log_file()};
    if (const auto process = Process::find(service.get_pid_file())) {
      status.state = process->is_paused() ? ProcessState::kPaused : ProcessState::kRunning;
      status.pid = process->get_pid();
    }
    statuses.push_back(std::move(status));
  }
  return statuses;
}

std::optional<Process> Cluster::find_process(std::string_view name) const {
  return Process::find(load_layout(directory_).find_service(name).get_pid_file());
}

void Cluster::stop_cluster() const {
  const auto lock = lock_directory(directory_);
  const Layout layout = load_layout(directory_);
  stop_all_services(layout);
  delete_virtual_network(layout);
  save_ram_stores(layout);
  delete_temporary_directories(layout);
}

void Cluster::delete_cluster() const {
  const auto lock = lock_directory(directory_);
  const Layout layout = load_layout(directory_);
  std::ranges::for_each(layout.services, kill_service);
  delete_virtual_network(layout);
  delete_temporary_directories(layout);
  for (const fs::path& entry : layout.list_entries()) fs::remove_all(entry);
}

void Cluster::kill_process(std::string_view name) const {
  const auto lock = lock_directory(directory_);
  kill_service(load_layout(directory_).find_service(name));
}

void Cluster::pause_process(std::string_view name) const {
  const auto lock = lock_directory(directory_);
  const Process process = find_live_process(load_layout(directory_).find_service(name));
  process.send_signal(SIGSTOP);
  // The signal takes effect when the process next runs.
  const TimePoint deadline = BootClock::now() + kPauseTimeout;
  while (!process.is_paused() && !process.wait_for_exit(1ms) && BootClock::now() < deadline) {
  }
}

void Cluster::resume_process(std::string_view name) const {
  const auto lock = lock_directory(directory_);
  find_live_process(load_layout(directory_).find_service(name)).send_signal(SIGCONT);
}

void Cluster::start_process(std::string_view name) const {
  const auto lock = lock_directory(directory_);
  const Layout layout = load_layout(directory_);
  start_service(layout, layout.find_service(name));
}

void Cluster::add_node(const std::vector<unsigned>& polling_cpus) const {
  const auto lock = lock_directory(directory_);
  Settings settings = load_layout(directory_).settings;
  const PortReservation ports{settings.cores_per_node + 1};  // The additional port is for metrics.
  dev::add_node({ports.get_base_port(), polling_cpus}, settings);
  const Layout layout{directory_, settings};
  const Service node = layout.list_services(Role::kNode).back();
  check_entries_are_absent({node.directory});
  write_config_file(layout, node);
  issue_tokens(layout);
  save_settings(settings, directory_ / kSettingsFileName);
  start_service(layout, node, /*is_first_start=*/true);
}

void Cluster::wipe_node(std::string_view name) const {
  const auto lock = lock_directory(directory_);
  const Layout layout = load_layout(directory_);
  const Service& node = layout.find_service(name);
  if (node.role != Role::kNode) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} is not a node; only a node can be wiped", node.name));
  }
  if (Process::find(node.get_pid_file())) {
    throw Error(StatusCode::kConflict,
                fmt::format("{0} is not stopped; run `keel dev kill {0}` first", node.name));
  }
  delete_stores(layout, node);
  format_stores(layout, node);
}

}  // namespace keel::dev
