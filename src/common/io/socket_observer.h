#pragma once

namespace keel::io {

// Notifications only record readiness. The observer transfers bytes and destroys sockets later,
// from its Poller::poll, where it has the time and decides the order.
class SocketObserver {
 public:
  virtual ~SocketObserver() = default;

  // Called when bytes, the end of the stream or an error arrive, and again after each receive that
  // may have left some. A socket need not repeat it until then, so the observer must remember it. A
  // listener calls it in every iteration while it has a connection to accept.
  virtual void on_readable() = 0;

  // Called once after a send that accepted fewer bytes than it was given, when the send buffer has
  // free space again.
  virtual void on_writable() {}
};

}  // namespace keel::io
