// The part of SimulatedNetwork that carries UDP packets.

#include "simulation/world/simulated_network.h"
#include "simulation/world/simulated_packet_port.h"

namespace keel::simulation {

void SimulatedNetwork::send_packet(Packet packet) {
  ++datagram_count_;
  const TimePoint send_time = occupy_link(packet.bytes.size());
  if (is_lost(packet, options_.mtu_bytes, options_.datagram_loss_probability)) return;
  const HostId source = get_host(packet.source);
  if (options_.throttled_link && options_.throttled_link->drops_large_datagrams &&
      is_throttled(source, get_host(packet.destination), packet.bytes.size())) {
    return;
  }
  const std::optional<Duration> link_delay = cross_host_link(packet, source, Direction::kOutgoing);
  if (!link_delay) return;
  const auto forward = [this, shared = std::make_shared<const Packet>(std::move(packet))] {
    forward_packet(shared);
  };
  loop_.schedule(send_time - loop_.get_time() + *link_delay + options_.latency.draw(random_),
                 forward);
  if (random_.draw_chance(options_.datagram_replay_probability))
    loop_.schedule(random_.draw_duration({}, random_.draw_from<Duration>({200us, 5s})), forward);
}

bool SimulatedNetwork::is_lost(const Packet& packet, std::size_t mtu_bytes,
                               double loss_probability) {
  return packet.bytes.size() > io::get_payload_bytes_max(mtu_bytes, packet.destination) ||
         random_.draw_chance(loss_probability);
}

std::optional<Duration> SimulatedNetwork::cross_host_link(const Packet& packet, HostId host,
                                                          Direction direction) {
  const auto entry = host_links_.find(host);
  if (entry == host_links_.end()) return Duration::zero();
  const HostLink& link = entry->second.options;
  if (is_lost(packet, link.mtu_bytes, link.loss_probability)) return std::nullopt;
  if (link.bytes_per_second == 0) return link.delay;
  const TimePoint now = loop_.get_time();
  TimePoint& free_time = entry->second.free_times[static_cast<int>(direction)];
  if (free_time - now > link.queue_delay_max) return std::nullopt;
  free_time = std::max(free_time, now) + Duration{1s} * packet.bytes.size() / link.bytes_per_second;
  return free_time - now + link.delay;
}

void SimulatedNetwork::forward_packet(const std::shared_ptr<const Packet>& packet) {
  const HostId destination = get_host(packet->destination);
  const auto deliver = [this, packet, destination] {
    const auto entry = packet_ports_.find(packet->destination);
    if (entry != packet_ports_.end() && is_reachable(get_host(packet->source), destination))
      entry->second->deliver_packet(*packet);
  };
  const std::optional<Duration> delay = cross_host_link(*packet, destination, Direction::kIncoming);
  if (delay == Duration::zero()) {
    deliver();
  } else if (delay) {
    loop_.schedule(*delay, deliver);
  }
}

}  // namespace keel::simulation
