#pragma once

#include <array>
#include <atomic>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <memory>
#include <mutex>

#include "common/base/prefetch.h"
#include "common/io/network.h"

namespace keel::agent {

// The packets of one TCP socket on their way from the core that has the socket, the *owner*, to
// the idle cores that send them. The owner claims it for as long as it uses it.
class alignas(kCacheLineBytes) SendBuffer {
 public:
  static constexpr std::size_t kPacketBytes = (64 << 10) - 128;
  static constexpr std::uint32_t kPacketCountMax = 4;

  // Returns false if it has an owner. `descriptor` must stay open until release().
  bool try_claim(int descriptor);
  // Any core may call it. Sends one packet of a shared buffer, unless another core is using the
  // socket, and returns whether it did. If the socket takes less than that, the sharing ends.
  bool try_send_packet();

  // Only the owner may call the rest.

  // Takes as many bytes of `segments` as fit, and returns their number. It shares the buffers of
  // those that have one, and copies the others.
  std::size_t append(std::span<const io::Segment> segments);
  std::uint32_t get_sent_count() const { return sent_count_; }
  std::uint32_t get_packet_count() const { return added_count_ - sent_count_; }
  // A buffer is shared from its claim on. Afterwards, only the owner sends its packets.
  bool is_shared() const { return is_shared_; }
  void stop_sharing() { is_shared_ = false; }

  // A core holds this mutex during each system call on the socket.
  std::mutex& get_mutex() { return mutex_; }
  // These three require the mutex. The first two require a packet.
  std::span<const io::Segment> peek_packet() const;
  void consume_bytes(std::size_t byte_count);
  // Drops any packets.
  void release();

 private:
  struct Packet {
    // Enough for frames of one block each.
    static constexpr std::size_t kSegmentCountMax = 2 * (kPacketBytes / kBlockBytes + 2);

    boost::container::static_vector<io::Segment, kSegmentCountMax> segments;  // Unsent.
    // Only the owner uses them. It releases them when it reuses the packet.
    alignas(kCacheLineBytes) boost::container::static_vector<Buffer, kSegmentCountMax> buffers;
    alignas(kCacheLineBytes) std::array<std::byte, kPacketBytes> copied_bytes;
  };

  std::atomic<bool> is_claimed_{false};
  std::atomic<bool> is_shared_{false};
  std::atomic<std::uint32_t> added_count_{0};
  int descriptor_ = -1;
  const std::unique_ptr<Packet[]> packets_ =
      std::make_unique_for_overwrite<Packet[]>(kPacketCountMax);

  alignas(kCacheLineBytes) std::atomic<std::uint32_t> sent_count_{0};
  std::mutex mutex_;
};

}  // namespace keel::agent
