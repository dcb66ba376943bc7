#include "wire/capability.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/assert.h"

namespace keel::wire {
namespace {

Digest compute_hmac(const Digest& key, Bytes message) {
  Digest digest;
  KEEL_ASSERT(HMAC(EVP_sha256(), key.data(), key.size(),
                   reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                   digest.data(), nullptr) != nullptr);
  return digest;
}

}  // namespace

Digest sign_capability(const ClusterSecret& secret, const Capability& capability) {
  return compute_hmac(secret, get_object_bytes(capability));
}

Digest compute_proof(const Digest& signature, const Challenge& challenge) {
  return compute_hmac(signature, get_object_bytes(challenge));
}

bool verify_proof(const Digest& signature, const Challenge& challenge, const Digest& proof) {
  const Digest expected_proof = compute_proof(signature, challenge);
  return CRYPTO_memcmp(expected_proof.data(), proof.data(), proof.size()) == 0;
}

Challenge derive_challenge(const Digest& seed, std::uint64_t connection_number) {
  const Digest digest = compute_hmac(seed, get_object_bytes(connection_number));
  Challenge challenge;
  std::copy_n(digest.begin(), challenge.size(), challenge.begin());
  return challenge;
}

}  // namespace keel::wire
