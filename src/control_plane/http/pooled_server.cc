#include "control_plane/http/pooled_server.h"

namespace keel::http {

PooledServer::PooledServer(reactor::FileDescriptor listener, const PooledServerOptions& options,
                           Handler handle_request)
    : handle_request_(std::move(handle_request)),
      workers_(options.thread_count_max),
      server_(std::move(listener), options.server,
              [this, body_bytes_max = options.body_bytes_max](const auto& exchange) {
                exchange->read_body(body_bytes_max, [this, exchange] {
                  workers_.submit_task([this, exchange] { run_handler(*exchange); });
                });
              }) {}

void PooledServer::run_handler(Exchange& exchange) const {
  if (!exchange.is_open()) return;
  try {
    exchange.send_response(handle_request_(exchange.request));
  } catch (const std::exception& error) {
    exchange.send_response({500, error.what(), "text/plain"});
  }
}

}  // namespace keel::http
