#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/config/table.h"

namespace keel::config {

// How to reach a cluster. The TOML keys are:
//
//   controllers = ["https://10.0.0.1:7400"]  # Tried in turn.
//   token_file = "admin.token"               # Or token = "...".
//   ca_file = "ca.pem"                       # Optional: verifies https controllers.
//   tenant = "acme"                          # Optional: whose volumes an administrator names.
//   agent_socket = "/run/keel/agent.sock"    # Optional: the local agent's control socket.
//   ping_timeout = "40ms"                    # Optional: see client::EngineOptions.
struct ClientConfig {
  std::vector<std::string> controller_urls;  // Scheme, host and port, without a trailing slash.
  std::string token;
  std::filesystem::path ca_file;       // Empty for the system's certificate authorities.
  std::filesystem::path agent_socket;  // Empty if the host has no agent.
  Duration ping_timeout = 40ms;
  std::string tenant;  // Empty for the token's tenant, or else the default one.
};

// Reads the first three keys, which the configurations of nodes and agents share.
ClientConfig read_controller_access(const Table& table);
Duration read_ping_timeout(const Table& table);

// The loaders throw Error. The environment variable KEEL_TENANT overrides the key tenant.
ClientConfig load_client_config(const std::filesystem::path& path);
// Loads the file that the environment variable KEEL_CONFIG names, or /etc/keel/client.toml.
ClientConfig load_client_config();

}  // namespace keel::config
