#include "data_plane/rpc/handshake.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>

#include "common/base/assert.h"

namespace keel::rpc {
namespace {

using Hash = std::array<std::uint8_t, 64>;

// The one-step key derivation of NIST SP 800-56C, for inputs of a fixed size.
template <Packed T>
Hash compute_hash(const T& input) {
  Hash hash;
  KEEL_ASSERT(EVP_Digest(&input, sizeof(input), hash.data(), nullptr, EVP_sha512(), nullptr) == 1);
  return hash;
}

std::optional<std::uint16_t> find_highest_common(VersionRange first, VersionRange second) {
  const std::uint16_t highest = std::min(first.highest, second.highest);
  if (highest < std::max(first.lowest, second.lowest)) return std::nullopt;
  return highest;
}

}  // namespace

std::optional<Agreement> negotiate_offers(const Offer& first, const Offer& second) {
  const auto version = find_highest_common(first.versions, second.versions);
  const auto level = find_highest_common(first.levels, second.levels);
  if (!version || !level) return std::nullopt;
  return Agreement{*version, *level, first.feature_bits & second.feature_bits};
}

void draw_secret_bytes(MutableBytes bytes) {
  KEEL_ASSERT(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) == 1);
}

KeyExchange::KeyExchange(const Offer& offer)
    : offer_(offer), key_pair_(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"), EVP_PKEY_free) {
  std::size_t key_bytes = public_key_.size();
  KEEL_ASSERT(key_pair_ &&
              EVP_PKEY_get_raw_public_key(key_pair_.get(), public_key_.data(), &key_bytes) == 1);
}

Greeting KeyExchange::make_greeting(std::uint32_t connection_id) const {
  Greeting greeting{.offer = offer_, .public_key = public_key_, .connection_id = connection_id};
  draw_secret_bytes(std::as_writable_bytes(std::span{greeting.nonce}));
  return greeting;
}

std::optional<Session> KeyExchange::derive_session(Role role, const Greeting& hello,
                                                   const Greeting& welcome) const {
  const auto agreement = negotiate_offers(hello.offer, welcome.offer);
  if (!agreement) return std::nullopt;
  const PublicKey& peer_key = (role == Role::kClient ? welcome : hello).public_key;
  const decltype(key_pair_) peer{
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, peer_key.data(), peer_key.size()),
      EVP_PKEY_free};
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context{
      EVP_PKEY_CTX_new(key_pair_.get(), nullptr), EVP_PKEY_CTX_free};
  KEEL_ASSERT(peer && context && EVP_PKEY_derive_init(context.get()) == 1);
  struct {
    std::array<std::uint8_t, 32> shared_secret;
    Greeting hello;
    Greeting welcome;
  } transcript{{}, hello, welcome};
  std::size_t secret_bytes = transcript.shared_secret.size();
  // OpenSSL refuses the public keys of low order, which would make the secret zero.
  if (EVP_PKEY_derive_set_peer_ex(context.get(), peer.get(), /*validate_peer=*/0) != 1 ||
      EVP_PKEY_derive(context.get(), transcript.shared_secret.data(), &secret_bytes) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  const Hash hash = compute_hash(transcript);
  Bytes bytes = get_object_bytes(hash);
  Session session{.agreement = *agreement};
  KEEL_ASSERT(take_object(bytes, session.secret) && take_object(bytes, session.binding));
  return session;
}

}  // namespace keel::rpc
