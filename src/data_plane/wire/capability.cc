#include "data_plane/wire/capability.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <functional>
#include <memory>

#include "common/base/assert.h"

namespace keel::wire {
namespace {

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext create_hmac_context() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> mac{
      EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr), EVP_MAC_free};
  KEEL_ASSERT(mac != nullptr);
  MacContext context{EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free};
  std::string digest_name = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  const Digest key{};
  KEEL_ASSERT(context &&
              EVP_MAC_init(context.get(), key.data(), key.size(), parameters.data()) == 1);
  return context;
}

Digest compute_hmac(const Digest& key, Bytes message) {
  // HMAC() would look up both algorithms under a global lock, which costs more than the hashing.
  // The prototype is never freed, because a static Volume signs during the exit of the process.
  static const EVP_MAC_CTX* const prototype = create_hmac_context().release();
  const MacContext context{EVP_MAC_CTX_dup(prototype), EVP_MAC_CTX_free};
  Digest digest;
  KEEL_ASSERT(context && EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
              EVP_MAC_update(context.get(), reinterpret_cast<const unsigned char*>(message.data()),
                             message.size()) == 1 &&
              EVP_MAC_final(context.get(), digest.data(), nullptr, digest.size()) == 1);
  return digest;
}

}  // namespace

// The intermediate key keeps a node's name from ever being taken for a capability.
NodeKey derive_node_key(const ClusterSecret& secret, std::string_view node_name) {
  constexpr std::string_view kLabel = "node keys";
  return compute_hmac(compute_hmac(secret, std::as_bytes(std::span{kLabel})),
                      std::as_bytes(std::span{node_name}));
}

Digest sign_capability(const Digest& key, const Capability& capability) {
  return compute_hmac(key, encode_capability(capability));
}

Digest derive_pull_ticket(const Digest& signature, const PullScope& scope) {
  // No proof may equal a ticket.
  static_assert(sizeof(PullScope) != sizeof(Challenge));
  return compute_hmac(signature, get_object_bytes(scope));
}

Digest mask_pull_ticket(const Digest& ticket, const Digest& target_signature, MemberId source_id,
                        const PullScope& scope) {
  const struct {
    MemberId source_id;
    PullScope scope;
  } nonce{source_id, scope};
  Digest result = compute_hmac(target_signature, get_object_bytes(nonce));
  std::ranges::transform(result, ticket, result.begin(), std::bit_xor<std::uint8_t>{});
  return result;
}

Digest compute_proof(const Digest& signature, const Challenge& challenge) {
  return compute_hmac(signature, get_object_bytes(challenge));
}

bool verify_proof(const Digest& signature, const Challenge& challenge, const Digest& proof) {
  const Digest expected_proof = compute_proof(signature, challenge);
  return CRYPTO_memcmp(expected_proof.data(), proof.data(), proof.size()) == 0;
}

}  // namespace keel::wire
