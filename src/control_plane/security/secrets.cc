#include "control_plane/security/secrets.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <vector>

#include "common/base/assert.h"

namespace keel::security {

std::string generate_random_hex(std::size_t byte_count) {
  std::vector<std::uint8_t> bytes(byte_count);
  KEEL_ASSERT(RAND_bytes(bytes.data(), byte_count) == 1);
  return format_hex(bytes);
}

std::string generate_token() { return "keel_" + generate_random_hex(); }

Sha256 compute_sha256(std::string_view text) {
  Sha256 digest;
  KEEL_ASSERT(SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                     digest.data()) != nullptr);
  return digest;
}

std::string format_hex(std::span<const std::uint8_t> bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace keel::security
