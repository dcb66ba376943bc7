#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/endpoint.h"
#include "tools/dev/settings.h"

namespace keel::dev {

inline constexpr std::string_view kSettingsFileName = "dev-cluster.toml";
inline constexpr std::string_view kClientConfigFileName = "client.toml";
inline constexpr std::string_view kCalibrationFileName = "disk.calibration";
inline constexpr std::string_view kCredentialsDirectoryName = "credentials";

// The roles are in the order in which they start.
enum class Role { kEtcd, kController, kNode, kAgent };

// A shard's part of the virtual network.
struct ShardLink {
  std::string namespace_name;
  std::string host_interface;  // The peer of the shard's veth.
  std::string address;

  std::filesystem::path get_namespace_path() const { return "/run/netns/" + namespace_name; }
};

// One process of a cluster, whether or not it runs.
struct Service {
  Role role = Role::kEtcd;
  std::string name;
  std::filesystem::path directory;
  // etcd has a client port and a peer port, a controller or the agent has one, and a node has one
  // per shard.
  std::vector<std::uint16_t> ports;
  std::optional<std::uint16_t> metrics_port;  // etcd has its metrics at its client port.
  std::vector<unsigned> cpus;
  std::vector<unsigned> polling_cpus;  // A subset of `cpus`. Empty if it blocks when idle.
  std::vector<ShardLink> links{};      // With a virtual network, one for each shard of a node.

  // Returns the address and port of each of `ports`.
  std::vector<Endpoint> list_endpoints() const;
  std::filesystem::path get_config_file() const {
    return directory / (role == Role::kEtcd ? "config.json" : "config.toml");
  }
  std::filesystem::path get_log_file() const { return directory / "log"; }
  std::filesystem::path get_pid_file() const { return directory / "pid"; }
  // A node's stores on file media; on ram media, the copy that `keel dev down` saves.
  std::filesystem::path get_store_directory() const { return directory / "stores"; }
};

// The processes, ports and paths that follow from a cluster's settings. It performs no I/O.
struct Layout {
  Layout(std::filesystem::path absolute_directory, Settings cluster_settings);

  // Takes a name or a node's number. Throws Error with kNotFound.
  const Service& find_service(std::string_view name) const;
  std::vector<Service> list_services(Role role) const;
  // Returns the URL of each service of `role`, at its first port.
  std::vector<std::string> list_urls(Role role) const;
  unsigned count_shards() const {
    return (settings.node_count + settings.added_nodes.size()) * settings.cores_per_node;
  }
  unsigned count_ports() const;
  // Returns the cluster's entries in `directory`, which may hold other files too.
  std::vector<std::filesystem::path> list_entries() const;

  std::filesystem::path get_credentials_directory() const {
    return directory / kCredentialsDirectoryName;
  }
  std::filesystem::path get_ram_directory() const;
  // The agent's directory, unless that path is too long for Unix sockets.
  std::filesystem::path get_socket_directory() const;
  std::filesystem::path get_agent_socket() const { return get_socket_directory() / "agent.sock"; }

  // The virtual network's addresses are in 127.128.0.0/9, so they conflict with no real network,
  // and a client that outlives the cluster sends nothing to one. The caller has host_number 1.
  std::string format_address(unsigned host_number) const;
  std::string get_subnet() const { return format_address(0) + "/22"; }

  std::filesystem::path directory;
  Settings settings;
  unsigned agent_core_count = 0;
  std::vector<Service> services;  // Sorted by role.
};

std::string format_loopback_url(std::uint16_t port);

}  // namespace keel::dev
