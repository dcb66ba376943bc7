#pragma once

#include "control_plane/http/server.h"
#include "control_plane/http/worker_pool.h"

namespace keel::http {

struct PooledServerOptions {
  std::size_t thread_count_max = 1;
  std::size_t body_bytes_max = 0;
  ServerOptions server;
};

// A Server that passes complete requests to a blocking function on a WorkerPool.
class PooledServer {
 public:
  // An exception gives the status 500.
  using Handler = std::function<Response(const Request&)>;

  PooledServer(reactor::FileDescriptor listener, const PooledServerOptions& options,
               Handler handle_request);
  // Waits for the running handlers, and sends their responses.
  ~PooledServer() { workers_.stop_threads(); }

 private:
  void run_handler(Exchange& exchange) const;

  const Handler handle_request_;
  WorkerPool workers_;
  Server server_;
};

}  // namespace keel::http
