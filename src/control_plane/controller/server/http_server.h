#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/base/endpoint.h"
#include "control_plane/controller/server/audit_log.h"
#include "control_plane/controller/server/route.h"

namespace keel::controller {

enum class TokenSource : std::uint8_t { kCache, kEtcd };

struct HttpServerOptions {
  Endpoint endpoint;
  // Returns nothing if `source` has no such token. It may block, and throw Error.
  std::function<std::optional<api::TokenInfo>(std::string_view token, TokenSource source)>
      find_token;
  // The server reloads these files when they change. They are empty for plaintext, which needs a
  // loopback endpoint.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // Precedes a request's audit line and its response. Returns AuditEvent::effect_revision.
  std::function<Revision()> wait_for_effects = [] { return Revision{}; };
  // The server keeps the result while a node's heartbeat waits for a thread or is in its route,
  // and while a TLS handshake waits for a thread.
  std::function<std::shared_ptr<void>()> track_heartbeat = [] { return nullptr; };
  std::function<std::string()> get_database_id = [] { return std::string{}; };
  std::function<Revision()> get_cached_revision = [] { return Revision{}; };
};

// Serves JSON over HTTPS, from construction to destruction.
class HttpServer {
 public:
  // Throws Error if it cannot listen.
  // `audit_log` must outlive the server.
  HttpServer(const HttpServerOptions& options, const std::vector<Route>& routes,
             AuditLog& audit_log);
  // Closes all connections, and waits for the routes that are running.
  ~HttpServer();

  std::string get_url() const;

 private:
  class Dispatcher;

  HttpServerOptions options_;
  std::unique_ptr<Dispatcher> dispatcher_;
};

}  // namespace keel::controller
