#pragma once

#include <functional>
#include <memory>

#include "data_plane/transport/connection.h"
#include "simulation/world/simulated_network.h"

namespace keel::fuzz {

// A simulated host whose sockets carry frames.
class FrameHost {
 public:
  FrameHost(simulation::EventLoop& loop, simulation::SimulatedNetwork& network,
            simulation::HostId host_id)
      : interface(network, host_id), process_(loop) {
    process_.add_poller(interface);
    process_.add_poller(scheduler);
  }

  simulation::NetworkInterface interface;
  qos::CoreScheduler scheduler;
  transport::ConnectionContext connections{scheduler};

 private:
  simulation::Process process_;
};

// A connection that can also send bytes that are not a frame.
class FrameStream final : public transport::Connection {
 public:
  using FrameHandler = std::function<void(const wire::Frame&)>;

  FrameStream(FrameHost& host, std::unique_ptr<io::Socket> socket, FrameHandler handle_frame)
      : Connection(host.connections, SIZE_MAX),
        socket_(socket.get()),
        handle_frame_(std::move(handle_frame)) {
    attach_socket(std::move(socket));
  }

  using Connection::disconnect;
  using Connection::has_socket;

  // The bytes overtake the frames that are not yet flushed.
  void send_raw(Bytes bytes) {
    if (has_socket() && !bytes.empty()) socket_->send(bytes);
  }

  std::function<void()> handle_disconnect;

 private:
  bool on_frame(const wire::Frame& frame) override {
    handle_frame_(frame);
    return true;
  }
  void on_disconnect() override {
    if (handle_disconnect) handle_disconnect();
  }

  io::Socket* socket_;
  FrameHandler handle_frame_;
};

}  // namespace keel::fuzz
