#pragma once

#include <mutex>
#include <utility>
// Boost 1.74 uses std::exchange without including <utility>.
#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/thread_pool.hpp>

#include "control_plane/http/connection_set.h"
#include "control_plane/http/server.h"

// The parts of Server that its two source files share. Asio is slow to compile, so no other file
// includes this one.

namespace keel::http {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Protocol = asio::generic::stream_protocol;
using Socket = asio::basic_stream_socket<Protocol, asio::io_context::executor_type>;

// How an Exchange reaches the I/O thread, for as long as the server exists.
struct Mailbox {
  std::mutex mutex;
  asio::io_context* io_context = nullptr;
};

struct ServerState {
  const ServerOptions options;
  const Server::Handler handle_head;
  asio::io_context io_context;
  // A handshake computes for milliseconds, so a burst of them would stall the I/O thread.
  asio::thread_pool handshake_threads;
  ConnectionSet new_connections;
  ConnectionSet established_connections;
  const std::shared_ptr<Mailbox> mailbox{new Mailbox{.io_context = &io_context}};
};

// Serves the requests of an accepted `socket` until it closes. Call it on the I/O thread.
void start_connection(ServerState& server, Socket socket);

}  // namespace keel::http
