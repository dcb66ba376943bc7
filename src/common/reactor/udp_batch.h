#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>

#include "common/base/bytes.h"
#include "common/base/endpoint.h"

namespace keel::reactor {

// The only control message in use: UDP_SEGMENT with 16 bits, or UDP_GRO with an int.
struct alignas(cmsghdr) SegmentSizeMessage {
  std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes;
};

// The packets of one sendmmsg. With GSO, each of its messages has several. See io::PacketPort for
// the functions that add a packet.
class UdpBatch {
 public:
  std::size_t get_byte_count() const { return queued_bytes_; }
  bool has_space(std::size_t bytes_max) const {
    return output_count_ < outputs_.size() && queued_bytes_ + bytes_max <= kBufferBytes;
  }

  // Requires has_space(bytes_max).
  MutableBytes start_packet(const Endpoint& destination, std::size_t bytes_max) {
    destination_ = destination;
    return {&buffer_[queued_bytes_], bytes_max};
  }
  void queue_packet(std::size_t byte_count);
  // Sends the packets on a UDP socket, and empties the batch. Those that fail are lost.
  void send(int descriptor);

 private:
  static constexpr std::size_t kBufferBytes = 128 << 10;
  static constexpr std::size_t kSendMessageCountMax = 32;

  struct Output {
    bool has_segments() const { return buffer.iov_len > segment_bytes; }

    iovec buffer;
    Endpoint destination;
    std::uint16_t segment_bytes;  // Of each packet but the last, which may be shorter.
  };

  bool can_append(const Output& output, std::size_t byte_count) const;
  static void send_together(int descriptor, std::span<Output> outputs);
  static void send_separately(int descriptor, const Output& output);

  // Only the pages that traffic has needed are resident.
  const std::unique_ptr<std::byte[]> buffer_ =
      std::make_unique_for_overwrite<std::byte[]>(kBufferBytes);
  Endpoint destination_;  // Of the packet that start_packet has started.
  std::size_t queued_bytes_ = 0;
  std::size_t output_count_ = 0;
  std::array<Output, kSendMessageCountMax> outputs_{};
};

}  // namespace keel::reactor
