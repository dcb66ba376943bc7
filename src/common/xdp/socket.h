#pragma once

#include <xdp/xsk.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/io/packet_port.h"
#include "common/xdp/interface.h"
#include "common/xdp/transmitter.h"

namespace keel::xdp {

// An AF_XDP socket on one queue of an interface, with its own memory (UMEM). It moves Ethernet
// frames, each contiguous in memory. It uses zero-copy mode if the driver has it. One thread at a
// time may use it.
class Socket {
 public:
  static constexpr std::size_t kBatchFrameCount = io::PacketPort::kBatchPacketCount;
  static constexpr std::size_t kFrameBytesMax = kIpv6HeadersBytes + io::PacketPort::kPacketBytesMax;

  // Waits a few seconds while the queue is in use, because the kernel releases the socket of a
  // killed process late. Throws Error.
  Socket(const Interface& interface, unsigned queue_index);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;

  int get_descriptor() const { return descriptor_; }
  unsigned get_queue_index() const { return queue_index_; }
  bool is_zero_copy() const;

  // Returns whether frames wait. It makes a system call only if the driver asks for one.
  bool poll_input();
  // The result is valid until the next call. A frame that exceeds kFrameBytesMax may be empty.
  // Other frames overtake those whose payload, which follows `headers_bytes`, is deferrable.
  std::span<const MutableBytes> receive_frames(std::size_t headers_bytes);

  // Lends a buffer of `bytes_max` <= kFrameBytesMax bytes until the next call. It is empty if the
  // send queue is full.
  MutableBytes start_frame(std::size_t bytes_max);
  // `frame` is a prefix of the last result of start_frame.
  void queue_frame(Bytes frame);
  void flush_frames();

  // From now on, flush_frames leaves the system call to a Transmitter on `cpu`. Throws Error.
  void start_transmitter(unsigned cpu) { transmitter_.emplace(send_ring_, descriptor_, cpu); }

 private:
  static constexpr std::size_t kChunkBytes = 4096;  // The largest that needs no huge pages.
  // They hold one write of each of 1,000 clients.
  static constexpr std::size_t kReceiveChunkCount = 2048;
  static constexpr std::size_t kFrameCountMax = 2 * kBatchFrameCount;  // With deferred ones.
  // A send slot holds one frame, in consecutive chunks.
  static constexpr std::size_t kSlotChunkCount = 3;
  static constexpr std::size_t kSlotBytes = kSlotChunkCount * kChunkBytes;
  static constexpr std::size_t kSlotCount = 512;
  static constexpr std::size_t kSendRingSize = 2048;
  static constexpr std::size_t kFirstSlotOffset = kReceiveChunkCount * kChunkBytes;
  static constexpr std::size_t kMemoryBytes = kFirstSlotOffset + kSlotCount * kSlotBytes;
  static_assert(kSlotCount * kSlotChunkCount <= kSendRingSize);

  // Returns 0 or an error number.
  int try_bind(const Interface& interface);
  const xdp_desc& get_received_descriptor(std::uint32_t index) const {
    return *xsk_ring_cons__rx_desc(&receive_ring_, index);
  }
  // Adds the new frames to frames_, or to deferred_indexes_.
  void scan_receive_ring(std::size_t deferrable_byte_index);
  void prefetch_headers();
  void add_deferred_frames();
  // Joins the fragments of the frame that starts at `index` of receive_ring_.
  void add_frame(std::uint32_t index);
  // Releases those that precede the first deferred frame.
  void release_descriptors();
  void refill_chunks();
  void reclaim_slots();
  void start_transmission();

  const unsigned queue_index_;
  int descriptor_ = -1;
  xsk_ring_cons receive_ring_{};
  xsk_ring_prod fill_ring_{};
  xsk_ring_prod send_ring_{};
  xsk_ring_cons completion_ring_{};
  const std::unique_ptr<std::byte[], void (*)(void*)> memory_;
  std::unique_ptr<xsk_umem, int (*)(xsk_umem*)> umem_{nullptr, xsk_umem__delete};
  std::unique_ptr<xsk_socket, void (*)(xsk_socket*)> socket_{nullptr, xsk_socket__delete};

  std::uint32_t unsubmitted_count_ = 0;  // Descriptors in send_ring_.
  bool has_unsent_frames_ = false;
  bool has_deferrable_batch_ = false;
  std::uint32_t unreleased_index_ = 0;          // The oldest descriptor in receive_ring_.
  std::deque<std::uint32_t> deferred_indexes_;  // Of each such frame's first descriptor.
  std::vector<std::uint64_t> lent_chunks_;
  std::vector<std::uint16_t> free_slots_;  // A stack, so that the same few stay in the cache.
  std::vector<MutableBytes> frames_;
  std::array<std::uint8_t, kSlotCount> pending_chunk_counts_{};
  std::vector<std::array<std::byte, kFrameBytesMax>> copy_buffers_{kFrameCountMax};
  std::optional<Transmitter> transmitter_;
};

}  // namespace keel::xdp
