#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "simulation/world/simulated_network.h"

// The internals of SimulatedNetwork.

namespace keel::simulation {

// Both ends of a TCP connection. End 0 connected and end 1 listened.
struct SimulatedConnection : std::enable_shared_from_this<SimulatedConnection> {
  enum class SegmentKind : std::uint8_t { kOpen, kOpenReply, kData, kEnd, kReset };

  struct Segment {
    TimePoint arrival_time;
    SegmentKind kind = SegmentKind::kData;
    std::size_t byte_count = 0;
  };

  struct End {
    HostId host{};
    NetworkInterface* interface = nullptr;  // Null unless a socket exists.
    bool is_closed = false;
    bool is_connected = false;
    bool has_stream_ended = false;
    bool is_reset = false;
    // Inbound bytes: [read_offset, arrived_offset) are readable, and the rest is in `segments`.
    std::vector<std::byte> bytes;
    std::size_t read_offset = 0;
    std::size_t arrived_offset = 0;
    std::deque<Segment> segments;

    void signal_readiness() const {
      if (interface != nullptr) interface->may_be_ready_ = true;
    }
  };

  SimulatedConnection(SimulatedNetwork& owner, HostId source, const Endpoint& destination);

  void send_segment(int receiver_index, SegmentKind kind, std::size_t byte_count = 0);
  void schedule_delivery(int receiver_index, TimePoint time);
  void deliver_segments(int receiver_index);
  void receive_segment(int receiver_index, const Segment& segment);
  void close_end(int end_index, bool is_peer_notified);
  std::size_t get_send_capacity(int sender_index) const;

  SimulatedNetwork& network;
  Endpoint endpoint;
  std::array<End, 2> ends;
};

class SimulatedSocket final : public io::Socket {
 public:
  SimulatedSocket(NetworkInterface& interface, std::shared_ptr<SimulatedConnection> connection,
                  int end_index);
  ~SimulatedSocket() override;

  void set_observer(io::SocketObserver& observer) override;
  void set_read_interest(bool is_enabled) override;
  io::TransferResult receive(MutableBytes destination) override;
  io::TransferResult send(Bytes source) override;

  bool is_ready() const { return observer_ != nullptr && (is_readable() || is_writable()); }
  void notify_observer();

 private:
  bool is_readable() const;
  bool is_writable() const;

  std::shared_ptr<SimulatedConnection> connection_;
  int end_index_;
  SimulatedConnection::End& end_;
  io::SocketObserver* observer_ = nullptr;
  bool has_read_interest_ = true;
  bool has_write_interest_ = false;
};

class SimulatedListener final : public io::Listener {
 public:
  SimulatedListener(NetworkInterface& interface, const Endpoint& endpoint);
  ~SimulatedListener() override;

  void set_observer(io::SocketObserver& observer) override;
  std::unique_ptr<io::Socket> accept() override;
  std::unique_ptr<io::PacketPort> open_packet_port() override {
    return interface_.open_packet_port(endpoint_);
  }

  void enqueue_connection(std::shared_ptr<SimulatedConnection> connection);
  bool is_ready() const { return observer_ != nullptr && !backlog_.empty(); }
  void notify_observer() { observer_->on_readable(); }

 private:
  NetworkInterface& interface_;
  Endpoint endpoint_;
  io::SocketObserver* observer_ = nullptr;
  std::deque<std::shared_ptr<SimulatedConnection>> backlog_;
};

}  // namespace keel::simulation
