#pragma once

#include <functional>
#include <memory>

#include "bench/forwarding_socket.h"

namespace keel::bench {

// Forwards to another network, and calls `on_event` whenever one of its sockets becomes ready. A
// thread with thousands of engines then polls only those that have work.
class NotifyingNetwork final : public io::Network {
 public:
  NotifyingNetwork(io::Network& network, std::function<void()> on_event)
      : network_(network), on_event_(std::move(on_event)) {}

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override {
    return std::make_unique<NotifyingSocket>(network_.connect(endpoint), on_event_);
  }

 private:
  class NotifyingSocket final : public ForwardingSocket {
   public:
    NotifyingSocket(std::unique_ptr<io::Socket> socket, const std::function<void()>& on_event)
        : ForwardingSocket(std::move(socket)), on_event_(on_event) {}

   private:
    void on_readable() override {
      ForwardingSocket::on_readable();
      on_event_();
    }
    void on_writable() override {
      ForwardingSocket::on_writable();
      on_event_();
    }

    const std::function<void()>& on_event_;
  };

  io::Network& network_;
  const std::function<void()> on_event_;
};

}  // namespace keel::bench
