#include "controller/connection_workers.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

namespace keel::controller {
namespace {

// Nodes and holders call every second, so this ends only the connections of those that are gone.
constexpr Duration kIdleTimeout = 30s;

}  // namespace

ConnectionWorkers::ConnectionWorkers(std::size_t thread_count)
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), stop_event_(eventfd(0, EFD_CLOEXEC)) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = stop_event_.get()}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, stop_event_.get(), &event) != 0) {
    reactor::throw_system_error("create", "the API's epoll instance");
  }
  while (threads_.size() < thread_count) threads_.emplace_back([this] { serve_requests(); });
}

ConnectionWorkers::~ConnectionWorkers() { eventfd_write(stop_event_.get(), 1); }

void ConnectionWorkers::add_connection(reactor::FileDescriptor socket, InputHandler serve_input) {
  const int descriptor = socket.get();
  const std::scoped_lock lock(mutex_);
  connections_[descriptor] = {std::move(socket), std::move(serve_input)};
  await_request(descriptor, EPOLL_CTL_ADD);
  end_idle_connections();
}

std::size_t ConnectionWorkers::get_connection_count() const {
  const std::scoped_lock lock(mutex_);
  return connections_.size();
}

void ConnectionWorkers::serve_requests() {
  while (true) {
    epoll_event event{};
    if (epoll_wait(epoll_.get(), &event, 1, -1) != 1) continue;
    const int socket = event.data.fd;
    if (socket == stop_event_.get()) return;
    std::unique_lock lock(mutex_);
    Connection& connection = connections_.at(socket);
    connection.idle_start = kNever;
    lock.unlock();
    const bool stays_open = connection.serve_input();
    lock.lock();
    if (stays_open) {
      await_request(socket, EPOLL_CTL_MOD);
    } else {
      connections_.erase(socket);
    }
  }
}

void ConnectionWorkers::await_request(int socket, int operation) {
  connections_.at(socket).idle_start = BootClock::now();
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.fd = socket}};
  if (epoll_ctl(epoll_.get(), operation, socket, &event) != 0) connections_.erase(socket);
}

// A thread may already have a connection's event, so only that thread may close the socket.
void ConnectionWorkers::end_idle_connections() {
  const TimePoint now = BootClock::now();
  if (now < idle_check_time_) return;
  idle_check_time_ = now + 1s;
  for (const auto& [socket, connection] : connections_) {
    if (connection.idle_start < now - kIdleTimeout) shutdown(socket, SHUT_RDWR);
  }
}

}  // namespace keel::controller
