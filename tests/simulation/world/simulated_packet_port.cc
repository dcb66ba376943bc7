#include "simulation/world/simulated_packet_port.h"

#include "common/base/assert.h"

namespace keel::simulation {

SimulatedPacketPort::SimulatedPacketPort(NetworkInterface& interface, const Endpoint& endpoint)
    : interface_(interface), endpoint_(endpoint) {
  const bool is_port_free = interface_.network_.packet_ports_.emplace(endpoint, this).second;
  KEEL_ASSERT(is_port_free);
  interface_.packet_ports_.push_back(this);
}

SimulatedPacketPort::~SimulatedPacketPort() {
  interface_.network_.packet_ports_.erase(endpoint_);
  std::erase(interface_.packet_ports_, this);
}

std::size_t SimulatedPacketPort::get_packet_bytes_max(const Endpoint& destination) {
  return io::get_payload_bytes_max(interface_.network_.options_.mtu_bytes, destination);
}

std::span<const io::ReceivedPacket> SimulatedPacketPort::receive_packets() {
  lent_packets_.clear();
  batch_.clear();
  for (; lent_packets_.size() < kBatchPacketCount && !input_.empty(); input_.pop_front()) {
    input_bytes_ -= input_.front().bytes.size();
    lent_packets_.push_back(std::move(input_.front()));
  }
  for (Packet& packet : lent_packets_) batch_.push_back({packet.bytes, packet.source});
  return batch_;
}

MutableBytes SimulatedPacketPort::start_packet(const Endpoint& destination, std::size_t bytes_max) {
  KEEL_ASSERT(bytes_max <= kPacketBytesMax);
  // The real ports do not clear their buffers either.
  started_packet_ = {endpoint_, destination, std::vector(bytes_max, std::byte{0xa5})};
  return started_packet_->bytes;
}

void SimulatedPacketPort::queue_packet(std::size_t byte_count) {
  KEEL_ASSERT(started_packet_ && byte_count > 0 && byte_count <= started_packet_->bytes.size());
  started_packet_->bytes.resize(byte_count);
  output_.push_back(*std::exchange(started_packet_, {}));
}

void SimulatedPacketPort::flush_packets() {
  started_packet_.reset();
  for (Packet& packet : std::exchange(output_, {})) {
    if (interface_.network_.unpowered_hosts_.contains(interface_.host_)) continue;
    if (interface_.network_.packet_filter_ && !interface_.network_.packet_filter_(packet)) continue;
    interface_.network_.send_packet(std::move(packet));
  }
}

void SimulatedPacketPort::deliver_packet(const Packet& packet) {
  if (packet.bytes.empty() || input_bytes_ >= interface_.network_.options_.buffer_bytes) return;
  input_.push_back(packet);
  input_bytes_ += packet.bytes.size();
  interface_.may_be_ready_ = true;
}

}  // namespace keel::simulation
