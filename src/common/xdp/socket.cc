#include "common/xdp/socket.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <cstdlib>
#include <cstring>
#include <thread>
#include <utility>

#include "common/base/assert.h"
#include "common/base/time.h"
#include "common/reactor/udp_port.h"

namespace keel::xdp {
namespace {

// XDP_USE_SG and XDP_PKT_CONTD of Linux 6.6, which Debian 12's headers lack.
constexpr std::uint16_t kUseMultipleBuffers = 1 << 4;
constexpr std::uint32_t kFrameContinues = 1;

// Up to this MTU, a frame fits the smallest receive buffer that drivers make of one chunk.
constexpr std::size_t kSingleBufferMtuBytesMax = 3000;
constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr int kSendBufferBytes = 4 << 20;
// Where a frame starts in its slot: an IPv4 payload then starts a cache line.
constexpr std::size_t kFrameOffset = 64 - kIpv4HeadersBytes;
// In copy mode, one system call sends at most this many frames.
constexpr std::size_t kTransmitBatchSize = 32;
// One batch looks at the headers of at most this many frames.
constexpr std::size_t kScanFrameCountMax = 128;
constexpr std::size_t kPrefetchFrameCount = 8;

constexpr Duration kBusyQueueTimeout = 10s;
constexpr Duration kBusyQueueRetryDelay = 10ms;

std::byte* allocate_memory(std::size_t size_bytes) {
  void* const memory = std::aligned_alloc(kHugePageBytes, size_bytes);
  if (memory == nullptr) throw std::bad_alloc{};
  madvise(memory, size_bytes, MADV_HUGEPAGE);
  return static_cast<std::byte*>(memory);
}

std::string_view get_advice(int error_number) {
  switch (error_number) {
    case EAFNOSUPPORT:
      return "the kernel needs CONFIG_XDP_SOCKETS, and systemd's RestrictAddressFamilies must "
             "include AF_XDP";
    case ENOBUFS:
    case ENOMEM:
      return "raise the limit of locked memory (LimitMEMLOCK) by 14 MiB for each shard";
    case EBUSY:
      return "another shard or process uses this queue";
    default:
      return "the queue must exist (see `ethtool -l`), and an MTU above 3000 needs Linux 6.6";
  }
}

}  // namespace

Socket::Socket(const Interface& interface, unsigned queue_index)
    : queue_index_(queue_index), memory_(allocate_memory(kMemoryBytes), std::free) {
  static_assert(kMemoryBytes % kHugePageBytes == 0 && kFrameOffset + kFrameBytesMax <= kSlotBytes);
  const TimePoint deadline = BootClock::now() + kBusyQueueTimeout;
  while (const int error_number = try_bind(interface)) {
    if (error_number != EBUSY || BootClock::now() >= deadline) {
      throw_setup_error(fmt::format("open an AF_XDP socket for queue {}", queue_index), interface,
                        error_number, get_advice(error_number));
    }
    std::this_thread::sleep_for(kBusyQueueRetryDelay);
  }
  descriptor_ = xsk_socket__fd(socket_.get());
  setsockopt(descriptor_, SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes, sizeof kSendBufferBytes);
  for (std::size_t index = 0; index < kReceiveChunkCount; ++index)
    lent_chunks_.push_back(index * kChunkBytes);
  refill_chunks();
  for (std::uint16_t slot = 0; slot < kSlotCount; ++slot) free_slots_.push_back(slot);
}

int Socket::try_bind(const Interface& interface) {
  if (!umem_) {
    // Some drivers stall unless the fill ring has spare entries.
    const xsk_umem_config config{
        .fill_size = 2 * kReceiveChunkCount, .comp_size = kSendRingSize, .frame_size = kChunkBytes};
    xsk_umem* umem = nullptr;
    const int result = xsk_umem__create(&umem, memory_.get(), kMemoryBytes, &fill_ring_,
                                        &completion_ring_, &config);
    if (result != 0) return -result;
    umem_.reset(umem);
  }
  xsk_socket_config config{.rx_size = kReceiveChunkCount,
                           .tx_size = kSendRingSize,
                           .libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD,
                           .bind_flags = XDP_USE_NEED_WAKEUP};
  if (interface.mtu_bytes > kSingleBufferMtuBytesMax) config.bind_flags |= kUseMultipleBuffers;
  xsk_socket* socket = nullptr;
  const int result = xsk_socket__create(&socket, interface.name.c_str(), queue_index_, umem_.get(),
                                        &receive_ring_, &send_ring_, &config);
  socket_.reset(socket);
  return -result;
}

bool Socket::is_zero_copy() const {
  xdp_options options{};
  socklen_t size = sizeof options;
  getsockopt(descriptor_, SOL_XDP, XDP_OPTIONS, &options, &size);
  return (options.flags & XDP_OPTIONS_ZEROCOPY) != 0;
}

bool Socket::poll_input() {
  if (has_unsent_frames_) start_transmission();
  if (xsk_cons_nb_avail(&receive_ring_, 1) > 0) {
    __builtin_prefetch(xsk_ring_cons__rx_desc(&receive_ring_, receive_ring_.cached_cons));
    return true;
  }
  if (xsk_ring_prod__needs_wakeup(&fill_ring_) != 0) recv(descriptor_, nullptr, 0, MSG_DONTWAIT);
  return !deferred_indexes_.empty();
}

std::span<const MutableBytes> Socket::receive_frames(std::size_t headers_bytes) {
  // The kernel reads the fill ring's index for each frame, so updating it less often saves misses.
  if (lent_chunks_.size() >= 2 * kBatchFrameCount) refill_chunks();
  frames_.clear();
  scan_receive_ring(headers_bytes + io::PacketPort::kDeferrableByteIndex);
  // At most every second batch delays the other frames by deferrable ones.
  if (!std::exchange(has_deferrable_batch_, false) || frames_.empty()) add_deferred_frames();
  release_descriptors();
  return frames_;
}

// The kernel publishes all descriptors of a frame together.
void Socket::scan_receive_ring(std::size_t deferrable_byte_index) {
  for (std::size_t count = 0; count < kScanFrameCountMax && frames_.size() < kBatchFrameCount &&
                              xsk_cons_nb_avail(&receive_ring_, 1) > 0;
       ++count) {
    const std::uint32_t first_index = receive_ring_.cached_cons;
    if (count % kPrefetchFrameCount == 0) prefetch_headers();
    for (bool continues = true; continues;) {
      std::uint32_t index = 0;
      const std::uint32_t descriptor_count = xsk_ring_cons__peek(&receive_ring_, 1, &index);
      KEEL_ASSERT(descriptor_count == 1);
      continues = (get_received_descriptor(index).options & kFrameContinues) != 0;
    }
    const xdp_desc& first = get_received_descriptor(first_index);
    if (deferrable_byte_index < first.len &&
        (std::to_integer<unsigned>(memory_[first.addr + deferrable_byte_index]) &
         io::PacketPort::kDeferrableMask) != 0) {
      deferred_indexes_.push_back(first_index);
    } else {
      add_frame(first_index);
    }
  }
}

void Socket::prefetch_headers() {
  const std::uint32_t descriptor_count = xsk_cons_nb_avail(&receive_ring_, 2 * kPrefetchFrameCount);
  for (std::uint32_t index = 0; index < descriptor_count; ++index) {
    const std::byte* const start =
        &memory_[get_received_descriptor(receive_ring_.cached_cons + index).addr];
    for (const int offset : {0, 64, 128}) __builtin_prefetch(start + offset);
  }
}

void Socket::add_deferred_frames() {
  has_deferrable_batch_ = !deferred_indexes_.empty();
  for (std::size_t byte_count = 0; !deferred_indexes_.empty() && frames_.size() < kFrameCountMax &&
                                   byte_count < reactor::kDeferrableBatchBytes;
       deferred_indexes_.pop_front()) {
    add_frame(deferred_indexes_.front());
    byte_count += frames_.back().size();
  }
}

// Chunks return to the fill ring in the order of the receive ring, so those of one frame are
// adjacent except at the end of the memory. Then only the later fragments move, to close the gaps
// of the kernel's headroom: about 500 bytes for a write of 4 KiB.
void Socket::add_frame(std::uint32_t index) {
  std::byte* const copy_buffer = copy_buffers_[frames_.size()].data();
  xdp_desc descriptor = get_received_descriptor(index);
  std::byte* start = &memory_[descriptor.addr];
  std::size_t frame_bytes = descriptor.len;
  while ((descriptor.options & kFrameContinues) != 0) {
    const std::uint64_t adjacent_chunk_index = descriptor.addr / kChunkBytes + 1;
    descriptor = get_received_descriptor(++index);
    const std::size_t offset = std::exchange(frame_bytes, frame_bytes + descriptor.len);
    if (frame_bytes > kFrameBytesMax) continue;
    if (start != copy_buffer && descriptor.addr / kChunkBytes != adjacent_chunk_index)
      start = static_cast<std::byte*>(std::memcpy(copy_buffer, start, offset));
    std::memmove(start + offset, &memory_[descriptor.addr], descriptor.len);
  }
  frames_.emplace_back(start, frame_bytes > kFrameBytesMax ? 0 : frame_bytes);
}

void Socket::release_descriptors() {
  const std::uint32_t end =
      deferred_indexes_.empty() ? receive_ring_.cached_cons : deferred_indexes_.front();
  const std::uint32_t count = end - unreleased_index_;
  for (; unreleased_index_ != end; ++unreleased_index_) {
    const std::uint64_t address = get_received_descriptor(unreleased_index_).addr;
    lent_chunks_.push_back(address - address % kChunkBytes);
  }
  if (count > 0) xsk_ring_cons__release(&receive_ring_, count);
}

void Socket::refill_chunks() {
  std::uint32_t index = 0;
  const std::uint32_t count = xsk_ring_prod__reserve(&fill_ring_, lent_chunks_.size(), &index);
  KEEL_ASSERT(count == lent_chunks_.size());
  for (const std::uint64_t chunk : lent_chunks_)
    *xsk_ring_prod__fill_addr(&fill_ring_, index++) = chunk;
  xsk_ring_prod__submit(&fill_ring_, count);
  lent_chunks_.clear();
}

MutableBytes Socket::start_frame(std::size_t bytes_max) {
  if (unsubmitted_count_ >= kTransmitBatchSize) flush_frames();
  if (free_slots_.size() <= kSlotCount - kBatchFrameCount) reclaim_slots();
  if (free_slots_.empty()) return {};
  return {&memory_[kFirstSlotOffset + free_slots_.back() * kSlotBytes + kFrameOffset], bytes_max};
}

// A descriptor must not cross the end of a chunk.
void Socket::queue_frame(Bytes frame) {
  const std::uint16_t slot = free_slots_.back();
  free_slots_.pop_back();
  if (!free_slots_.empty()) {
    // The sender has read that slot last. These lines hold a packet without a block.
    const std::byte* const next = &memory_[kFirstSlotOffset + free_slots_.back() * kSlotBytes];
    for (const int offset : {0, 64, 128, 192}) __builtin_prefetch(next + offset, /*rw=*/1);
  }
  std::uint64_t address = frame.data() - memory_.get();
  for (const std::uint64_t end = address + frame.size(); address < end;) {
    const std::uint32_t size = std::min(end - address, kChunkBytes - address % kChunkBytes);
    std::uint32_t index = 0;
    const std::uint32_t count = xsk_ring_prod__reserve(&send_ring_, 1, &index);
    KEEL_ASSERT(count == 1);
    *xsk_ring_prod__tx_desc(&send_ring_, index) = {address, size,
                                                   address + size < end ? kFrameContinues : 0};
    address += size;
    ++pending_chunk_counts_[slot];
    ++unsubmitted_count_;
  }
}

void Socket::flush_frames() {
  if (unsubmitted_count_ == 0) return;
  xsk_ring_prod__submit(&send_ring_, std::exchange(unsubmitted_count_, 0));
  if (!transmitter_) start_transmission();
}

// A zero-copy driver asks for the call only while it sleeps. In copy mode the call does the work,
// and stops at a full socket buffer, at its batch size, or at a frame that the device drops.
void Socket::start_transmission() {
  has_unsent_frames_ = xsk_ring_prod__needs_wakeup(&send_ring_) != 0 &&
                       send(descriptor_, nullptr, 0, MSG_DONTWAIT) < 0 &&
                       (errno == EAGAIN || errno == EBUSY);
}

void Socket::reclaim_slots() {
  std::uint32_t index = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&completion_ring_, kSendRingSize, &index);
  if (count == 0) return;
  for (const std::uint32_t end = index + count; index != end; ++index) {
    const std::uint16_t slot =
        (*xsk_ring_cons__comp_addr(&completion_ring_, index) - kFirstSlotOffset) / kSlotBytes;
    if (--pending_chunk_counts_[slot] == 0) free_slots_.push_back(slot);
  }
  xsk_ring_cons__release(&completion_ring_, count);
}

}  // namespace keel::xdp
