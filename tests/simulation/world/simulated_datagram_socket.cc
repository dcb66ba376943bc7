#include "simulation/world/simulated_datagram_socket.h"

#include "common/base/assert.h"

namespace keel::simulation {

SimulatedDatagramSocket::SimulatedDatagramSocket(NetworkInterface& interface,
                                                 const Endpoint& endpoint)
    : interface_(interface), endpoint_(endpoint) {
  const bool is_port_free = interface_.network_.datagram_sockets_.emplace(endpoint, this).second;
  KEEL_ASSERT(is_port_free);
  interface_.datagram_sockets_.push_back(this);
}

SimulatedDatagramSocket::~SimulatedDatagramSocket() {
  interface_.network_.datagram_sockets_.erase(endpoint_);
  std::erase(interface_.datagram_sockets_, this);
}

std::span<const io::ReceivedDatagram> SimulatedDatagramSocket::receive(
    MutableBytes storage, std::size_t datagram_bytes_max) {
  received_.clear();
  for (; !storage.empty() && !queue_.empty(); storage = storage.subspan(datagram_bytes_max)) {
    const auto& [bytes, source] = queue_.front();
    KEEL_ASSERT(bytes.size() <= datagram_bytes_max);
    std::ranges::copy(bytes, storage.begin());
    received_.push_back({storage.first(bytes.size()), source});
    queued_bytes_ -= bytes.size();
    queue_.pop_front();
  }
  return received_;
}

void SimulatedDatagramSocket::send(const Endpoint& destination, Bytes header, Bytes payload) {
  SimulatedNetwork& network = interface_.network_;
  const NetworkOptions& options = network.options_;
  ++network.datagram_count_;
  const TimePoint send_time = network.occupy_link(header.size() + payload.size());
  if (network.random_.draw_chance(options.datagram_loss_probability)) return;
  if (options.throttled_link && options.throttled_link->drops_large_datagrams &&
      network.is_throttled(interface_.host_, SimulatedNetwork::get_host(destination),
                           header.size() + payload.size())) {
    return;
  }
  const auto datagram =
      std::make_shared<Datagram>(Datagram{{header.begin(), header.end()}, endpoint_});
  datagram->bytes.insert(datagram->bytes.end(), payload.begin(), payload.end());
  const auto deliver = [&network, destination, datagram] {
    const auto entry = network.datagram_sockets_.find(destination);
    if (entry != network.datagram_sockets_.end() &&
        network.is_reachable(SimulatedNetwork::get_host(datagram->source),
                             SimulatedNetwork::get_host(destination))) {
      entry->second->enqueue(*datagram);
    }
  };
  EventLoop& loop = network.loop_;
  loop.schedule(send_time - loop.get_time() + options.latency.draw(network.random_), deliver);
  if (network.random_.draw_chance(options.datagram_replay_probability))
    loop.schedule(
        network.random_.draw_duration({}, network.random_.draw_from<Duration>({200us, 5s})),
        deliver);
}

void SimulatedDatagramSocket::enqueue(const Datagram& datagram) {
  if (queued_bytes_ >= interface_.network_.options_.buffer_bytes) return;
  queue_.push_back(datagram);
  queued_bytes_ += datagram.bytes.size();
  interface_.may_be_ready_ = true;
}

}  // namespace keel::simulation
