#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "common/base/endpoint.h"
#include "common/reactor/file_descriptor.h"
#include "front_ends/agent/tls/session.h"

namespace keel::agent::tls {

// Serves NBD over TCP with TLS, from construction to destruction, by relaying each connection to an
// export's Unix socket. Each has a thread of its own, so the polling cores do no TLS work.
class Gateway {
 public:
  // Beyond this many clients in the handshake, a new one displaces the oldest.
  static constexpr std::size_t kHandshakeCountMax = 128;
  static constexpr std::size_t kConnectionCountMax = 4096;

  // Throws Error if it cannot listen. Many threads call `find_access` at once.
  Gateway(const Endpoint& endpoint, AccessLookup find_access);
  ~Gateway();

 private:
  struct Connection {
    enum class State : std::uint8_t { kHandshaking, kAuthenticated, kEnded };

    ~Connection();

    reactor::FileDescriptor socket;
    std::atomic<State> state{State::kHandshaking};
    std::jthread thread;
  };

  void accept_connections(const std::stop_token& stop);
  void add_connection(reactor::FileDescriptor socket);
  void serve_connection(Connection& connection);
  // Throws Error if `identity` has all the connections that a volume may have.
  std::multiset<std::string>::iterator add_identity(const std::string& identity);

  const AccessLookup find_access_;
  const security::TlsContext context_ = create_nbd_context();
  const reactor::FileDescriptor listener_;
  std::atomic<TimePoint> next_warning_time_{};
  std::mutex mutex_;
  // The authenticated connections of each identity. A relay can outlast its export's connection.
  std::multiset<std::string> identities_;
  std::list<Connection> connections_;  // The oldest first. Only thread_ changes the list.
  std::jthread thread_;
};

}  // namespace keel::agent::tls
