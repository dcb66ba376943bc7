#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/base/buffer_pool.h"
#include "common/base/bytes.h"
#include "common/base/endpoint.h"
#include "common/io/packet_port.h"
#include "common/io/socket_observer.h"

namespace keel::io {

struct TransferResult {
  std::size_t byte_count = 0;  // Zero if the call would block.
  bool is_closed = false;      // The stream ended, was reset, or never connected.
};

// A part of a stream's output.
struct Segment {
  Bytes bytes;
};

inline std::size_t count_bytes(std::span<const Segment> segments) {
  std::size_t byte_count = 0;
  for (const Segment& segment : segments) byte_count += segment.bytes.size();
  return byte_count;
}

// A non-blocking byte stream. Destroying it closes it.
class Socket {
 public:
  static constexpr std::size_t kSegmentCountMax = 256;

  virtual ~Socket() = default;

  // Starts notifications. `observer` must outlive the socket.
  virtual void set_observer(SocketObserver& observer) = 0;
  // Suspends or resumes on_readable, for backpressure. It is enabled initially.
  virtual void set_read_interest(bool is_enabled) = 0;

  virtual TransferResult receive(MutableBytes destination) = 0;
  virtual TransferResult send(Bytes source) = 0;
  // Equals one send() of the concatenation of at most kSegmentCountMax `segments`.
  virtual TransferResult send_segments(std::span<const Segment> segments) {
    std::vector<std::byte> bytes;
    for (const Segment& segment : segments)
      bytes.insert(bytes.end(), segment.bytes.begin(), segment.bytes.end());
    return send(bytes);
  }

  // Returns whether the peer is known to have closed both directions, whatever input is unread.
  virtual bool has_hung_up() const { return false; }
};

class Listener {
 public:
  virtual ~Listener() = default;

  // Starts notifications. `observer` must outlive the listener.
  virtual void set_observer(SocketObserver& observer) = 0;
  // Returns null if no connection is pending.
  virtual std::unique_ptr<Socket> accept() = 0;
  // Returns a UDP port with the listener's address and port, or null if there can be none.
  virtual std::unique_ptr<PacketPort> open_packet_port() { return nullptr; }
};

class Network {
 public:
  virtual ~Network() = default;

  // Starts to connect and never returns null. A failure makes the socket readable and closed.
  virtual std::unique_ptr<Socket> connect(const Endpoint& endpoint) = 0;
  // Returns null if no socket can be bound to `endpoint`.
  virtual std::unique_ptr<PacketPort> open_packet_port(const Endpoint& endpoint) = 0;
};

}  // namespace keel::io
