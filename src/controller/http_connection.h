#pragma once

#include <httplib.h>

#include <filesystem>

#include "base/time.h"
#include "security/openssl.h"

namespace keel::controller {

// Throws Error if a file is unreadable, or the key does not match the certificate.
security::TlsContext load_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file);

// The buffered byte stream of an accepted socket, which it does not own. httplib's own streams last
// for one request, or occupy a thread for the whole of a TLS session.
class HttpConnection final : public httplib::Stream {
 public:
  // A null `tls_context` selects plaintext.
  HttpConnection(int socket, SSL_CTX* tls_context);

  // Advances the handshake without blocking, and calls `serve_request` while there is input.
  // Returns whether the connection stays open, as `serve_request` does.
  bool serve_input(const std::function<bool()>& serve_request);

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* data, std::size_t size) override;
  ssize_t write(const char* data, std::size_t size) override;
  void get_remote_ip_and_port(std::string& address, int& port) const override;
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return socket_; }

 private:
  bool flush_output();

  const int socket_;
  const std::string remote_address_;
  const security::BioChain stream_;
  TimePoint deadline_;  // For reading the request, and then for writing the response.
  bool has_output_ = false;
};

}  // namespace keel::controller
