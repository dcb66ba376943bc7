#pragma once

#include <httplib.h>

#include <filesystem>
#include <memory>
#include <mutex>

#include "base/time.h"
#include "security/openssl.h"

namespace keel::controller {

// Throws Error if a file is unreadable, or the key does not match the certificate.
security::TlsContext load_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file);

// The buffered byte stream of an accepted socket, which it does not own. httplib's own streams last
// for one request, or occupy a thread for the whole of a TLS session.
class HttpConnection final : public httplib::Stream,
                             public std::enable_shared_from_this<HttpConnection> {
 public:
  // A null `tls_context` selects plaintext.
  HttpConnection(int socket, SSL_CTX* tls_context);

  // Advances the handshake without blocking, and calls `serve_request` while there is input.
  // Returns whether the connection stays open, as `serve_request` does.
  bool serve_input(const std::function<bool()>& serve_request);

  // Leaves the current response in the buffer, if it fits, until more input arrives or the returned
  // function is called. That function never blocks, is thread-safe, and may outlive the connection.
  std::function<void()> hold_output();

  // Until this call, a request may have only a short head. httplib has no such limit.
  void allow_body() { input_bytes_max_ = SIZE_MAX; }

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, std::size_t size) override;
  ssize_t write(const char* data, std::size_t size) override;
  void get_remote_ip_and_port(std::string& address, int& port) const override;
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return socket_; }

 private:
  bool flush_output();
  // Returns whether the response that was just written is now held.
  bool start_hold();
  void release_output();

  const int socket_;
  const std::string remote_address_;
  const security::BioChain stream_;
  TimePoint deadline_;               // For reading the request, and then for writing the response.
  std::size_t input_bytes_max_ = 0;  // Of the rest of the request.
  bool has_output_ = false;

  // Only with kHeld may a thread outside serve_input use the stream.
  enum class Hold : std::uint8_t { kNone, kRequested, kHeld };
  std::mutex hold_mutex_;
  Hold hold_ = Hold::kNone;
};

}  // namespace keel::controller
