#include "simulation/world/simulated_network.h"

#include <algorithm>

#include "common/base/ids.h"
#include "simulation/world/simulated_connection.h"
#include "simulation/world/simulated_packet_port.h"

namespace keel::simulation {

SimulatedNetwork::SimulatedNetwork(EventLoop& loop, std::uint64_t seed,
                                   const NetworkOptions& options)
    : loop_(loop), random_(seed), options_(options) {}

Endpoint SimulatedNetwork::get_endpoint(HostId host, std::uint16_t port) {
  Endpoint endpoint{.address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0}, .port = port};
  endpoint.address[14] = to_integer(host) >> 8;
  endpoint.address[15] = to_integer(host);
  return endpoint;
}

HostId SimulatedNetwork::get_host(const Endpoint& endpoint) {
  return static_cast<HostId>(endpoint.address[14] << 8 | endpoint.address[15]);
}

void SimulatedNetwork::block_link(HostId source, HostId destination) {
  blocked_links_.emplace(source, destination);
}

void SimulatedNetwork::unblock_link(HostId source, HostId destination) {
  blocked_links_.extract({source, destination});
  resume_deliveries();
}

bool SimulatedNetwork::is_reachable(HostId source, HostId destination) const {
  return !blocked_links_.contains({source, destination}) && !unpowered_hosts_.contains(destination);
}

void SimulatedNetwork::power_off(HostId host) {
  unpowered_hosts_.insert(host);
  for (const auto& connection : std::vector{connections_}) {
    for (int end_index = 0; end_index < 2; ++end_index) {
      if (connection->ends[end_index].host != host) continue;
      // Nothing retransmits what has not arrived. Without its kOpen, the peer's end never exists.
      SimulatedConnection::End& peer = connection->ends[1 - end_index];
      peer.segments.clear();
      connection->close_end(end_index, false);
      if (peer.is_connected) continue;
      if (end_index == 0) {
        connection->close_end(1, false);
      } else {
        // The peer retransmits its kOpen until the host answers.
        connection->send_segment(1, SimulatedConnection::SegmentKind::kOpen);
      }
    }
  }
}

void SimulatedNetwork::power_on(HostId host) {
  unpowered_hosts_.erase(host);
  resume_deliveries();
}

void SimulatedNetwork::reset_connections(HostId host, double probability) {
  for (const NetworkInterface* const interface : interfaces_) {
    if (interface->host_ == host && interface->handle_reset && random_.draw_chance(probability))
      interface->handle_reset();
  }
  for (const auto& connection : connections_) {
    const bool is_involved = connection->ends[0].host == host || connection->ends[1].host == host;
    if (!is_involved || !random_.draw_chance(probability)) continue;
    for (SimulatedConnection::End& end : connection->ends) {
      end.is_reset = true;
      end.signal_readiness();
    }
  }
}

TimePoint SimulatedNetwork::occupy_link(std::size_t byte_count) {
  ++segment_count_;
  if (options_.link_bytes_per_second == 0) return loop_.get_time();
  const Duration transfer_time = Duration{1s} * byte_count / options_.link_bytes_per_second;
  link_free_time_ = std::max(link_free_time_, loop_.get_time()) + transfer_time;
  return link_free_time_;
}

bool SimulatedNetwork::is_throttled(HostId source, HostId destination,
                                    std::size_t byte_count) const {
  const std::optional<ThrottledLink>& link = options_.throttled_link;
  return link && (link->host == source || link->host == destination) &&
         byte_count > ThrottledLink::kPacketBytesMax;
}

void SimulatedNetwork::resume_deliveries() {
  for (const auto& connection : connections_) {
    for (int end_index = 0; end_index < 2; ++end_index) {
      const SimulatedConnection::End& end = connection->ends[end_index];
      if (end.segments.empty() || !is_reachable(connection->ends[1 - end_index].host, end.host)) {
        continue;
      }
      const Duration delay = random_.draw_duration({}, options_.retransmission_delay_max);
      connection->schedule_delivery(end_index, loop_.get_time() + delay);
    }
  }
}

NetworkInterface::NetworkInterface(SimulatedNetwork& network, HostId host)
    : network_(network), host_(host) {
  network.interfaces_.push_back(this);
}

NetworkInterface::~NetworkInterface() { std::erase(network_.interfaces_, this); }

std::unique_ptr<io::Socket> NetworkInterface::connect(const Endpoint& endpoint) {
  auto connection = std::make_shared<SimulatedConnection>(network_, host_, endpoint);
  network_.connections_.push_back(connection);
  connection->send_segment(1, SimulatedConnection::SegmentKind::kOpen);
  return std::make_unique<SimulatedSocket>(*this, std::move(connection), 0);
}

std::unique_ptr<io::PacketPort> NetworkInterface::open_packet_port(const Endpoint& endpoint) {
  constexpr std::uint16_t kFirstEphemeralPort = 32768;
  Endpoint local = SimulatedNetwork::get_endpoint(host_, endpoint.port);
  if (endpoint.port == 0) {
    local.port = kFirstEphemeralPort;
    while (network_.packet_ports_.contains(local)) ++local.port;
  }
  return std::make_unique<SimulatedPacketPort>(*this, local);
}

std::unique_ptr<io::Listener> NetworkInterface::listen(std::uint16_t port) {
  return std::make_unique<SimulatedListener>(*this, SimulatedNetwork::get_endpoint(host_, port));
}

bool NetworkInterface::poll(TimePoint /*now*/) {
  if (get_next_deadline() == kNever) return false;
  for (SimulatedListener* listener : listeners_) {
    if (listener->is_ready()) listener->notify_observer();
  }
  for (SimulatedSocket* socket : sockets_) {
    if (socket->is_ready()) socket->notify_observer();
  }
  for (SimulatedPacketPort* port : packet_ports_) {
    if (port->is_ready()) port->notify_observer();
  }
  return true;
}

TimePoint NetworkInterface::get_next_deadline() const {
  may_be_ready_ =
      may_be_ready_ && (std::ranges::any_of(sockets_, &SimulatedSocket::is_ready) ||
                        std::ranges::any_of(packet_ports_, &SimulatedPacketPort::is_ready) ||
                        std::ranges::any_of(listeners_, &SimulatedListener::is_ready));
  return may_be_ready_ ? kImmediately : kNever;
}

}  // namespace keel::simulation
