#pragma once

#include <span>

#include "common/base/bytes.h"
#include "common/base/time.h"
#include "control_plane/security/openssl.h"

namespace keel::agent::tls {

// Blocking transfers on a non-blocking socket, which it does not own. It reads no byte ahead, so
// plaintext that was sent before start_tls can never pass for a part of the TLS session. Methods
// throw Error if the connection ends or `deadline` passes.
class Channel {
 public:
  Channel(int socket, TimePoint deadline);

  void read_bytes(std::span<std::byte> bytes);
  template <Packed T>
  T read_object() {
    T object;
    read_bytes(std::as_writable_bytes(std::span{&object, 1}));
    return object;
  }
  void write_bytes(Bytes bytes);

  // Runs the server's side of the handshake. The callbacks of `context` find `callback_data` with
  // SSL_get_app_data.
  void start_tls(SSL_CTX* context, void* callback_data);

  int get_socket() const { return socket_; }
  BIO* get_stream() const { return stream_.get(); }

 private:
  int socket_;
  TimePoint deadline_;
  security::BioChain stream_;
};

}  // namespace keel::agent::tls
