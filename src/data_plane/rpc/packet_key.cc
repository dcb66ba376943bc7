#include "data_plane/rpc/packet_key.h"

#include <gcrypt.h>

#include "common/base/assert.h"

namespace keel::rpc {
namespace {

// Each call of the cipher but the last must process a multiple of this.
constexpr std::size_t kCipherBlockBytes = 16;

using PacketNonce = std::array<std::uint8_t, 12>;

PacketNonce make_nonce(Role sender, std::uint64_t packet_number) {
  PacketNonce nonce;
  MutableBytes output = std::as_writable_bytes(std::span{nonce});
  put_object(output, packet_number);
  put_object(output, sender);
  return nonce;
}

gcry_cipher_hd_t open_cipher() {
  initialize_cipher_library();
  gcry_cipher_hd_t handle = nullptr;
  KEEL_ASSERT(gcry_cipher_open(&handle, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0) == 0);
  return handle;
}

// `source` may be the start of `destination`.
void encrypt_bytes(gcry_cipher_hd_t handle, MutableBytes destination, const std::byte* source) {
  KEEL_ASSERT(gcry_cipher_encrypt(handle, destination.data(), destination.size(), source,
                                  destination.size()) == 0);
}

}  // namespace

void initialize_cipher_library() {
  static const char* const version = gcry_check_version(nullptr);
  KEEL_ASSERT(version != nullptr);
}

PacketKey::PacketKey(const Secret& secret) : handle_(open_cipher(), gcry_cipher_close) {
  set_secret(secret);
}

void PacketKey::set_secret(const Secret& secret) {
  KEEL_ASSERT(gcry_cipher_setkey(handle_.get(), secret.data(), secret.size()) == 0);
}

MutableBytes PacketKey::start_packet(MutableBytes packet, Role sender,
                                     std::uint64_t packet_number) {
  static_assert(offsetof(PacketHeader, type) == 0);
  packet = packet.first(packet.size() - sizeof(Tag));
  const bool is_data = static_cast<PacketType>(packet[0]) == PacketType::kData;
  const std::size_t clear_bytes = is_data ? std::min(kClearBytes, packet.size()) : packet.size();
  const PacketNonce nonce = make_nonce(sender, packet_number);
  KEEL_ASSERT(gcry_cipher_setiv(handle_.get(), nonce.data(), nonce.size()) == 0 &&
              gcry_cipher_authenticate(handle_.get(), packet.data(), clear_bytes) == 0);
  return packet.subspan(clear_bytes);
}

Tag PacketKey::seal_packet(MutableBytes packet, Role sender, std::uint64_t packet_number,
                           const DeferredCopies& copies) {
  MutableBytes rest = start_packet(packet, sender, packet_number);
  for (const auto& [source, destination] : copies) {
    // The partial cipher blocks at both ends are copied, and encrypted with their neighbors.
    const std::size_t offset_bytes = destination - rest.data();
    const std::size_t front_bytes = -offset_bytes % kCipherBlockBytes;
    const std::size_t back_bytes = (source.size() - front_bytes) % kCipherBlockBytes;
    const std::size_t whole_bytes = source.size() - front_bytes - back_bytes;
    std::memcpy(destination, source.data(), front_bytes);
    std::memcpy(destination + front_bytes + whole_bytes, source.last(back_bytes).data(),
                back_bytes);
    encrypt_bytes(handle_.get(), rest.first(offset_bytes + front_bytes), rest.data());
    rest = rest.subspan(offset_bytes + front_bytes);
    encrypt_bytes(handle_.get(), rest.first(whole_bytes), source.data() + front_bytes);
    rest = rest.subspan(whole_bytes);
  }
  KEEL_ASSERT(gcry_cipher_final(handle_.get()) == 0);
  encrypt_bytes(handle_.get(), rest, rest.data());
  Tag tag;
  KEEL_ASSERT(gcry_cipher_gettag(handle_.get(), tag.data(), tag.size()) == 0);
  MutableBytes output = packet.last(sizeof(Tag));
  put_object(output, tag);
  return tag;
}

bool PacketKey::open_packet(MutableBytes packet, Role sender, std::uint64_t packet_number) {
  const MutableBytes body = start_packet(packet, sender, packet_number);
  KEEL_ASSERT(gcry_cipher_final(handle_.get()) == 0 &&
              gcry_cipher_decrypt(handle_.get(), body.data(), body.size(), nullptr, 0) == 0);
  return gcry_cipher_checktag(handle_.get(), packet.last(sizeof(Tag)).data(), sizeof(Tag)) == 0;
}

}  // namespace keel::rpc
