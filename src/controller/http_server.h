#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "controller/route.h"

namespace keel::controller {

struct HttpServerOptions {
  Endpoint endpoint;
  // Throws Error to refuse the request that bears `token`.
  std::function<control::TokenInfo(std::string_view token)> authenticate_token;
  // They are read again when they change. Empty for plaintext, which needs a loopback endpoint.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::filesystem::path audit_log;
};

// Serves JSON over HTTPS, from construction to destruction.
class HttpServer {
 public:
  // Throws Error if it cannot listen.
  HttpServer(const HttpServerOptions& options, const std::vector<Route>& routes);
  // Waits for the requests in progress, and up to 2 s for idle connections.
  ~HttpServer();

  std::string get_url() const;

 private:
  class Listener;

  HttpServerOptions options_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace keel::controller
