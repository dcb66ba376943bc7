#pragma once

#include <httplib.h>

#include <filesystem>
#include <thread>

#include "agent/attachment_manager.h"
#include "agent/caller_verifier.h"

namespace keel::agent {

// Serves control_routes.h on a Unix socket that only the agent's user may connect to.
class ControlServer : private httplib::Server {
 public:
  // `manager` must outlive the server. Throws Error.
  ControlServer(std::filesystem::path socket_path, const config::ClientConfig& controller_access,
                AttachmentManager& manager);
  // Waits for the requests in progress.
  ~ControlServer() override;

 private:
  void add_routes(AttachmentManager& manager);
  void open_socket();

  std::filesystem::path socket_path_;
  CallerVerifier verifier_;
  std::jthread thread_;
};

}  // namespace keel::agent
