#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "common/base/time.h"
#include "common/reactor/file_descriptor.h"
#include "control_plane/http/message.h"
#include "control_plane/security/openssl.h"

namespace keel::http {

// One request and its response. Any one thread at a time may use it, also after its connection or
// its server is destroyed. No call blocks.
class Exchange {
 public:
  virtual ~Exchange() = default;

  // Accepts the request: reads request.body, and calls `on_body` on the I/O thread. If the body is
  // malformed, too slow or longer than `body_bytes_max`, the server ends the exchange instead.
  virtual void read_body(std::size_t body_bytes_max, std::function<void()> on_body) = 0;
  // Call it once. Without a previous read_body, it also closes the connection.
  virtual void send_response(Response response) = 0;
  // Returns false once the server has closed the connection.
  virtual bool is_open() const = 0;

  Request request;
  std::optional<std::uint64_t> content_length;  // Absent for a chunked body.
  std::string client_address;
};

struct ServerOptions {
  // A connection is new until one of its requests is accepted, and then established. Above either
  // limit, the least recently used connection of that kind is closed. Each limit is also at most a
  // third of the process's descriptor limit.
  std::size_t new_connection_count_max = 4096;
  std::size_t established_connection_count_max = 4096;

  // This timeout applies separately to the wait for the first request, a head, a body and a
  // response.
  Duration transfer_timeout = 10s;
  Duration idle_timeout = 30s;     // Between a response and the first byte of the next request.
  Duration handler_timeout = 30s;  // For the handler's next call of the Exchange.

  // Returns the response to a malformed or oversized request.
  std::function<Response(const std::string& message)> make_error_response =
      [](const std::string& message) {
        return Response{400, message + "\n", "text/plain"};
      };
  // Returns the context for a new connection. Unset for plaintext.
  std::function<std::shared_ptr<const security::TlsContext>()> get_tls_context;
  // For each TLS handshake, the server keeps the result for as long as the handshake's steps would
  // wait for a thread if its client answered at once.
  std::function<std::shared_ptr<void>()> track_handshake_delay = [] { return nullptr; };

  std::string thread_name = "keel-http";
  std::vector<unsigned> cpus;  // The CPUs of the I/O thread. If empty, it inherits the caller's.
};

// Throws Error if a file is unreadable, or the key does not match the certificate.
security::TlsContext load_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file);

// An asynchronous HTTP/1.1 server. One I/O thread serves all connections, from construction to
// destruction. A HEAD request reaches the handler as a GET request.
class Server {
 public:
  // A handler runs on the I/O thread once a request's head has arrived, and must neither block nor
  // throw.
  using Handler = std::function<void(const std::shared_ptr<Exchange>&)>;

  // `listener` is a listening TCP or Unix socket.
  Server(reactor::FileDescriptor listener, const ServerOptions& options, Handler handle_head);
  ~Server();

 private:
  class Listener;

  std::unique_ptr<Listener> listener_;
};

}  // namespace keel::http
