#pragma once

#include <array>
#include <filesystem>

#include "backup/bucket/object_store.h"
#include "control_plane/security/secrets.h"

// The envelope of every object. See docs/reference/bucket-format.md.

namespace keel::backup {

inline constexpr std::uint32_t kBucketFormat = 1;

struct ObjectHeader {
  std::array<char, 8> magic{'K', 'E', 'E', 'L', 'B', 'U', 'C', 'K'};
  std::uint32_t format = kBucketFormat;
  std::array<std::uint8_t, 4> key_id{};
  std::array<std::uint8_t, 32> salt{};
};
static_assert(sizeof(ObjectHeader) == 48);

// A payload with room for its envelope, so that it is encrypted and decrypted in place.
struct Object {
  static constexpr std::size_t kTagBytes = 16;
  static constexpr std::size_t kEnvelopeBytes = sizeof(ObjectHeader) + kTagBytes;

  static Object allocate_payload(std::size_t payload_bytes) {
    return {Buffer(payload_bytes + kEnvelopeBytes)};
  }
  MutableBytes get_payload() {
    return std::span{bytes}.subspan(sizeof(ObjectHeader), bytes.size() - kEnvelopeBytes);
  }

  Buffer bytes;
};

// Encrypts and authenticates objects, each bound to its key in the bucket. Thread-safe.
class ObjectCipher {
 public:
  static constexpr std::size_t kSecretBytesMin = 32;

  // There is at least one secret, and the last encrypts.
  explicit ObjectCipher(const std::vector<std::string>& secrets);
  // Reads one secret from each line. Throws Error.
  static ObjectCipher load_file(const std::filesystem::path& path);

  void encrypt_object(const std::string& key, Object& object) const;
  // Throws Error with kCorrupt, also for an unknown format or secret.
  Object decrypt_object(const std::string& key, Buffer bytes) const;

 private:
  struct MasterKey {
    security::Sha256 bytes;
    std::array<std::uint8_t, 4> id;
  };

  std::vector<MasterKey> master_keys_;
};

}  // namespace keel::backup
