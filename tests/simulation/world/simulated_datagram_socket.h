#pragma once

#include <deque>
#include <vector>

#include "simulation/world/simulated_network.h"

namespace keel::simulation {

// UDP on a SimulatedNetwork. Each datagram has a latency of its own, so they are reordered, and a
// partition or a full receive buffer loses them.
class SimulatedDatagramSocket final : public io::DatagramSocket {
 public:
  SimulatedDatagramSocket(NetworkInterface& interface, const Endpoint& endpoint);
  ~SimulatedDatagramSocket() override;

  void set_observer(io::SocketObserver& observer) override { observer_ = &observer; }
  std::span<const io::ReceivedDatagram> receive(MutableBytes storage,
                                                std::size_t datagram_bytes_max) override;
  void send(const Endpoint& destination, Bytes header, Bytes payload) override;

  bool is_ready() const { return observer_ != nullptr && !queue_.empty(); }
  void notify_observer() { observer_->on_readable(); }

 private:
  struct Datagram {
    std::vector<std::byte> bytes;
    Endpoint source;
  };

  void enqueue(const Datagram& datagram);

  NetworkInterface& interface_;
  const Endpoint endpoint_;
  io::SocketObserver* observer_ = nullptr;
  std::deque<Datagram> queue_;
  std::size_t queued_bytes_ = 0;
  std::vector<io::ReceivedDatagram> received_;
};

}  // namespace keel::simulation
