#include "control_plane/security/secrets.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <vector>

#include "common/base/assert.h"

namespace keel::security {

std::string generate_random_hex(std::size_t byte_count) {
  std::vector<std::uint8_t> bytes(byte_count);
  KEEL_ASSERT(RAND_bytes(bytes.data(), byte_count) == 1);
  return format_hex(bytes);
}

std::string generate_token() { return "keel_" + generate_random_hex(); }

Sha256Hasher::Sha256Hasher() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  KEEL_ASSERT(context_ && EVP_DigestInit(context_.get(), EVP_sha256()) == 1);
}

void Sha256Hasher::add_text(std::string_view text) {
  KEEL_ASSERT(EVP_DigestUpdate(context_.get(), text.data(), text.size()) == 1);
}

Sha256 Sha256Hasher::finish_digest() {
  Sha256 digest;
  KEEL_ASSERT(EVP_DigestFinal(context_.get(), digest.data(), nullptr) == 1);
  return digest;
}

Sha256 compute_sha256(std::string_view text) {
  Sha256Hasher hasher;
  hasher.add_text(text);
  return hasher.finish_digest();
}

std::string format_hex(std::span<const std::uint8_t> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace keel::security
