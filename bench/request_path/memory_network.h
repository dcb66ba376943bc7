#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "common/io/network.h"

// A network in the memory of one thread, without delay or loss. It tells endpoints apart by port.

namespace keel::request_path {

class MemorySocket final : public io::Socket {
 public:
  struct Pipe {
    std::vector<std::byte> bytes;
    io::SocketObserver* observer = nullptr;
  };

  MemorySocket(std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : input_(std::move(input)), output_(std::move(output)) {}
  ~MemorySocket() override { input_->observer = nullptr; }

  void set_observer(io::SocketObserver& observer) override {
    input_->observer = &observer;
    notify_reader(*input_);
  }
  void set_read_interest(bool /*is_enabled*/) override {}

  io::TransferResult receive(MutableBytes destination) override {
    std::vector<std::byte>& bytes = input_->bytes;
    const std::size_t byte_count = std::min(destination.size(), bytes.size());
    std::copy_n(bytes.begin(), byte_count, destination.begin());
    bytes.erase(bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(byte_count));
    notify_reader(*input_);
    return {byte_count};
  }

  io::TransferResult send(Bytes source) override {
    output_->bytes.insert(output_->bytes.end(), source.begin(), source.end());
    notify_reader(*output_);
    return {source.size()};
  }

 private:
  static void notify_reader(const Pipe& pipe) {
    if (pipe.observer != nullptr && !pipe.bytes.empty()) pipe.observer->on_readable();
  }

  const std::shared_ptr<Pipe> input_;
  const std::shared_ptr<Pipe> output_;
};

class MemoryListener;

struct MemoryPacket {
  Endpoint source;
  std::uint16_t destination_port = 0;
  std::size_t size_bytes = 0;
  std::array<std::byte, io::PacketPort::kPacketBytesMax> bytes;
};

// What the hosts share. It must outlive their sockets. A poll touches only these lists and the most
// recently used packets, which are in the cache, as they would be after the kernel's copy.
struct MemorySwitch {
  using PacketList = std::vector<std::unique_ptr<MemoryPacket>>;

  bool has_input(std::uint16_t port) const {
    const auto is_input = [&](const auto& packet) { return packet->destination_port == port; };
    return std::ranges::any_of(in_flight_packets, is_input) ||
           (reader != nullptr && is_input(delivered_packets.front()));
  }

  // Makes the packets for `port` the input of the next poll, and frees those of the last. If that
  // did not receive its input, they are in flight again.
  void deliver_packets(std::uint16_t port) {
    std::ranges::move(delivered_packets,
                      std::back_inserter(reader == nullptr ? free_packets : in_flight_packets));
    delivered_packets.clear();
    input.clear();
    for (auto& packet : in_flight_packets) {
      if (packet->destination_port != port) continue;
      input.push_back({MutableBytes{packet->bytes}.first(packet->size_bytes), packet->source});
      delivered_packets.push_back(std::move(packet));
    }
    std::erase(in_flight_packets, nullptr);
    reader = input.empty() ? nullptr : observers.at(port);
  }
  // Call it in the poll that follows deliver_packets.
  void notify_reader() const {
    if (reader != nullptr) reader->on_readable();
  }

  std::map<std::uint16_t, MemoryListener*> listeners;
  std::map<std::uint16_t, io::SocketObserver*> observers;
  std::uint16_t next_client_port = 10'000;
  PacketList free_packets;
  PacketList in_flight_packets;
  PacketList delivered_packets;
  std::vector<io::ReceivedPacket> input;
  io::SocketObserver* reader = nullptr;  // Null once it has received `input`.
  std::uint64_t packet_count = 0;
};

class MemoryPort final : public io::PacketPort {
 public:
  MemoryPort(MemorySwitch& network_switch, const Endpoint& endpoint)
      : switch_(network_switch), endpoint_(endpoint) {}

  void set_observer(io::SocketObserver& observer) override {
    switch_.observers[endpoint_.port] = &observer;
  }

  std::size_t get_packet_bytes_max(const Endpoint& /*destination*/) override {
    return kPacketBytesMax;
  }

  std::span<const io::ReceivedPacket> receive_packets() override {
    if (std::exchange(switch_.reader, nullptr) == nullptr) return {};
    return switch_.input;
  }

  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override {
    if (switch_.free_packets.empty())
      switch_.free_packets.push_back(std::make_unique<MemoryPacket>());
    MemoryPacket& packet = *switch_.free_packets.back();
    packet.source = endpoint_;
    packet.destination_port = destination.port;
    return MutableBytes{packet.bytes}.first(bytes_max);
  }
  void queue_packet(std::size_t byte_count) override {
    switch_.in_flight_packets.emplace_back(std::move(switch_.free_packets.back()))->size_bytes =
        byte_count;
    switch_.free_packets.pop_back();
    ++switch_.packet_count;
  }
  void flush_packets() override {}

 private:
  MemorySwitch& switch_;
  const Endpoint endpoint_;
};

inline Endpoint make_endpoint(std::uint16_t port) { return {kAnyIpv4Endpoint.address, port}; }

class MemoryListener final : public io::Listener {
 public:
  MemoryListener(MemorySwitch& network_switch, std::uint16_t port)
      : switch_(network_switch), port_(port) {
    switch_.listeners[port] = this;
  }

  void add_connection(std::unique_ptr<io::Socket> socket) { sockets_.push_back(std::move(socket)); }
  bool has_connection() const { return !sockets_.empty(); }
  void notify_observer() {
    if (has_connection()) observer_->on_readable();
  }

  void set_observer(io::SocketObserver& observer) override { observer_ = &observer; }
  std::unique_ptr<io::Socket> accept() override {
    if (sockets_.empty()) return nullptr;
    std::unique_ptr<io::Socket> socket = std::move(sockets_.front());
    sockets_.pop_front();
    return socket;
  }
  std::unique_ptr<io::PacketPort> open_packet_port() override {
    return std::make_unique<MemoryPort>(switch_, make_endpoint(port_));
  }

 private:
  MemorySwitch& switch_;
  const std::uint16_t port_;
  io::SocketObserver* observer_ = nullptr;
  std::deque<std::unique_ptr<io::Socket>> sockets_;
};

// The network of one core, which opens at most one port.
class MemoryNetwork final : public io::Network {
 public:
  explicit MemoryNetwork(MemorySwitch& network_switch)
      : switch_(network_switch), port_(switch_.next_client_port++) {}

  std::uint16_t get_port() const { return port_; }

  std::unique_ptr<io::Socket> connect(const Endpoint& endpoint) override {
    const auto requests = std::make_shared<MemorySocket::Pipe>();
    const auto replies = std::make_shared<MemorySocket::Pipe>();
    switch_.listeners.at(endpoint.port)
        ->add_connection(std::make_unique<MemorySocket>(requests, replies));
    return std::make_unique<MemorySocket>(replies, requests);
  }
  std::unique_ptr<io::PacketPort> open_packet_port(const Endpoint& /*endpoint*/) override {
    return std::make_unique<MemoryPort>(switch_, make_endpoint(port_));
  }

 private:
  MemorySwitch& switch_;
  const std::uint16_t port_;
};

}  // namespace keel::request_path
