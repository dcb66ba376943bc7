#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <memory>

#include "common/base/prefetch.h"
#include "common/io/packet_port.h"
#include "data_plane/rpc/packet.h"

struct gcry_cipher_handle;

namespace keel::rpc {

// The first use of libgcrypt opens files, and aborts if that fails. So each Multiplexer calls this,
// before peers can exhaust the file descriptors. Thread-safe.
void initialize_cipher_library();

// A part of a packet that is still in its message's buffer, from which the cipher reads it.
struct DeferredCopy {
  // Below this size, a copy costs less than the two further calls of the cipher.
  static constexpr std::size_t kBytesMin = 2048;

  Bytes source;
  std::byte* destination = nullptr;
};
// They ascend.
using DeferredCopies =
    boost::container::static_vector<DeferredCopy,
                                    io::PacketPort::kPacketBytesMax / DeferredCopy::kBytesMin>;

// The AES-128-OCB key of one connection. The nonce is the sender's role and the packet's number, so
// both directions share one key in the cache. All of a packet is authenticated, and a
// PacketType::kData is also encrypted after kClearBytes. See journal/packet-authentication.md.
class PacketKey {
 public:
  using Secret = std::array<std::uint8_t, 16>;

  // RFC 7253 allows a key 2^48 cipher blocks, and a packet has fewer than 2^10.
  static constexpr std::uint64_t kPacketCountMax = std::uint64_t{1} << 38;

  // The header, rounded up to whole cipher blocks, because a partial one takes 25 ns longer.
  static constexpr std::size_t kClearBytes = 32;
  static_assert(kClearBytes >= sizeof(PacketHeader) &&
                kClearBytes <= sizeof(PacketHeader) + sizeof(FragmentHeader));

  explicit PacketKey(const Secret& secret = {});

  void set_secret(const Secret& secret);

  // `packet` has a PacketHeader, and ends with the space for its Tag. A sender must never use a
  // `packet_number` twice with one secret.
  Tag seal_packet(MutableBytes packet, Role sender, std::uint64_t packet_number,
                  const DeferredCopies& copies = {});
  // Returns false if the tag is wrong. The body of a kData is then undefined.
  [[nodiscard]] bool open_packet(MutableBytes packet, Role sender, std::uint64_t packet_number);

  // It never changes, so its user need not load the key to prefetch it.
  const void* get_state_address() const { return handle_.get(); }
  [[gnu::always_inline]] static void prefetch_state(const void* address) {
    prefetch_bytes(address, kStateBytes);
  }

 private:
  // The used part of a handle in libgcrypt 1.10. Any other size only makes prefetching less useful.
  static constexpr std::size_t kStateBytes = 1536;

  // Returns the part of `packet` that is encrypted.
  MutableBytes start_packet(MutableBytes packet, Role sender, std::uint64_t packet_number);

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> handle_;
};

}  // namespace keel::rpc
