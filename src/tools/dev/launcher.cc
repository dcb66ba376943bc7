#include "tools/dev/launcher.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <map>
#include <thread>

#include "common/config/files.h"
#include "common/logging/progress.h"
#include "control_plane/api/control_client.h"
#include "front_ends/agent/agent_client.h"
#include "tools/dev/directories.h"
#include "tools/dev/ports.h"
#include "tools/dev/process.h"
#include "tools/dev/virtual_network.h"
#include "tools/setup/credentials.h"

namespace keel::dev {
namespace {

constexpr Duration kStartTimeout = 120s;
constexpr Duration kShutdownTimeout = 5s;
constexpr Duration kKillTimeout = 60s;
constexpr Duration kPollInterval = 20ms;
constexpr std::size_t kLogTailLineCount = 5;

using NodesByName = std::map<std::string, api::NodeInfo>;

std::string read_log_tail(const Service& service) {
  std::ifstream log{service.get_log_file()};
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  return fmt::format("{} ends with:\n  {}", service.get_log_file().string(),
                     fmt::join(lines, "\n  "));
}

Command make_command(const Service& service, const std::string& verb = "run") {
  Command command{.working_directory = service.directory,
                  .log_file = service.get_log_file(),
                  .cpus = service.cpus};
  if (service.role == Role::kEtcd) {
    command.arguments = {"etcd", "--config-file", service.get_config_file()};
  } else {
    const std::string subcommand = service.name.substr(0, service.name.find('-'));
    command.arguments = {std::filesystem::read_symlink("/proc/self/exe"), subcommand, verb,
                         "--config", service.get_config_file()};
  }
  return command;
}

// Starts a set of services, and tells when each is ready.
class Launcher {
 public:
  explicit Launcher(const Layout& layout)
      : layout_(layout),
        control_({.controller_urls = layout.list_urls(Role::kController),
                  .token = config::read_secret_file(layout.get_credentials_directory() /
                                                    setup::kAdminTokenFileName),
                  .attempt_timeout = 1s,
                  .retry_timeout = 0s,
                  .ca_file = layout.get_credentials_directory() / setup::kAuthorityFileName}) {}

  // Starts those of `services` that are stopped.
  void spawn_services(const std::vector<Service>& services) {
    for (const Service& service : services) {
      if (Process::find(service.get_pid_file())) continue;
      check_ports_are_free(service);
      prepare_directories(layout_, service);
      create_virtual_network(layout_, service);
      spawned_.emplace_back(service, Process::spawn(make_command(service)));
      spawned_.back().second.save_pid_file(service.get_pid_file());
    }
  }

  void kill_spawned_services() const {
    for (const auto& [service, process] : spawned_) process.send_signal(SIGKILL);
    for (const auto& [service, process] : spawned_) process.wait_for_exit(kKillTimeout);
  }

  void wait_for_ports(const std::vector<Service>& services) {
    for (const Service& service : services) {
      wait_until(service, [&] { return is_accepting(service.list_endpoints().front()); });
    }
  }

  // Returns nothing if the control plane does not answer.
  std::optional<NodesByName> try_list_nodes() {
    try {
      NodesByName nodes;
      for (const api::NodeInfo& node : control_.list_nodes()) nodes[node.name] = node;
      return nodes;
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kUnavailable) throw;
      return std::nullopt;
    }
  }

  NodesByName wait_for_control_plane() {
    std::optional<NodesByName> nodes;
    wait_until(layout_.find_service("controller-0"),
               [&] { return (nodes = try_list_nodes()).has_value(); });
    return *nodes;
  }

  // Waits until each spawned node has formatted its new shards and sent a heartbeat. The instance
  // in `previous_nodes` does not count, because a killed node still appears to be up for some
  // seconds.
  void wait_for_heartbeats(NodesByName previous_nodes, bool is_first_start) {
    NodesByName nodes;
    for (const auto& entry : spawned_) {
      const std::string& name = entry.first.name;
      const bool is_removed =
          !previous_nodes.contains(name) || previous_nodes[name].state == api::NodeState::kRemoved;
      if (entry.first.role != Role::kNode || (is_removed && !is_first_start)) continue;
      const auto has_reported = [&] {
        const api::NodeInfo& node = nodes[name];
        return node.is_up && node.instance_id != previous_nodes[name].instance_id &&
               std::ranges::count(node.offline_shards, api::OfflineCause::kBlank,
                                  &api::OfflineShard::cause) == 0;
      };
      wait_until(entry.first, [&] {
        if (!has_reported()) nodes = try_list_nodes().value_or(NodesByName{});
        return has_reported();
      });
      // A node that reports a missing store has run before, although the database may lack it.
      for (const api::OfflineShard& shard : nodes[name].offline_shards) {
        if (!is_first_start || shard.cause == api::OfflineCause::kMissing) continue;
        throw Error(StatusCode::kInternal, fmt::format("{} did not start: {}", name, shard.reason));
      }
    }
  }

  void wait_for_agent() {
    const Service& service = layout_.find_service("agent");
    // The agent accepts its own token also while no controller runs.
    const agent::AgentClient client{
        layout_.get_agent_socket(),
        {.token = config::read_secret_file(service.directory / setup::kHostTokenFileName)}};
    wait_until(service, [&] {
      try {
        client.list_attachments();
        return true;
      } catch (const Error&) {
        return false;
      }
    });
  }

 private:
  // If another program had a port, the readiness checks would connect to that program.
  static void check_ports_are_free(const Service& service) {
    for (const std::uint16_t port : service.ports) {
      if (is_port_free(port)) continue;
      throw Error(StatusCode::kConflict,
                  fmt::format("cannot start {}: another program uses its port {}; find it with "
                              "`ss -tanp`, and stop it",
                              service.name, port));
    }
  }

  template <typename Predicate>
  void wait_until(const Service& awaited, Predicate is_ready) {
    const TimePoint deadline = BootClock::now() + kStartTimeout;
    while (!is_ready()) {
      for (const auto& [service, process] : spawned_) {
        if (!process.wait_for_exit(0s)) continue;
        throw Error(StatusCode::kInternal, fmt::format("{} exited while starting; {}", service.name,
                                                       read_log_tail(service)));
      }
      if (BootClock::now() >= deadline) {
        throw Error(StatusCode::kUnavailable,
                    fmt::format("{} is not ready after {} s; {}", awaited.name, kStartTimeout / 1s,
                                read_log_tail(awaited)));
      }
      progress_.show_text(
          fmt::format("started {} processes; waiting for {}", spawned_.size(), awaited.name));
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  const Layout& layout_;
  api::ControlClient control_;
  std::vector<std::pair<Service, Process>> spawned_;
  logging::ProgressLine progress_;
};

void signal_services(const std::vector<Service>& services, int signal_number) {
  for (const Service& service : services) {
    if (const auto process = Process::find(service.get_pid_file())) {
      process->send_signal(signal_number);
    }
  }
}

}  // namespace

void start_all_services(const Layout& layout) {
  Launcher launcher{layout};
  absl::Cleanup roll_back = [&launcher] { launcher.kill_spawned_services(); };
  signal_services(layout.services, SIGCONT);
  // Each role starts when the previous one is ready, so that none of them backs off.
  for (const Role role : {Role::kEtcd, Role::kController}) {
    launcher.spawn_services(layout.list_services(role));
    launcher.wait_for_ports(layout.list_services(role));
  }
  const NodesByName previous_nodes = launcher.wait_for_control_plane();
  launcher.spawn_services(layout.list_services(Role::kNode));
  launcher.wait_for_heartbeats(previous_nodes, previous_nodes.empty());
  launcher.spawn_services(layout.list_services(Role::kAgent));
  launcher.wait_for_agent();
  std::move(roll_back).Cancel();
}

void start_service(const Layout& layout, const Service& service, bool is_first_start) {
  if (const auto process = Process::find(service.get_pid_file())) {
    process->send_signal(SIGCONT);
    return;
  }
  Launcher launcher{layout};
  const std::optional<NodesByName> previous_nodes =
      service.role == Role::kNode ? launcher.try_list_nodes() : std::nullopt;
  launcher.spawn_services({service});
  if (service.role == Role::kAgent) {
    launcher.wait_for_agent();
  } else if (service.role != Role::kNode) {
    launcher.wait_for_ports({service});
  } else if (previous_nodes) {
    launcher.wait_for_heartbeats(*previous_nodes, is_first_start || previous_nodes->empty());
  }
}

void format_stores(const Layout& layout, const Service& node) {
  prepare_directories(layout, node);
  if (Process::spawn(make_command(node, "format")).wait_for_success()) return;
  throw Error(StatusCode::kInternal,
              fmt::format("cannot format the stores of {}; {}", node.name, read_log_tail(node)));
}

void kill_service(const Service& service) {
  const auto process = Process::find(service.get_pid_file());
  if (!process) return;
  process->send_signal(SIGKILL);
  if (process->wait_for_exit(kKillTimeout)) return;
  throw Error(StatusCode::kUnavailable,
              fmt::format("{} (pid {}) is still running {} s after SIGKILL; check dmesg for a "
                          "blocked disk",
                          service.name, process->get_pid(), kKillTimeout / 1s));
}

void stop_all_services(const Layout& layout) {
  signal_services(layout.services, SIGCONT);
  for (const Role role : {Role::kAgent, Role::kNode, Role::kController, Role::kEtcd}) {
    const std::vector<Service> services = layout.list_services(role);
    // On SIGTERM, an etcd leader spends seconds on a transfer to members that are also stopping.
    signal_services(services, role == Role::kEtcd ? SIGKILL : SIGTERM);
    const TimePoint deadline = BootClock::now() + kShutdownTimeout;
    for (const Service& service : services) {
      const auto process = Process::find(service.get_pid_file());
      if (process && !process->wait_for_exit(deadline - BootClock::now())) kill_service(service);
    }
  }
}

}  // namespace keel::dev
