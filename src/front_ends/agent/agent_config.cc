#include <fmt/core.h>

#include "common/config/table.h"
#include "control_plane/metrics/metrics_config.h"
#include "front_ends/agent/agent_daemon.h"
#include "keel/status.h"

namespace keel::agent {
namespace {

// Leaves room for the rest of the lease holder's name.
constexpr std::size_t kAgentNameBytesMax = 200;

void check_length(const config::Table& table, std::string_view key, const std::string& value,
                  std::size_t bytes_max) {
  if (!value.empty() && value.size() <= bytes_max) return;
  table.reject_value(key, fmt::format("\"{}\" has {} bytes; choose a value of 1 to {} bytes", value,
                                      value.size(), bytes_max));
}

Endpoint read_address(const config::Table& table, std::string_view key) {
  const std::string text = table.get_string(key);
  std::optional<Endpoint> endpoint;
  try {
    endpoint =
        parse_endpoint(text.find(':') == std::string::npos ? text + ":0" : "[" + text + "]:0");
  } catch (const Error&) {
    endpoint.reset();
  }
  if (!endpoint || endpoint == kAnyIpv4Endpoint || endpoint == kAnyIpv6Endpoint) {
    table.reject_value(
        key, fmt::format("expected one IP address of this host, without a port, not \"{}\"", text));
  }
  return *endpoint;
}

}  // namespace

AgentConfig load_agent_config(const std::filesystem::path& path) {
  const config::Table table = config::Table::load_file(path);
  AgentConfig config;
  config.name = table.get_string("name");
  config.controller_access = config::read_controller_access(table);
  config.ping_timeout = config::read_ping_timeout(table);
  config.state_directory = table.get_path("state_directory");
  config.socket_directory = table.get_path("socket_directory", config.state_directory);
  config.control_socket = table.get_path("control_socket", config.socket_directory / "agent.sock");
  if (table.has_key("nbd_listen")) config.nbd_listen = table.get_endpoint("nbd_listen");
  if (table.has_key("nvme_address")) config.nvme_address = read_address(table, "nvme_address");
  config.nvme_port = table.get_integer("nvme_port", 1, UINT16_MAX, config.nvme_port);
  config.cpus = table.get_cpu_list("cpus", config.cpus);
  config.core_count = table.get_integer("core_count", 1, kCoreCountMax, config.core_count);
  if (table.has_key("core_capacity_iops"))
    config.core_capacity_iops = table.get_integer("core_capacity_iops", 1, kCoreCapacityIopsMax);
  config.metrics_config = metrics::read_metrics_config(table);

  check_length(table, "name", config.name, kAgentNameBytesMax);
  check_length(table, "socket_directory", config.socket_directory, kSocketDirectoryBytesMax);
  check_length(table, "control_socket", config.control_socket, kSocketPathBytesMax);
  if (!config.cpus.empty() && table.has_key("core_count")) {
    table.reject_value("core_count", "cpus already sets the number of cores; remove one of them");
  }
  if (config.cpus.size() > kCoreCountMax) {
    table.reject_value("cpus", fmt::format("expected at most {} CPUs", kCoreCountMax));
  }
  if (config.nbd_listen && config.nbd_listen->port == 0)
    table.reject_value("nbd_listen", "expected a port other than 0, such as 10809");
  table.reject_unknown_keys();
  return config;
}

}  // namespace keel::agent
