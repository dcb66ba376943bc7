#include "front_ends/agent/tls/gateway.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "common/logging/log.h"
#include "common/reactor/socket_setup.h"
#include "front_ends/exports/server.h"
#include "keel/status.h"

namespace keel::agent::tls {
namespace {

constexpr Duration kAcceptRetryDelay = 10ms;

}  // namespace

Gateway::Connection::~Connection() { shutdown(socket.get(), SHUT_RDWR); }

Gateway::Gateway(const Endpoint& endpoint, AccessLookup find_access)
    : find_access_(std::move(find_access)),
      listener_(reactor::open_tcp_listener(endpoint)),
      thread_(std::bind_front(&Gateway::accept_connections, this)) {}

Gateway::~Gateway() {
  thread_.request_stop();
  shutdown(listener_.get(), SHUT_RDWR);
}

void Gateway::accept_connections(const std::stop_token& stop) {
  for (pollfd event{listener_.get(), POLLIN}; !stop.stop_requested(); poll(&event, 1, -1)) {
    reactor::FileDescriptor socket{
        accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    connections_.remove_if(
        [](const Connection& connection) { return connection.state == Connection::State::kEnded; });
    if (!socket.is_valid()) {
      std::this_thread::sleep_for(kAcceptRetryDelay);  // The process may lack descriptors.
    } else if (connections_.size() < kConnectionCountMax) {
      add_connection(std::move(socket));
    }
  }
}

void Gateway::add_connection(reactor::FileDescriptor socket) {
  const auto is_handshaking = [](const Connection& connection) {
    return connection.state == Connection::State::kHandshaking;
  };
  std::size_t handshake_count = std::ranges::count_if(connections_, is_handshaking);
  for (const Connection& connection : connections_) {
    if (handshake_count < kHandshakeCountMax || !is_handshaking(connection)) continue;
    shutdown(connection.socket.get(), SHUT_RDWR);
    --handshake_count;
  }
  Connection& connection = connections_.emplace_back();
  connection.socket = std::move(socket);
  try {
    connection.thread = std::jthread([this, &connection] { serve_connection(connection); });
  } catch (const std::system_error&) {
    connections_.pop_back();  // The process has reached its limit of threads.
  }
}

void Gateway::serve_connection(Connection& connection) {
  const std::string client = reactor::get_remote_address(connection.socket.get());
  std::optional<std::multiset<std::string>::iterator> identity_entry;
  try {
    run_session(connection.socket.get(), context_.get(), find_access_,
                [&](const std::string& identity) {
                  identity_entry = add_identity(identity);
                  connection.state = Connection::State::kAuthenticated;
                  logging::log_info("accepted an NBD client",
                                    {{"client", client}, {"volume_id", identity}});
                });
  } catch (const std::exception& error) {
    // Anybody can cause this, so it is logged once a second.
    if (const TimePoint now = BootClock::now(); now >= next_warning_time_.load()) {
      next_warning_time_ = now + 1s;
      logging::log_warning("an NBD negotiation failed",
                           {{"client", client}, {"error", error.what()}});
    }
  }
  if (identity_entry) {
    const std::lock_guard lock(mutex_);
    identities_.erase(*identity_entry);
  }
  shutdown(connection.socket.get(), SHUT_RDWR);
  connection.state = Connection::State::kEnded;
}

std::multiset<std::string>::iterator Gateway::add_identity(const std::string& identity) {
  constexpr std::size_t kCountMax = exports::ServerOptions{}.export_connection_count_max;
  const std::lock_guard lock(mutex_);
  if (identities_.count(identity) >= kCountMax) {
    throw Error(StatusCode::kUnavailable,
                fmt::format("volume {} already has {} TCP connections", identity, kCountMax));
  }
  return identities_.insert(identity);
}

}  // namespace keel::agent::tls
