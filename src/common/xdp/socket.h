#pragma once

#include <xdp/xsk.h>

#include <array>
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
  std::span<const MutableBytes> receive_frames();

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
  xdp_desc take_descriptor();
  MutableBytes join_fragments(xdp_desc descriptor, MutableBytes copy_buffer);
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
  std::vector<std::uint64_t> lent_chunks_;
  std::vector<std::uint16_t> free_slots_;  // A stack, so that the same few stay in the cache.
  std::array<MutableBytes, kBatchFrameCount> frames_;
  std::array<std::uint8_t, kSlotCount> pending_chunk_counts_{};
  std::vector<std::array<std::byte, kFrameBytesMax>> copy_buffers_{kBatchFrameCount};
  std::optional<Transmitter> transmitter_;
};

}  // namespace keel::xdp
