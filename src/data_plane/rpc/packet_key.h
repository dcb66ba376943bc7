#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "data_plane/rpc/packet.h"

struct gcry_mac_handle;

namespace keel::rpc {

// The AES-128-GMAC key of one connection. The nonce is the sender's role and the packet's number,
// so both directions share one expanded key in the cache. See journal/packet-authentication.md.
class PacketKey {
 public:
  using Secret = std::array<std::uint8_t, 16>;

  explicit PacketKey(const Secret& secret = {});
  PacketKey(const PacketKey&) = delete;
  PacketKey& operator=(const PacketKey&) = delete;

  void set_secret(const Secret& secret);

  // `packet` ends with its Tag. A sender must never use a `packet_number` twice with one secret.
  Tag write_tag(MutableBytes packet, Role sender, std::uint64_t packet_number) const;
  [[nodiscard]] bool verify_tag(Bytes packet, Role sender, std::uint64_t packet_number) const;

 private:
  Tag compute_tag(Bytes packet, Role sender, std::uint64_t packet_number) const;

#ifdef __x86_64__
  alignas(64) std::array<std::byte, 1024> expanded_key_;  // A gcm_key_data of ipsec-mb.
#else
  std::unique_ptr<gcry_mac_handle, void (*)(gcry_mac_handle*)> handle_;
#endif
};

}  // namespace keel::rpc
