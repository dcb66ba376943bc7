#pragma once

#include <functional>
#include <memory>

#include "io/network.h"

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
  class NotifyingSocket final : public io::Socket, private io::SocketObserver {
   public:
    NotifyingSocket(std::unique_ptr<io::Socket> socket, const std::function<void()>& on_event)
        : socket_(std::move(socket)), on_event_(on_event) {}

    void set_observer(io::SocketObserver& observer) override {
      observer_ = &observer;
      socket_->set_observer(*this);
    }
    void set_read_interest(bool is_enabled) override { socket_->set_read_interest(is_enabled); }
    io::TransferResult receive(MutableBytes destination) override {
      return socket_->receive(destination);
    }
    io::TransferResult send(Bytes source) override { return socket_->send(source); }

   private:
    void on_readable() override {
      observer_->on_readable();
      on_event_();
    }
    void on_writable() override {
      observer_->on_writable();
      on_event_();
    }

    std::unique_ptr<io::Socket> socket_;
    const std::function<void()>& on_event_;
    io::SocketObserver* observer_ = nullptr;
  };

  io::Network& network_;
  const std::function<void()> on_event_;
};

}  // namespace keel::bench
