#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/base/intrusive_list.h"
#include "common/base/timer_queue.h"
#include "common/io/network.h"

namespace keel::rpc {

// Carries packets over TCP, each after its size in 16 bits, for paths that block UDP. Like any
// PacketPort it may lose packets: those of a stream that breaks, or whose output is full.
class StreamPort final : public io::PacketPort, private io::SocketObserver {
 public:
  static constexpr std::size_t kStreamCountMax = 1 << 14;
  // The limits of the unsent bytes of one stream, and of all.
  static constexpr std::size_t kStreamOutputBytesMax = 4 << 20;
  static constexpr std::size_t kOutputBytesMax = 64 << 20;

  // A client's port connects to each destination that it has no stream to.
  StreamPort(const TimerQueue& timers, io::Network& network);
  // A server's port gives each accepted stream a source endpoint that no host has.
  StreamPort(const TimerQueue& timers, std::unique_ptr<io::Listener> listener);

  bool has_streams() const { return !streams_.empty(); }
  // Connects to `destination`, unless there is a stream to it. Only a client's port can.
  void open_stream(const Endpoint& destination);
  // Closes the streams that have received nothing for kIdleTimeout.
  void close_idle_streams();

  void set_observer(io::SocketObserver& observer) override { observer_ = &observer; }
  std::size_t get_packet_bytes_max(const Endpoint& /*destination*/) override {
    return kPacketBytesMax;
  }
  std::span<const io::ReceivedPacket> receive_packets() override;
  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) override;
  void queue_packet(std::size_t byte_count) override;
  void flush_packets() override;

  // receive_packets calls it for a stream that could not connect, or that its peer has ended.
  std::function<void(const Endpoint& peer)> on_stream_end = [](const Endpoint&) {};

 private:
  struct ReadyTag;
  struct OutputTag;
  struct IdleTag;

  struct Stream final : io::SocketObserver,
                        ListNode<ReadyTag>,
                        ListNode<OutputTag>,
                        ListNode<IdleTag> {
    Stream(StreamPort& owner, const Endpoint& peer_endpoint) : port(owner), peer(peer_endpoint) {}

    void on_readable() override { port.mark_ready(*this); }
    void on_writable() override;

    StreamPort& port;
    const Endpoint peer;
    std::unique_ptr<io::Socket> socket;
    TimePoint receive_time;
    std::vector<std::byte> partial_packet;
    std::vector<std::byte> output;
    bool is_socket_full = false;
  };

  void on_readable() override;  // Of the listener.
  void mark_ready(Stream& stream);
  void accept_stream();
  Stream& add_stream(const Endpoint& peer, std::unique_ptr<io::Socket> socket);
  void close_stream(Stream& stream);
  // Returns false if the stream has ended or is malformed.
  bool read_stream(Stream& stream);

  const TimerQueue& timers_;
  io::Network* const network_ = nullptr;
  const std::unique_ptr<io::Listener> listener_;
  io::SocketObserver* observer_ = nullptr;
  bool has_pending_stream_ = false;
  std::uint64_t accepted_count_ = 0;
  std::map<Endpoint, Stream> streams_;
  IntrusiveList<Stream, ReadyTag> ready_streams_;
  IntrusiveList<Stream, OutputTag> unflushed_streams_;
  IntrusiveList<Stream, IdleTag> streams_by_receive_time_;
  std::size_t output_bytes_ = 0;
  // Both buffers stay empty until they are needed.
  std::vector<std::byte> receive_buffer_;
  std::vector<io::ReceivedPacket> received_packets_;
  std::vector<std::byte> started_packet_;
  Endpoint destination_;
};

}  // namespace keel::rpc
