#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <vector>

#include "common/reactor/reactor.h"
#include "common/reactor/thread.h"
#include "common/xdp/xdp_port.h"
#include "simulation/world/simulated_network.h"
#include "support/run_until.h"
#include "unit/packets/veth_link.h"

namespace keel::test {

using Payload = std::vector<std::byte>;

inline Payload make_payload(std::size_t size_bytes, std::uint64_t seed) {
  Payload payload(size_bytes);
  simulation::Random{seed}.fill_bytes(payload);
  return payload;
}

// A port that receives only when it has been notified.
class Peer final : private io::SocketObserver {
 public:
  explicit Peer(std::unique_ptr<io::PacketPort> port) : port_(std::move(port)) {
    port_->set_observer(*this);
  }

  io::PacketPort& get_port() { return *port_; }

  void send_payloads(const Endpoint& destination, const std::vector<Payload>& payloads) {
    queue_payloads(destination, payloads);
    port_->flush_packets();
  }
  void queue_payloads(const Endpoint& destination, const std::vector<Payload>& payloads) {
    for (const Payload& payload : payloads) {
      const MutableBytes buffer = port_->start_packet(destination, io::PacketPort::kPacketBytesMax);
      std::memcpy(buffer.data(), payload.data(), payload.size());
      port_->queue_packet(payload.size());
    }
  }

  void receive_batch() {
    if (!std::exchange(is_readable_, false)) return;
    for (const io::ReceivedPacket& packet : port_->receive_packets()) {
      payloads.emplace_back(packet.bytes.begin(), packet.bytes.end());
      last_source = packet.source;
      std::ranges::fill(packet.bytes, std::byte{0});  // It must not affect another packet.
    }
  }

  std::vector<Payload> payloads;
  Endpoint last_source;

 private:
  void on_readable() override { is_readable_ = true; }

  const std::unique_ptr<io::PacketPort> port_;
  bool is_readable_ = false;
};

// A server's port and a client's port on two hosts.
class PortPair {
 public:
  virtual ~PortPair() = default;

  // Returns the next `count` payloads that `peer` receives, sorted.
  std::vector<Payload> receive_payloads(Peer& peer, std::size_t count) {
    std::vector<Payload> payloads = receive_unsorted_payloads(peer, count);
    std::ranges::sort(payloads);
    return payloads;
  }
  std::vector<Payload> receive_unsorted_payloads(Peer& peer, std::size_t count) {
    run_until([&] {
      peer.receive_batch();
      return peer.payloads.size() >= count;
    });
    return std::exchange(peer.payloads, {});
  }

  virtual Peer& get_server() = 0;
  virtual Peer& get_client() = 0;
  virtual void run_on_server_host(const std::function<void()>& function) { function(); }

  Endpoint server_endpoint;
  Endpoint client_endpoint;

 private:
  virtual void run_until(const std::function<bool()>& condition) = 0;
};

class SimulatedPortPair final : public PortPair {
 public:
  SimulatedPortPair(std::size_t mtu_bytes) {
    network.set_options({.mtu_bytes = mtu_bytes});
    server_endpoint = simulation::SimulatedNetwork::get_endpoint(kServerHost, 7000);
    client_endpoint = simulation::SimulatedNetwork::get_endpoint(kClientHost, 7001);
    server_.emplace(server_interface_.open_packet_port(server_endpoint));
    client_.emplace(client_interface_.open_packet_port(client_endpoint));
  }

  Peer& get_server() override { return *server_; }
  Peer& get_client() override { return *client_; }

  // Returns when the network is idle.
  std::size_t count_server_arrivals() {
    run_until([this] {
      server_->receive_batch();
      return false;
    });
    return std::exchange(server_->payloads, {}).size();
  }

  static constexpr simulation::HostId kServerHost{1};
  static constexpr simulation::HostId kClientHost{2};
  simulation::EventLoop loop{1};
  simulation::SimulatedNetwork network{loop, 1};

 private:
  void run_until(const std::function<bool()>& condition) override {
    do {
      server_interface_.poll(loop.get_time());
      client_interface_.poll(loop.get_time());
    } while (!condition() && loop.run_step());
  }

  simulation::NetworkInterface server_interface_{network, kServerHost};
  simulation::NetworkInterface client_interface_{network, kClientHost};
  std::optional<Peer> server_;
  std::optional<Peer> client_;
};

struct VethOptions {
  bool uses_xdp = true;  // On the server. The client always has a kernel socket.
  std::size_t mtu_bytes = 9000;
  bool is_ipv6 = false;
  bool is_spinning = false;
  bool has_transmitter = false;
};

class VethPortPair final : public PortPair {
 public:
  explicit VethPortPair(const VethOptions& options)
      : link(options.mtu_bytes, options.is_ipv6),
        reactor({.idle_spin = options.is_spinning ? 1h : 0s}),
        options_(options) {
    server_endpoint = link.server_endpoint;
    client_endpoint = link.client_endpoint;
    start_server();
    client_.emplace(open_kernel_port(link.client, client_endpoint));
  }

  Peer& get_server() override { return *server_; }
  Peer& get_client() override { return *client_; }

  void run_on_server_host(const std::function<void()>& function) override {
    link.server.run_function(function);
  }

  std::unique_ptr<io::PacketPort> open_kernel_port(const Host& host, const Endpoint& endpoint) {
    return host.run_function([&] { return reactor.open_packet_port(endpoint); });
  }

  void start_server() {
    server_.emplace(link.server.run_function([this] {
      if (!options_.uses_xdp)
        return reactor.listen_tcp(server_endpoint).listener->open_packet_port();
      const xdp::Interface interface = xdp::find_interface(server_endpoint);
      socket_.emplace(interface, 0);
      if (options_.has_transmitter) socket_->start_transmitter(reactor::get_allowed_cpus().back());
      program_.emplace(interface);
      return xdp::open_xdp_port(reactor.get_epoll(), *program_, *socket_, server_endpoint);
    }));
  }

  void stop_server() {
    server_.reset();
    program_.reset();
    socket_.reset();
  }

  const VethLink link;
  reactor::Reactor reactor;

 private:
  void run_until(const std::function<bool()>& condition) override {
    test::run_until(reactor, condition);
  }

  const VethOptions options_;
  std::optional<xdp::Socket> socket_;
  std::optional<xdp::Program> program_;
  std::optional<Peer> server_;
  std::optional<Peer> client_;
};

}  // namespace keel::test
