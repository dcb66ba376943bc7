#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <deque>
#include <initializer_list>
#include <vector>

#include "common/io/network.h"
#include "data_plane/wire/datagram.h"

namespace keel::transport {

using Segments = std::span<const Bytes>;

// The frames that a connection has yet to send, and those that it may have to send again.
//
// Frames are numbered, and the receiver takes them in order from the stream and from datagrams. The
// stream resumes with the first datagram that is not acknowledged, so it never waits for one.
class OutputQueue {
 public:
  // Copies the frame, and fills in its sizes, numbers and checksum.
  void add_frame(const wire::FrameHeader& header, std::initializer_list<Bytes> body, Segments data,
                 std::uint64_t received_frame_count);
  // Likewise, but shares `data` instead of copying it, unless a datagram may carry the frame.
  void add_buffer_frame(const wire::FrameHeader& header, std::initializer_list<Bytes> body,
                        const Buffer& data, std::uint64_t received_frame_count);
  // Returns false if the peer acknowledges a frame that it cannot have.
  [[nodiscard]] bool record_acknowledgment(std::uint32_t frame_count);

  std::size_t get_unsent_bytes() const { return get_size_bytes() - datagram_bytes_; }
  std::uint64_t get_frame_count() const { return frame_count_; }
  std::uint64_t get_unsent_frame_count() const { return frame_count_ - sent_frame_count_; }

  struct Datagram {
    wire::DatagramHeader header;
    Bytes frames;  // Valid until the next change of the queue.
  };
  bool fits_datagram() const { return fits_datagram_with(0); }
  // Requires fits_datagram(). Returns all unsent frames.
  Datagram take_datagram();
  // Returns as many sent frames from `frame_index` on as fit, or none unless that one went in a
  // datagram and is unacknowledged.
  Datagram get_repeated_datagram(std::uint64_t frame_index) const;
  wire::DatagramHeader make_header(wire::DatagramKind kind, std::uint64_t frame_index) const;

  // Commits all frames to the stream, and returns the number of their bytes that it has not taken.
  std::size_t commit_stream();
  // Returns the first `byte_count` of those bytes, which are valid until the next change of the
  // queue. `byte_count` must not exceed kPeekBytesMax.
  using StreamSegments = boost::container::static_vector<io::Segment, io::Socket::kSegmentCountMax>;
  static constexpr std::size_t kPeekBytesMax = (io::Socket::kSegmentCountMax / 2 - 2) * kBlockBytes;
  StreamSegments peek_stream(std::size_t byte_count) const;
  void consume_stream(std::size_t byte_count);

 private:
  // The unacknowledged datagrams of a connection stay below TCP's initial window at an MTU of
  // 9,000, so they need no congestion control. More traffic than this also fills TCP's packets.
  static constexpr std::size_t kWindowBytes = 48 << 10;

  // The data of a frame that is not in bytes_.
  struct SharedData {
    std::uint64_t position;  // It precedes the byte of bytes_ at index position - erased_bytes_.
    Bytes unsent;
    Buffer buffer;
  };

  std::size_t get_size_bytes() const { return bytes_.size() - begin_ + shared_bytes_; }
  void append_bytes(Bytes bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }
  void append_header_and_body(wire::FrameHeader header, std::initializer_list<Bytes> body,
                              std::size_t data_bytes, std::uint64_t received_frame_count);
  bool fits_datagram_with(std::size_t added_bytes) const;
  std::uint64_t get_first_datagram_index() const {
    return std::max(acknowledged_frame_count_, stream_frame_count_);
  }
  // `offset_bytes` counts from begin_.
  std::size_t get_frame_bytes(std::size_t offset_bytes) const;
  // Returns the bytes of the unacknowledged datagrams' frames before `frame_index`.
  std::size_t count_datagram_bytes(std::uint64_t frame_index) const;
  void discard_bytes(std::size_t byte_count);

  // From begin_ on: either stream_bytes_ or datagram_bytes_, and then the frames of neither.
  std::vector<std::byte> bytes_;
  std::size_t begin_ = 0;
  std::uint64_t erased_bytes_ = 0;
  std::deque<SharedData> shared_data_;  // Never of a datagram.
  std::size_t shared_bytes_ = 0;
  std::size_t stream_bytes_ = 0;
  std::size_t datagram_bytes_ = 0;

  std::uint64_t frame_count_ = 0;
  std::uint64_t sent_frame_count_ = 0;
  std::uint64_t stream_frame_count_ = 0;  // Up to the last frame that is committed to the stream.
  std::uint64_t acknowledged_frame_count_ = 0;
};

// Returns the value of FrameHeader::checksum.
std::uint32_t compute_frame_checksum(Bytes header_and_body);

}  // namespace keel::transport
