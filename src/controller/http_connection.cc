#include "controller/http_connection.h"

#include <fmt/format.h>

#include <utility>

#include "keel/status.h"
#include "reactor/socket_setup.h"

namespace keel::controller {
namespace {

constexpr Duration kTransferTimeout = 10s;
constexpr std::size_t kHeadBytesMax = 32 << 10;

security::BioChain create_stream(int socket, SSL_CTX* tls_context) {
  BIO_socket_nbio(socket, 1);
  BIO* stream = BIO_new_socket(socket, BIO_NOCLOSE);
  if (tls_context != nullptr) stream = BIO_push(BIO_new_ssl(tls_context, /*client=*/0), stream);
  return security::BioChain{BIO_push(BIO_new(BIO_f_buffer()), stream)};
}

}  // namespace

security::TlsContext load_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file) {
  security::TlsContext context = security::create_server_context();
  ERR_clear_error();
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("cannot load certificate_file {} with key_file {}: {}",
                    certificate_file.string(), key_file.string(), security::take_openssl_error()));
  }
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context.get(), 1);
  // httplib's client takes an idle connection with an unread close_notify alert for an open one.
  SSL_CTX_set_quiet_shutdown(context.get(), 1);
  return context;
}

HttpConnection::HttpConnection(int socket, SSL_CTX* tls_context)
    : socket_(socket),
      remote_address_(reactor::get_remote_address(socket)),
      stream_(create_stream(socket, tls_context)) {}

bool HttpConnection::serve_input(const std::function<bool()>& serve_request) {
  release_output();
  ERR_clear_error();
  while (true) {
    char byte = 0;
    if (BIO_buffer_peek(stream_.get(), &byte, 1) != 1) return BIO_should_read(stream_.get());
    deadline_ = BootClock::now() + kTransferTimeout;
    input_bytes_max_ = kHeadBytesMax;
    const bool stays_open = serve_request();
    if (stays_open && start_hold()) return true;
    if (!flush_output() || !stays_open) return false;
  }
}

std::function<void()> HttpConnection::hold_output() {
  const std::scoped_lock lock(hold_mutex_);
  hold_ = Hold::kRequested;
  return [weak_connection = weak_from_this()] {
    if (const auto connection = weak_connection.lock()) connection->release_output();
  };
}

bool HttpConnection::start_hold() {
  const std::scoped_lock lock(hold_mutex_);
  if (hold_ == Hold::kRequested) hold_ = Hold::kHeld;
  return hold_ == Hold::kHeld;
}

void HttpConnection::release_output() {
  const std::scoped_lock lock(hold_mutex_);
  if (std::exchange(hold_, Hold::kNone) != Hold::kHeld) return;
  deadline_ = BootClock::now();
  if (!flush_output()) shutdown(socket_, SHUT_RDWR);
}

ssize_t HttpConnection::read(char* data, std::size_t size) {
  if (!flush_output()) return -1;  // The client may be waiting for "100 Continue".
  if (size > input_bytes_max_) return -1;
  const int byte_count =
      security::complete_operation(stream_.get(), deadline_, BIO_read, data, size);
  input_bytes_max_ -= std::max(byte_count, 0);
  return byte_count;
}

ssize_t HttpConnection::write(const char* data, std::size_t size) {
  if (!std::exchange(has_output_, true)) deadline_ = BootClock::now() + kTransferTimeout;
  return security::complete_operation(stream_.get(), deadline_, BIO_write, data, size);
}

void HttpConnection::get_remote_ip_and_port(std::string& address, int&) const {
  address = remote_address_;
}

bool HttpConnection::flush_output() {
  return !std::exchange(has_output_, false) ||
         security::complete_operation(stream_.get(), deadline_,
                                      [](BIO* stream) { return BIO_flush(stream); }) > 0;
}

}  // namespace keel::controller
