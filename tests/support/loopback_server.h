#pragma once

#include <string>

#include "common/reactor/socket_setup.h"
#include "control_plane/http/pooled_server.h"

namespace keel::test {

inline reactor::FileDescriptor open_loopback_listener() {
  return reactor::open_tcp_listener(parse_endpoint("127.0.0.1:0"));
}

inline std::string get_loopback_url(std::uint16_t port) {
  return "http://127.0.0.1:" + std::to_string(port);
}

// A plaintext HTTP server on a free port. Declare it after the members that its handler uses.
class LoopbackServer {
 public:
  explicit LoopbackServer(http::PooledServer::Handler handle_request,
                          const http::PooledServerOptions& options = {.thread_count_max = 8,
                                                                      .body_bytes_max = 32 << 20},
                          reactor::FileDescriptor listener = open_loopback_listener())
      : port_(reactor::get_local_port(listener)),
        server_(std::move(listener), options, std::move(handle_request)) {}

  std::uint16_t get_port() const { return port_; }
  std::string get_url() const { return get_loopback_url(port_); }

 private:
  const std::uint16_t port_;
  http::PooledServer server_;
};

}  // namespace keel::test
