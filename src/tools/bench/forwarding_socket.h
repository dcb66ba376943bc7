#pragma once

#include <memory>

#include "common/io/network.h"

namespace keel::bench {

// Forwards all calls to another socket, and that socket's events to its own observer.
class ForwardingSocket : public io::Socket, protected io::SocketObserver {
 public:
  explicit ForwardingSocket(std::unique_ptr<io::Socket> socket) : socket_(std::move(socket)) {}

  void set_observer(io::SocketObserver& observer) override {
    observer_ = &observer;
    socket_->set_observer(*this);
  }
  void set_read_interest(bool is_enabled) override { socket_->set_read_interest(is_enabled); }
  io::TransferResult receive(MutableBytes destination) override {
    return socket_->receive(destination);
  }
  io::TransferResult send(Bytes source) override { return socket_->send(source); }
  io::TransferResult send_segments(std::span<const io::Segment> segments) override {
    return socket_->send_segments(segments);
  }

 protected:
  void on_readable() override { observer_->on_readable(); }
  void on_writable() override { observer_->on_writable(); }

 private:
  std::unique_ptr<io::Socket> socket_;
  io::SocketObserver* observer_ = nullptr;
};

}  // namespace keel::bench
