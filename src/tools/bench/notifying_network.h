#pragma once

#include <functional>
#include <memory>

#include "tools/bench/forwarding_socket.h"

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
  std::unique_ptr<io::DatagramSocket> open_datagram_socket(const Endpoint& endpoint) override {
    auto socket = network_.open_datagram_socket(endpoint);
    if (!socket) return nullptr;
    return std::make_unique<NotifyingDatagramSocket>(std::move(socket), on_event_);
  }

 private:
  class NotifyingDatagramSocket final : public io::DatagramSocket, private io::SocketObserver {
   public:
    NotifyingDatagramSocket(std::unique_ptr<io::DatagramSocket> socket,
                            const std::function<void()>& on_event)
        : socket_(std::move(socket)), on_event_(on_event) {}

    void set_observer(io::SocketObserver& observer) override {
      observer_ = &observer;
      socket_->set_observer(*this);
    }
    std::span<const io::ReceivedDatagram> receive(MutableBytes storage,
                                                  std::size_t datagram_bytes_max) override {
      return socket_->receive(storage, datagram_bytes_max);
    }
    void send(const Endpoint& destination, Bytes header, Bytes payload) override {
      socket_->send(destination, header, payload);
    }

   private:
    void on_readable() override {
      observer_->on_readable();
      on_event_();
    }

    const std::unique_ptr<io::DatagramSocket> socket_;
    const std::function<void()>& on_event_;
    io::SocketObserver* observer_ = nullptr;
  };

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
