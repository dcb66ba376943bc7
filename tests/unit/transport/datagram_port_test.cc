#include "data_plane/transport/datagram_port.h"

#include <gtest/gtest.h>

#include <vector>

namespace keel::transport {
namespace {

struct FakeSocket final : io::PacketPort {
  void set_observer(io::SocketObserver& new_observer) override { observer = &new_observer; }
  std::size_t get_packet_bytes_max(const Endpoint& /*destination*/) override {
    return kPacketBytesMax;
  }
  std::span<const io::ReceivedPacket> receive_packets() override { return {&input, 1}; }
  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override {
    destination_ports.push_back(destination.port);
    output.resize(bytes_max);
    return output;
  }
  void queue_packet(std::size_t /*byte_count*/) override {}
  void flush_packets() override {}

  io::SocketObserver* observer = nullptr;
  io::ReceivedPacket input;
  std::vector<std::byte> output;
  std::vector<int> destination_ports;
};

struct IdleReceiver final : DatagramPort::Receiver {
  void on_datagram(const wire::DatagramHeader& /*header*/, Bytes /*payload*/) override {}
};

TEST(DatagramPortTest, OnlyNewFramesRedirectTheRepliesOfAShard) {
  qos::CoreScheduler scheduler;
  auto owned_socket = std::make_unique<FakeSocket>();
  FakeSocket& socket = *owned_socket;
  DatagramPort port{scheduler, std::move(owned_socket), wire::Sender::kShard};
  IdleReceiver receiver;
  DatagramPort::Route route{port, receiver, {}, {}};

  // Returns the destinations of the echo, if there is one, and of a reply.
  const auto receive_and_reply = [&](wire::DatagramHeader header, std::uint16_t source_port) {
    header.sender = wire::Sender::kClient;
    socket.input = {std::as_writable_bytes(std::span{&header, 1}), {.port = source_port}};
    socket.observer->on_readable();
    scheduler.run_jobs();
    route.send({});
    return std::exchange(socket.destination_ports, {});
  };
  EXPECT_EQ(receive_and_reply({.sent_frame_count = 1}, 1000), std::vector{1000});
  EXPECT_EQ(receive_and_reply({.sent_frame_count = 1}, 2000), std::vector{1000});
  EXPECT_EQ(receive_and_reply({.kind = wire::DatagramKind::kProbe}, 2000),
            (std::vector{2000, 1000}));
  EXPECT_EQ(receive_and_reply({.sent_frame_count = 2}, 2000), std::vector{2000});
}

}  // namespace
}  // namespace keel::transport
