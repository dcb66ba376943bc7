#pragma once

#include <deque>
#include <vector>

#include "simulation/world/simulated_network.h"

namespace keel::simulation {

// UDP on a SimulatedNetwork. Packets leave only at flush_packets, so that a missing call shows. A
// full receive buffer loses them.
class SimulatedPacketPort final : public io::PacketPort {
 public:
  SimulatedPacketPort(NetworkInterface& interface, const Endpoint& endpoint);
  ~SimulatedPacketPort() override;

  void set_observer(io::SocketObserver& observer) override { observer_ = &observer; }
  std::size_t get_packet_bytes_max(const Endpoint& destination) override;
  std::span<const io::ReceivedPacket> receive_packets() override;
  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override;
  void queue_packet(std::size_t byte_count) override;
  void flush_packets() override;

  bool is_ready() const { return observer_ != nullptr && !input_.empty(); }
  void notify_observer() { observer_->on_readable(); }
  void deliver_packet(const Packet& packet);

 private:
  NetworkInterface& interface_;
  const Endpoint endpoint_;
  io::SocketObserver* observer_ = nullptr;
  std::deque<Packet> input_;
  std::size_t input_bytes_ = 0;
  std::vector<Packet> lent_packets_;
  std::vector<io::ReceivedPacket> batch_;
  std::optional<Packet> started_packet_;
  std::vector<Packet> output_;
};

}  // namespace keel::simulation
