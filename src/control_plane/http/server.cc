#include "control_plane/http/server.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <sys/resource.h>

#include <boost/asio/basic_socket_acceptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/logging/log.h"
#include "common/reactor/thread.h"
#include "control_plane/http/server_connection.h"
#include "keel/status.h"

namespace keel::http {
namespace {

constexpr std::size_t kHandshakeThreadCount = 4;

ConnectionSet make_connection_set(std::size_t connection_count_max) {
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  return ConnectionSet{std::min<std::size_t>(connection_count_max, descriptor_limit.rlim_cur / 3)};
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
  return context;
}

class Server::Listener {
 public:
  Listener(reactor::FileDescriptor socket, const ServerOptions& options, Handler handle_head)
      : state_{options,
               std::move(handle_head),
               asio::io_context{},
               asio::thread_pool{options.get_tls_context ? kHandshakeThreadCount : 0},
               make_connection_set(options.new_connection_count_max),
               make_connection_set(options.established_connection_count_max)},
        // Asio needs the address family only to open a socket.
        acceptor_(state_.io_context, Protocol{AF_UNSPEC, 0}, socket.release()),
        thread_(reactor::start_thread_on_cpus(options.thread_name, options.cpus, [this] {
          run_periodic_work();
          state_.io_context.run();
        })) {}

  // The I/O thread ends when the cancelled operations have completed.
  ~Listener() {
    const std::scoped_lock lock(state_.mailbox->mutex);
    state_.mailbox->io_context = nullptr;
    asio::post(state_.io_context, [this] {
      acceptor_.close();
      timer_.cancel();
      close_expired_connections(kNever);
    });
  }

 private:
  void run_periodic_work() {
    if (!acceptor_.is_open()) return;
    close_expired_connections(BootClock::now());
    if (!std::exchange(is_accepting_, true)) accept_connection();
    timer_.expires_after(state_.options.transfer_timeout / 10);
    timer_.async_wait([this](ErrorCode) { run_periodic_work(); });
  }

  // After a failure, such as a lack of descriptors, run_periodic_work tries again.
  void accept_connection() {
    acceptor_.async_accept([this](ErrorCode error, Socket socket) {
      if (!acceptor_.is_open()) return;
      if (error) {
        is_accepting_ = false;
        return logging::log_warning("cannot accept an HTTP connection",
                                    {{"error", error.message()}});
      }
      start_connection(state_, std::move(socket));
      accept_connection();
    });
  }

  void close_expired_connections(TimePoint time) {
    state_.new_connections.close_expired_entries(time);
    state_.established_connections.close_expired_entries(time);
  }

  ServerState state_;
  asio::basic_socket_acceptor<Protocol, Socket::executor_type> acceptor_;
  asio::steady_timer timer_{state_.io_context};
  bool is_accepting_ = false;
  std::jthread thread_;
};

Server::Server(reactor::FileDescriptor listener, const ServerOptions& options, Handler handle_head)
    : listener_(std::make_unique<Listener>(std::move(listener), options, std::move(handle_head))) {}

Server::~Server() = default;

}  // namespace keel::http
