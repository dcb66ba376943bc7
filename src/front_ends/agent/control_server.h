#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "control_plane/http/pooled_server.h"
#include "front_ends/agent/attachment_manager.h"
#include "front_ends/agent/caller_verifier.h"

namespace keel::agent {

// Serves control_routes.h on a Unix socket that only the agent's user may connect to.
class ControlServer {
 public:
  // `manager` must outlive the server. Throws Error.
  ControlServer(std::filesystem::path socket_path, const config::ClientConfig& controller_access,
                std::string host_name, AttachmentManager& manager);
  // Waits for the requests in progress.
  ~ControlServer();

 private:
  // For each method and path, a function from the request's body to the reply's body.
  using Routes = std::map<std::pair<std::string, std::string>,
                          std::function<nlohmann::json(const nlohmann::json&)>>;

  static Routes make_routes(AttachmentManager& manager);
  http::Response handle_request(const http::Request& request);

  const std::filesystem::path socket_path_;
  const Routes routes_;
  CallerVerifier verifier_;
  http::PooledServer server_;
};

}  // namespace keel::agent
