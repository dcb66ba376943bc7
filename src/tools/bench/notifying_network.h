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
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& endpoint) override {
    auto port = network_.open_packet_port(endpoint);
    if (!port) return nullptr;
    return std::make_unique<NotifyingPacketPort>(std::move(port), on_event_);
  }

 private:
  class NotifyingPacketPort final : public io::PacketPort, private io::SocketObserver {
   public:
    NotifyingPacketPort(std::unique_ptr<io::PacketPort> port, const std::function<void()>& on_event)
        : port_(std::move(port)), on_event_(on_event) {}

    void set_observer(io::SocketObserver& observer) override {
      observer_ = &observer;
      port_->set_observer(*this);
    }
    std::size_t get_packet_bytes_max(const Endpoint& destination) override {
      return port_->get_packet_bytes_max(destination);
    }
    std::span<const io::ReceivedPacket> receive_packets() override {
      return port_->receive_packets();
    }
    MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override {
      return port_->start_packet(destination, bytes_max);
    }
    void queue_packet(std::size_t byte_count) override { port_->queue_packet(byte_count); }
    void flush_packets() override { port_->flush_packets(); }

   private:
    void on_readable() override {
      observer_->on_readable();
      on_event_();
    }

    const std::unique_ptr<io::PacketPort> port_;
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
