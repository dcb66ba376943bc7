#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace keel::security {

inline constexpr std::size_t kSecretBytes = 32;

using Sha256 = std::array<std::uint8_t, 32>;

// Returns `byte_count` unpredictable bytes in hexadecimal.
std::string generate_random_hex(std::size_t byte_count = kSecretBytes);
// Returns a bearer token. Its prefix lets secret scanners recognize it.
std::string generate_token();

class Sha256Hasher {
 public:
  Sha256Hasher();
  void add_text(std::string_view text);
  Sha256 finish_digest();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

Sha256 compute_sha256(std::string_view text);
std::string format_hex(std::span<const std::uint8_t> bytes);

}  // namespace keel::security
