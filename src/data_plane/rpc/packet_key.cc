#include "data_plane/rpc/packet_key.h"

#include <openssl/crypto.h>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#else
#include <gcrypt.h>
#endif

#include "common/base/assert.h"

namespace keel::rpc {
namespace {

using PacketNonce = std::array<std::uint8_t, 12>;

PacketNonce make_nonce(Role sender, std::uint64_t packet_number) {
  PacketNonce nonce;
  MutableBytes output = std::as_writable_bytes(std::span{nonce});
  put_object(output, packet_number);
  put_object(output, sender);
  return nonce;
}

}  // namespace

// ipsec-mb is four times as fast as libgcrypt on a block, but exists only for x86-64.
#ifdef __x86_64__

namespace {

// Only its table of functions is used, so all threads share it. It is never freed.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* const result = alloc_mb_mgr(0);
    KEEL_ASSERT(result != nullptr);
    init_mb_mgr_auto(result, nullptr);
    return result;
  }();
  return manager;
}

}  // namespace

PacketKey::PacketKey(const Secret& secret) { set_secret(secret); }

void PacketKey::set_secret(const Secret& secret) {
  static_assert(sizeof(gcm_key_data) <= sizeof(expanded_key_));
  IMB_AES128_GCM_PRE(get_manager(), secret.data(), new (expanded_key_.data()) gcm_key_data);
}

// GMAC is GCM without plaintext. Every call of the library writes one global error code, for which
// the cores contend, so this one call is better than the three of its GMAC interface.
Tag PacketKey::compute_tag(Bytes packet, Role sender, std::uint64_t packet_number) const {
  const PacketNonce nonce = make_nonce(sender, packet_number);
  gcm_context_data context;
  Tag tag;
  IMB_AES128_GCM_ENC(get_manager(), reinterpret_cast<const gcm_key_data*>(expanded_key_.data()),
                     &context, nullptr, nullptr, 0, nonce.data(),
                     reinterpret_cast<const std::uint8_t*>(packet.data()),
                     packet.size() - sizeof(Tag), tag.data(), tag.size());
  return tag;
}

#else

PacketKey::PacketKey(const Secret& secret) : handle_(nullptr, gcry_mac_close) {
  [[maybe_unused]] static const char* const version = gcry_check_version(nullptr);
  gcry_mac_hd_t handle = nullptr;
  KEEL_ASSERT(gcry_mac_open(&handle, GCRY_MAC_GMAC_AES, 0, nullptr) == 0);
  handle_.reset(handle);
  set_secret(secret);
}

void PacketKey::set_secret(const Secret& secret) {
  KEEL_ASSERT(gcry_mac_setkey(handle_.get(), secret.data(), secret.size()) == 0);
}

Tag PacketKey::compute_tag(Bytes packet, Role sender, std::uint64_t packet_number) const {
  const PacketNonce nonce = make_nonce(sender, packet_number);
  Tag tag;
  std::size_t tag_bytes = tag.size();
  KEEL_ASSERT(gcry_mac_setiv(handle_.get(), nonce.data(), nonce.size()) == 0 &&
              gcry_mac_write(handle_.get(), packet.data(), packet.size() - sizeof(Tag)) == 0 &&
              gcry_mac_read(handle_.get(), tag.data(), &tag_bytes) == 0);
  return tag;
}

#endif

Tag PacketKey::write_tag(MutableBytes packet, Role sender, std::uint64_t packet_number) const {
  const Tag tag = compute_tag(packet, sender, packet_number);
  MutableBytes output = packet.last(sizeof(Tag));
  put_object(output, tag);
  return tag;
}

bool PacketKey::verify_tag(Bytes packet, Role sender, std::uint64_t packet_number) const {
  const Tag expected_tag = compute_tag(packet, sender, packet_number);
  return CRYPTO_memcmp(expected_tag.data(), packet.last(sizeof(Tag)).data(), sizeof(Tag)) == 0;
}

}  // namespace keel::rpc
