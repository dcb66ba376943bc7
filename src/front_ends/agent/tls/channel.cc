#include "front_ends/agent/tls/channel.h"

#include <openssl/err.h>

#include "keel/status.h"

namespace keel::agent::tls {
namespace {

int check_transfer(int result) {
  if (result > 0) return result;
  throw Error(StatusCode::kUnavailable, ERR_peek_error() == 0 ? "the connection closed or timed out"
                                                              : security::take_openssl_error());
}

}  // namespace

Channel::Channel(int socket, TimePoint deadline)
    : socket_(socket), deadline_(deadline), stream_(BIO_new_socket(socket, BIO_NOCLOSE)) {}

void Channel::read_bytes(std::span<std::byte> bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(check_transfer(security::complete_operation(
        stream_.get(), deadline_, BIO_read, bytes.data(), bytes.size())));
  }
}

void Channel::write_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(check_transfer(security::complete_operation(
        stream_.get(), deadline_, BIO_write, bytes.data(), bytes.size())));
  }
}

void Channel::start_tls(SSL_CTX* context, void* callback_data) {
  stream_.reset(BIO_push(BIO_new_ssl(context, /*client=*/0), stream_.release()));
  SSL* session = nullptr;
  BIO_get_ssl(stream_.get(), &session);
  SSL_set_app_data(session, callback_data);
  check_transfer(security::complete_operation(
      stream_.get(), deadline_, [](BIO* stream) { return BIO_do_handshake(stream); }));
}

}  // namespace keel::agent::tls
