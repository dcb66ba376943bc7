#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "reactor/file_descriptor.h"

namespace keel::controller {

// Threads that serve the requests of any number of connections. A connection occupies a thread only
// during a request, so every node and host of a fleet can keep one open. Thread-safe.
class ConnectionWorkers {
 public:
  // Serves the input of a readable socket, and returns whether the connection stays open.
  using InputHandler = std::function<bool()>;

  // Throws Error if the process has no descriptor left.
  explicit ConnectionWorkers(std::size_t thread_count);
  // Waits for the requests in progress, and closes all connections.
  ~ConnectionWorkers();

  void add_connection(reactor::FileDescriptor socket, InputHandler serve_input);
  std::size_t get_connection_count() const;

 private:
  struct Connection {
    reactor::FileDescriptor socket;
    InputHandler serve_input;
    TimePoint idle_start = kNever;  // kNever during a request.
  };

  void serve_requests();
  // Both require mutex_. `operation` is that of epoll_ctl.
  void await_request(int socket, int operation);
  void end_idle_connections();

  const reactor::FileDescriptor epoll_;
  const reactor::FileDescriptor stop_event_;
  mutable std::mutex mutex_;
  std::map<int, Connection> connections_;
  TimePoint idle_check_time_;
  std::vector<std::jthread> threads_;
};

}  // namespace keel::controller
