#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/endpoint.h"
#include "common/config/client_config.h"
#include "control_plane/metrics/metrics_config.h"

namespace keel::agent {

// The path of a Unix socket has at most 107 bytes, and the file name of an export takes 22 of them.
inline constexpr std::size_t kSocketPathBytesMax = 107;
inline constexpr std::size_t kSocketDirectoryBytesMax = kSocketPathBytesMax - 22;

inline constexpr std::size_t kCoreCountMax = 256;
inline constexpr std::uint64_t kCoreCapacityIopsMax = 1'000'000'000;

// The TOML keys have the names of the fields. Relative paths are relative to the file.
//
//   name = "host-17"
//   controllers = ["https://10.0.0.1:7400", "https://10.0.0.2:7400"]
//   token_file = "/etc/keel/host.token"      # or: token = "..."
//   state_directory = "/var/lib/keel/agent"
//   socket_directory = "/run/keel"           # default: state_directory
//   control_socket = "/run/keel/agent.sock"  # default: agent.sock in socket_directory
//   nbd_listen = "10.0.2.17:10809"           # default: no NBD over TCP
//   nvme_address = "10.0.2.17"               # default: a loopback address
//   nvme_port = 4420                         # default: 420
//   cpus = "2-3"                             # or: core_count = 2
//   metrics_listen = "127.0.0.1:7403"        # default: no metrics
struct AgentConfig {
  // Identifies the host to operators, as part of the lease holder's name.
  std::string name;
  config::ClientConfig controller_access;  // The keys controllers, token and ca_file.
  Duration ping_timeout = config::ClientConfig{}.ping_timeout;

  // Holds the list of attachments. It must survive a restart. Created if missing.
  std::filesystem::path state_directory;
  // Holds one socket for each volume. At most kSocketDirectoryBytesMax. Created if missing.
  std::filesystem::path socket_directory;
  // Where AgentClient connects. At most kSocketPathBytesMax.
  std::filesystem::path control_socket;
  // Serves the volumes of AgentClient::export_over_tcp, always with TLS.
  std::optional<Endpoint> nbd_listen;
  // Serves the NVMe exports. By default, the agent's identifier selects a loopback address.
  std::optional<Endpoint> nvme_address;  // Without a port.
  // Any local user could take an unprivileged port while the agent restarts, and then serve the
  // kernel's block devices.
  std::uint16_t nvme_port = 420;

  // One pinned, spinning core for each entry. If it is empty, the agent runs core_count cores that
  // are not pinned and that block when idle.
  std::vector<unsigned> cpus;
  std::size_t core_count = 1;
  // The reservations that admission books on one core. By default it is measured.
  std::optional<std::uint64_t> core_capacity_iops;

  std::optional<metrics::MetricsConfig> metrics_config;
};

// Throws Error with kInvalidArgument.
AgentConfig load_agent_config(const std::filesystem::path& path);

// Attaches volumes on request, and exports each on a Unix socket of its own.
class AgentDaemon {
 public:
  // Returns when the control socket accepts requests. The attachments of the previous run are
  // resumed in the background, as soon as a controller answers. Throws Error.
  explicit AgentDaemon(const AgentConfig& config);
  // Keeps the leases and the list of attachments for the next start. Closes the NBD connections
  // without failing any request, so that a client that reconnects sees no error.
  ~AgentDaemon();

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace keel::agent
