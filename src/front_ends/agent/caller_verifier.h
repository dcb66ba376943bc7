#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "control_plane/api/control_client.h"

namespace keel::agent {

// Keeps callers of the control socket from acting with the agent's token, unless theirs is also a
// host's, and not limited to another than `host_name`. Thread-safe.
class CallerVerifier {
 public:
  CallerVerifier(const config::ClientConfig& controller_access, std::string host_name);

  // Throws Error with kPermissionDenied. It asks a controller about any token but the agent's own.
  // While none answers, the previous answer holds.
  // With `is_urgent`, it asks each controller once, and briefly.
  void verify_token(const std::string& token, bool is_urgent);

 private:
  std::shared_ptr<api::ControlClient> find_client(const security::Sha256& sha256);

  const config::ClientConfig controller_access_;
  const std::string host_name_;
  const security::Sha256 own_sha256_;
  std::mutex mutex_;
  // The tokens that were accepted last time, each with its open connections.
  std::map<security::Sha256, std::shared_ptr<api::ControlClient>> clients_;
};

}  // namespace keel::agent
