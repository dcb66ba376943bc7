#include "backup/bucket/object_cipher.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <cstring>

#include "common/base/assert.h"
#include "common/config/files.h"
#include "control_plane/security/openssl.h"
#include "keel/status.h"

namespace keel::backup {
namespace {

using security::Sha256;

auto* get_octets(auto bytes) {
  using Octet =
      std::conditional_t<std::same_as<decltype(bytes), Bytes>, const unsigned char, unsigned char>;
  return reinterpret_cast<Octet*>(bytes.data());
}

Sha256 compute_hmac(const Sha256& key, Bytes message) {
  Sha256 digest{};
  const bool is_computed =
      HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_octets(message),
           message.size(), digest.data(), nullptr) != nullptr;
  KEEL_ASSERT(is_computed);
  return digest;
}

// Returns false if the tag is wrong. No two objects have the same AES key, so the nonce is zero.
bool apply_cipher(const Sha256& master_key, const std::string& key, Object& object,
                  bool is_encryption) {
  const Sha256 object_key =
      compute_hmac(master_key, Bytes{object.bytes}.first(sizeof(ObjectHeader)));
  constexpr std::array<unsigned char, 12> kNonce{};
  const security::OpensslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> owner{EVP_CIPHER_CTX_new()};
  EVP_CIPHER_CTX* context = owner.get();
  unsigned char* payload = get_octets(object.get_payload());
  unsigned char* tag = get_octets(MutableBytes{object.bytes}.last(Object::kTagBytes));
  int length = 0;
  return EVP_CipherInit_ex(context, EVP_aes_256_gcm(), nullptr, object_key.data(), kNonce.data(),
                           is_encryption) == 1 &&
         EVP_CipherUpdate(context, nullptr, &length, get_octets(std::as_bytes(std::span{key})),
                          static_cast<int>(key.size())) == 1 &&
         EVP_CipherUpdate(context, payload, &length, payload,
                          static_cast<int>(object.get_payload().size())) == 1 &&
         (is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, Object::kTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, tag, &length) == 1 &&
         (!is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, Object::kTagBytes, tag) == 1);
}

[[noreturn]] void reject_object(const std::string& key, std::string_view reason) {
  throw Error(StatusCode::kCorrupt, fmt::format("object {} {}", key, reason));
}

}  // namespace

ObjectCipher::ObjectCipher(const std::vector<std::string>& secrets) {
  for (const std::string& secret : secrets) {
    MasterKey& key = master_keys_.emplace_back(MasterKey{security::compute_sha256(secret)});
    constexpr std::string_view kLabel = "key id";
    std::copy_n(compute_hmac(key.bytes, std::as_bytes(std::span{kLabel})).begin(), key.id.size(),
                key.id.begin());
  }
}

ObjectCipher ObjectCipher::load_file(const std::filesystem::path& path) {
  std::vector<std::string> secrets =
      absl::StrSplit(config::read_text_file(path), '\n', absl::SkipWhitespace());
  for (std::string& secret : secrets) absl::StripAsciiWhitespace(&secret);
  if (secrets.empty() || !std::ranges::all_of(secrets, [](const std::string& secret) {
        return secret.size() >= kSecretBytesMin && config::is_valid_secret(secret);
      })) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{}: expected a secret of at least {} characters on each line, as "
                            "`openssl rand -hex 32` prints it",
                            path.string(), kSecretBytesMin));
  }
  return ObjectCipher{secrets};
}

void ObjectCipher::encrypt_object(const std::string& key, Object& object) const {
  ObjectHeader header{.key_id = master_keys_.back().id};
  const bool has_salt = RAND_bytes(header.salt.data(), sizeof(header.salt)) == 1;
  std::ranges::copy(get_object_bytes(header), object.bytes.begin());
  const bool is_encrypted = apply_cipher(master_keys_.back().bytes, key, object, true);
  KEEL_ASSERT(has_salt && is_encrypted);
}

Object ObjectCipher::decrypt_object(const std::string& key, Buffer bytes) const {
  if (bytes.size() < Object::kEnvelopeBytes) reject_object(key, "is truncated");
  ObjectHeader header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != ObjectHeader{}.magic) reject_object(key, "is not a part of a backup");
  if (header.format != kBucketFormat) {
    reject_object(key, fmt::format("has bucket format {}, but this release reads format {}",
                                   header.format, kBucketFormat));
  }
  const auto master_key = std::ranges::find(master_keys_, header.key_id, &MasterKey::id);
  if (master_key == master_keys_.end()) {
    reject_object(key, fmt::format("needs the secret with key_id={}, which key_file lacks",
                                   security::format_hex(header.key_id)));
  }
  Object object{std::move(bytes)};
  if (!apply_cipher(master_key->bytes, key, object, false))
    reject_object(key, "is damaged: its authentication tag is wrong");
  return object;
}

}  // namespace keel::backup
