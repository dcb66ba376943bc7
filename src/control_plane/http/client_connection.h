#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "common/base/time.h"
#include "control_plane/http/message.h"

namespace keel::http {

struct ClientOptions {
  std::string host = "localhost";  // A name, or a numeric address without brackets.
  std::uint16_t port = 80;
  std::filesystem::path socket_path;  // If set, the Unix socket that replaces host and port.
  Duration timeout{};                 // For connecting, and for each read and write.

  bool uses_tls = false;
  // PEM files, which each handshake reads again. Without ca_file, the system's authorities apply.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

// A keep-alive connection to one server. It connects on demand, and has no thread of its own.
class ClientConnection {
 public:
  // Receives a response body in pieces. Returning false fails the request.
  using BodyReceiver = std::function<bool(std::string_view)>;

  static constexpr std::uint64_t kResponseBytesMax = std::uint64_t{1} << 30;

  explicit ClientConnection(ClientOptions options);
  ~ClientConnection();

  // Blocks until the response is complete, and returns its status and body. The server may delay it
  // by `hold_time`. With `on_data`, the body has no size limit and is not returned. Throws Error
  // with kUnavailable if there is no complete response. With the header "Expect: 100-continue", it
  // sends the body only after the server's status 100.
  Response send_request(const Request& request, Duration hold_time = {},
                        const BodyReceiver& on_data = {});

  // Returns whether the server may have received all of the last request.
  bool was_request_sent() const;

  // Returns whether the server closes an empty connection within the timeout, as a running one
  // does. That costs the server no TLS handshake.
  bool probe_server();

  // Fails the request in progress and all later ones. Any thread may call it.
  void cancel_requests();

 private:
  class Transport;

  std::unique_ptr<Transport> transport_;
};

}  // namespace keel::http
